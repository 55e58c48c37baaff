package takt.store;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What is known of one file of blocks: only those that are fsynced. */
final class Segment {
  /** The file's name without its ending. */
  final String name;

  final long bornMs;
  final Set<Run> runs = new LinkedHashSet<>();
  long sizeBytes;

  /** How many strands are at work on the file. It is deleted only when none is. */
  int pins;

  private Map<Run.Key, Run> growing = new HashMap<>();
  private boolean isSealed;

  Segment(String name, long bornMs) {
    this.name = name;
    this.bornMs = bornMs;
  }

  Run.Place add(BlockRef ref, int position) {
    Run.Key key = Run.Key.of(ref.id());
    Run run = growing.get(key);
    if (run == null || !run.hasRoomFor(ref.id().batch())) {
      run = new Run(this, ref.id());
      growing.put(key, run);
      runs.add(run);
    }
    return run.add(ref, position);
  }

  void remove(Run run) {
    runs.remove(run);
    if (!isSealed) {
      growing.remove(run.key, run);
    }
  }

  /** Ends the segment, and returns its index. */
  List<Run.Stored> seal() {
    isSealed = true;
    growing = Map.of();
    return runs.stream().map(Run::seal).toList();
  }

  boolean isSealed() {
    return isSealed;
  }
}

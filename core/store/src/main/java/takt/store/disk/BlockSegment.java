package takt.store.disk;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import takt.store.BlockRef;

/** What is known of one file of blocks: only those that are fsynced. */
public final class BlockSegment {
  /** The file's name without its ending. */
  final String name;

  final long bornMs;
  public final Set<IndexRun> runs = new LinkedHashSet<>();
  long sizeBytes;

  /** How many strands are at work on the file. It is deleted only when none is. */
  int pins;

  private Map<IndexRun.Key, IndexRun> growing = new HashMap<>();
  private boolean isSealed;

  BlockSegment(String name, long bornMs) {
    this.name = name;
    this.bornMs = bornMs;
  }

  IndexRun.Place add(BlockRef ref, int position) {
    IndexRun.Key key = IndexRun.Key.of(ref.id());
    IndexRun run = growing.get(key);
    if (run == null || !run.hasRoomFor(ref.id().batch())) {
      run = new IndexRun(this, ref.id());
      growing.put(key, run);
      runs.add(run);
    }
    return run.add(ref, position);
  }

  void remove(IndexRun run) {
    runs.remove(run);
    if (!isSealed) {
      growing.remove(run.key, run);
    }
  }

  /** Ends the segment, and returns its index. */
  List<IndexRun.Stored> seal() {
    isSealed = true;
    growing = Map.of();
    return runs.stream().map(IndexRun::seal).toList();
  }

  public boolean isSealed() {
    return isSealed;
  }
}

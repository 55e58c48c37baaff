package takt.engine.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import takt.store.placement.Shelves;

/**
 * Decides which old full layers a job keeps, so that all output that it keeps can be made again. A
 * {@linkplain Checkpoint#base base} that was written in several layers counts as one here.
 *
 * <p>Each side keeps a full layer from before the oldest output, with the lineage since, and one
 * later layer that is to take over from it. That one takes over once retention has passed it and it
 * is found whole, and the next layer that would be deleted then becomes its successor. So they lie
 * about one retention apart, and no clock decides. Until both sides have such a layer, the job's
 * start serves. The first checkpoint on each side after an accepted replay is an anchor too.
 */
final class Anchors {
  private Anchors() {}

  /** The anchors after a checkpoint with this full layer has been replaced. */
  static List<Checkpoint> offered(Head head, Checkpoint full) {
    // A later anchor cannot stand in for it. There can be one if both checkpoints were on one side.
    List<Checkpoint> own =
        head.anchors().stream()
            .filter(anchor -> anchor.side() == full.side() && anchor.batch() <= full.batch())
            .toList();
    // An earlier release may have trimmed the lineage past the layer.
    if (full.batch() < head.firstLineage()
        || own.stream()
            .anyMatch(anchor -> anchor.batch() >= Math.min(head.firstKept(), full.batch()))) {
      return head.anchors();
    }
    List<Checkpoint> all = new ArrayList<>(head.anchors());
    all.add(full);
    // Successors that were never found whole would pile up, so only the latest is kept.
    int lastPassed = full.batch() < head.firstKept() ? own.size() : own.size() - 1;
    own.stream().limit(Math.max(0, lastPassed)).skip(1).forEach(all::remove);
    all.sort(Comparator.comparingLong(Checkpoint::batch));
    return List.copyOf(all);
  }

  /**
   * The anchors from which a later full layer on the same side has taken over.
   *
   * @param firstNeeded the first batch that must be possible to make again
   */
  static List<Checkpoint> superseded(Head head, long firstNeeded, Predicate<Checkpoint> isWhole) {
    List<Checkpoint> all = new ArrayList<>();
    for (int side = 0; side < Shelves.SIDES; side++) {
      List<Checkpoint> passed = passed(head, firstNeeded, side);
      if (passed.size() > 1 && isWhole.test(passed.get(passed.size() - 1))) {
        all.addAll(passed.subList(0, passed.size() - 1));
      }
    }
    return all;
  }

  /** The first batch whose lineage is needed. */
  static long lineageFrom(Head head, long firstNeeded, Predicate<Checkpoint> isWhole) {
    List<Checkpoint> oldest =
        IntStream.range(0, Shelves.SIDES)
            .boxed()
            .flatMap(side -> passed(head, firstNeeded, side).stream().limit(1))
            .toList();
    if (head.firstLineage() == 0
        && (oldest.size() < Shelves.SIDES || !oldest.stream().allMatch(isWhole))) {
      return 0;
    }
    return fullLayers(head)
        .mapToLong(Checkpoint::batch)
        .reduce(Math.min(head.firstKept(), head.released().baseBatch()), Math::min);
  }

  /** One side's full layers from before a batch, oldest first. */
  private static List<Checkpoint> passed(Head head, long firstNeeded, int side) {
    return fullLayers(head)
        .filter(full -> full.side() == side && full.batch() < firstNeeded)
        .filter(full -> full.batch() >= head.firstLineage())
        .toList();
  }

  private static Stream<Checkpoint> fullLayers(Head head) {
    Stream<Checkpoint> latest =
        Stream.of(head.older(), head.checkpoint())
            .filter(whole -> !whole.layers().isEmpty())
            .map(Checkpoint::base);
    return Stream.concat(head.anchors().stream(), latest)
        .collect(Collectors.toMap(Checkpoint::batch, full -> full, (a, b) -> a, TreeMap::new))
        .values()
        .stream();
  }
}

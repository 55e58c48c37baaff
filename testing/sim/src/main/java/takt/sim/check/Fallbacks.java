package takt.sim.check;

import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.store.placement.Shelves;

/**
 * Checks that a job would outlast the loss of all checkpoints on either side. {@link Inventory}
 * checks that the blocks which its head names are there.
 */
public final class Fallbacks {
  private Fallbacks() {}

  /** The first batch that can be made again from each side. */
  public static long firstOnBothSides(Head head) {
    return IntStream.range(0, Shelves.SIDES)
        .mapToLong(side -> bases(head, side).min().orElse(head.committed()) + 1)
        .max()
        .orElseThrow();
  }

  /**
   * No state from before a promotion counts as a fallback. The shadow's counts for both sides,
   * since the shadow's own judge holds it to this rule, and a loss has it made again there.
   *
   * @param promotedAfter the batch of the job's last promotion, or less than any
   */
  static void require(Head before, Head next, long promotedAfter, LongPredicate hasExpired) {
    long earliest = Math.max(next.released().batch(), promotedAfter);
    boolean hasShadows =
        next.bases(false).stream()
            .anyMatch(
                base ->
                    base.batch() == promotedAfter
                        && base.batch() >= earliest
                        && base.revision() == Checkpoint.IMPORTED);
    for (int side : IntStream.range(0, Shelves.SIDES).toArray()) {
      Violation.unless(
          hasShadows || bases(next, side).anyMatch(batch -> batch >= earliest),
          () -> "side " + side + " has no checkpoint whose input is kept");
    }
    long first = firstOnBothSides(next);
    Violation.unless(
        first <= Math.max(next.firstKept(), firstOnBothSides(before)) || hasExpired.test(first - 1),
        () -> "batch " + (first - 1) + " has not expired, and one side cannot make it again");
  }

  private static LongStream bases(Head head, int side) {
    return head.bases(true).stream()
        .filter(base -> base.batch() < 0 || base.side() == side)
        .mapToLong(Checkpoint::batch);
  }
}

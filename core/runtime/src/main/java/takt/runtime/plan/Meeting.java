package takt.runtime.plan;

import takt.api.connector.Semantics;
import takt.api.migrations.Rule;

/**
 * A place where two streams become one. Both may hold records of the same input, so each adds a
 * mark of its own to their paths.
 *
 * <p>Later steps add to a path. That keeps two records in order only if neither's path is the start
 * of the other's, so a mark must differ from all that a longer path can hold in its place. It lies
 * below or above every index, and further out than the marks of all earlier meetings.
 */
record Meeting(long firstMark, long secondMark) {
  private static final long ABOVE_EVERY_INDEX = 1L << 40;

  /** Where one record's path is the start of another's, the first stream's comes first. */
  static Meeting ofUnion(Semantics semantics, int number) {
    return Rule.UNIONS_KEEP_ORDER.holdsIn(semantics)
        ? new Meeting(below(number), ABOVE_EVERY_INDEX + number)
        : new Meeting(0, 1);
  }

  /** Keeps the order in which the step gets them: the shorter path first, then the first edge. */
  static Meeting ofEdges(Semantics semantics, int number, int firstEdge, int secondEdge) {
    return Rule.UNIONS_KEEP_ORDER.holdsIn(semantics)
        ? new Meeting(below(number), below(number) + 1)
        : new Meeting(firstEdge, secondEdge);
  }

  private static long below(int number) {
    return -2L * (number + 1);
  }
}

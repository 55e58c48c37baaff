package takt.kafka.source.fetch;

import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;

/**
 * What a {@link Position#mark} of a topic holds. From the lowest bit on:
 *
 * <ul>
 *   <li>1 bit: the cap ended the cut;
 *   <li>40 bits: the first batch in which a later record can be due;
 *   <li>1 bit: the job begins at a time, and has read no record of the partition yet;
 *   <li>21 bits: the {@link TopicRecord#witness} of the last record before the offset, or 0 if that
 *       is not known. At offset 0, a 1 says that the partition had not joined the topic yet.
 * </ul>
 */
public final class Marks {
  public static final int NO_WITNESS = 0;
  static final int MAX_WITNESS = (1 << 21) - 1;

  private static final long SEEKING = 1L << 41;
  private static final int WITNESS_SHIFT = 42;
  private static final long ABSENT = 1L << WITNESS_SHIFT;

  private Marks() {}

  public static Position start(int partition, long offset, int witness, boolean seeking) {
    return new Position(
        partition, offset, (long) witness << WITNESS_SHIFT | (seeking ? SEEKING : 0));
  }

  /**
   * Where a cut ends.
   *
   * @param last its last record, if it has any
   */
  public static Position after(
      Position from, @Nullable TopicRecord last, long offset, long dueBatch, boolean capped) {
    boolean seeking = last == null && isSeeking(from);
    // The records that a seeking partition has passed over are not known here.
    int kept = seeking && offset != from.offset() ? NO_WITNESS : witness(from);
    long rest = start(0, 0, last == null ? kept : last.witness(), seeking).mark();
    return new Position(from.partition(), offset, rest | dueBatch << 1 | (capped ? 1 : 0));
  }

  /** The same position in a mirror, where its witness does not hold. */
  public static Position movedTo(Position at, long offset) {
    return offset == 0 && at.offset() == 0
        ? at
        : new Position(at.partition(), offset, at.mark() % (1L << WITNESS_SHIFT));
  }

  /** Only for a position at offset 0. */
  static Position asAbsent(Position at) {
    return new Position(at.partition(), 0, at.mark() | ABSENT);
  }

  public static boolean isAbsent(Position at) {
    return at.offset() == 0 && (at.mark() & ABSENT) != 0;
  }

  public static boolean isUncut(Position at) {
    return at.mark() % SEEKING == 0;
  }

  public static boolean isCapped(Position at) {
    return at.mark() % 2 == 1;
  }

  public static long dueBatch(Position at) {
    return at.mark() % SEEKING / 2;
  }

  public static boolean isSeeking(Position at) {
    return (at.mark() & SEEKING) != 0;
  }

  public static int witness(Position at) {
    return at.offset() == 0 ? NO_WITNESS : (int) (at.mark() >>> WITNESS_SHIFT);
  }
}

package takt.runtime.scan;

import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.Splitting;
import takt.runtime.shuffle.Envelope;

/**
 * Cuts the order of origins into ranges, which are the shares of a hot key. Its owner merges a sum
 * for each sender and range, so there should be few, and a helper computes one, so they should be
 * even.
 *
 * <p>The finest cuts go by offset in the first 32 partitions, and make 16 ranges of each later
 * doubling of the partitions. With many partitions, all ranges are as wide as the widest of those.
 * Partitions are only ever added, so a sum that an earlier attempt has kept lies within one range.
 *
 * @param leastShift no range has fewer partitions than 2 to this power
 */
public record Ranges(int leastShift) {
  public static final Ranges FINEST = new Ranges(0);

  private static final int PARTITION_BITS = 5;
  private static final int OFFSET_BITS = 14;
  private static final int BUCKET_BITS = 9;

  /** Up to this many, the finest cuts make few ranges more, and can split a single partition. */
  private static final int FEW_PARTITIONS = 64;

  /** A prime, so that neighbouring ranges get lanes that differ and lie far apart. */
  private static final int STRIDE = 7919;

  /** Workers of earlier releases know only the finest cuts, and run no batch under V6. */
  public static Ranges of(Splitting splitting, Semantics semantics) {
    for (long name : splitting.given()) {
      if (name > 0 && name < Integer.SIZE) {
        return new Ranges((int) name);
      }
    }
    int partitions = splitting.partitions().count(0);
    return Rule.RANGES_FOLLOW_PARTITIONS.holdsIn(semantics) && partitions > FEW_PARTITIONS
        ? new Ranges(finestShift(partitions - 1))
        : FINEST;
  }

  /**
   * The widest cuts that give none of so many helpers more than these do. They depend on the
   * layout, so no later attempt may need the records of their sums.
   */
  Ranges widestFor(int helpers, int partitions) {
    Ranges wider = new Ranges(leastShift + 1);
    return leastShift > 0
            && 2 * wider.mostOfOne(helpers, partitions) <= mostOfOne(helpers, partitions)
        ? wider.widestFor(helpers, partitions)
        : this;
  }

  private int mostOfOne(int helpers, int partitions) {
    return (count(partitions) - 1) / helpers + 1;
  }

  /**
   * Stands among a batch's {@linkplain takt.runtime.StageResult#splitKeys split keys} for any cuts
   * but the finest, so that each helper's rows can be made again.
   */
  public long name() {
    return leastShift;
  }

  private static int finestShift(int partition) {
    return Integer.SIZE - PARTITION_BITS - Integer.numberOfLeadingZeros(partition);
  }

  /** About how many ranges a batch has. */
  int count(int partitions) {
    return ((partitions - 1) >> leastShift) + 1;
  }

  /** The range of the record that starts here. */
  long of(long[] words, int start) {
    return of(Envelope.partition(words[start + 1]), words[start]);
  }

  long of(int partition, long offset) {
    int shift = Math.max(leastShift, finestShift(partition));
    return shift == 0
        ? (offset >> OFFSET_BITS) << BUCKET_BITS | partition
        : (partition >> shift) + ((long) shift << (PARTITION_BITS - 1));
  }

  /** The lane that computes a range's records, if their key is split. */
  static int helper(int[] helpers, long keyHash, long range) {
    long turn = (range & ((1 << BUCKET_BITS) - 1)) + (range >> BUCKET_BITS) + (keyHash >>> 40);
    return helpers[Math.floorMod(turn * STRIDE, helpers.length)];
  }
}

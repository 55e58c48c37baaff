package takt.runtime.scan;

import takt.runtime.shuffle.Envelope;

/**
 * Cuts the order of origins into ranges, which are the shares of a hot key.
 *
 * <p>The cuts are the same for any number of partitions and lanes, so that sums which were kept in
 * one attempt fit those of another. The first 32 partitions are cut by offset, and each later
 * doubling of the partitions makes 16 ranges.
 */
public final class Ranges {
  private static final int PARTITION_BITS = 5;
  private static final int OFFSET_BITS = 14;
  private static final int BUCKET_BITS = 9;

  /** A prime, so that neighbouring ranges get lanes that differ and lie far apart. */
  private static final int STRIDE = 7919;

  private Ranges() {}

  /** The range of the record that starts here. */
  static long of(long[] words, int start) {
    return of(Envelope.partition(words[start + 1]), words[start]);
  }

  static long of(int partition, long offset) {
    int shift = Integer.SIZE - PARTITION_BITS - Integer.numberOfLeadingZeros(partition);
    return shift <= 0
        ? (offset >> OFFSET_BITS) << BUCKET_BITS | partition
        : (partition >> shift) + ((long) shift << (PARTITION_BITS - 1));
  }

  /** The lane that computes the record which starts here, if its key is split. */
  public static int helper(int[] helpers, long keyHash, long[] words, int start) {
    return helper(helpers, keyHash, of(words, start));
  }

  static int helper(int[] helpers, long keyHash, long range) {
    long turn = (range & ((1 << BUCKET_BITS) - 1)) + (range >> BUCKET_BITS) + (keyHash >>> 40);
    return helpers[Math.floorMod(turn * STRIDE, helpers.length)];
  }
}

package takt.store;

/**
 * How a substitute's index names its original. It has the top bits 10, and then a hash of the
 * original's index, size and checksum, since a name alone may be used again after a restore of the
 * metastore. Release 0.2.0 only inverted the index, which gives the top bits 11.
 */
public final class Substitutes {
  private static final int HASH_BITS = 30;

  private Substitutes() {}

  static int indexFor(int index, int sizeBytes, int checksum) {
    long hash = ((long) sizeBytes << 32 | Integer.toUnsignedLong(checksum)) * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 32) ^ index) * 0xBF58476D1CE4E5B9L;
    return Integer.MIN_VALUE | (int) (hash >>> (Long.SIZE - HASH_BITS));
  }

  /**
   * Whether a stored block of the same job, fence, batch and shelf is known to have the same rows
   * as a block of output, a substitute, or one that is {@linkplain BlockRef#orSubstitute asked
   * for}.
   */
  public static boolean hasRowsOf(BlockRef ref, int index, int sizeBytes, int checksum) {
    int stored = index < 0 ? index : indexFor(index, sizeBytes, checksum);
    int asked = ref.id().index();
    if (asked >> HASH_BITS == -2) {
      return stored == asked;
    }
    int original = asked < 0 ? ~asked : asked;
    return stored == ~original || stored == indexFor(original, ref.sizeBytes(), ref.checksum());
  }
}

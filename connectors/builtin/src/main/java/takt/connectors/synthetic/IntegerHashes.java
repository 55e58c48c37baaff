package takt.connectors.synthetic;

/** Integer hashing, which gives the same bits on every machine. */
final class IntegerHashes {
  /** 2^64 divided by the golden ratio. Its multiples are spread as evenly as any can be. */
  static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private IntegerHashes() {}

  /** The SplitMix64 finalizer. */
  static long mix(long value) {
    long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  static long mix(long seed, long index) {
    return mix(seed + index * GOLDEN);
  }

  /** A one-to-one map of the longs that are not negative, which scatters neighbours. */
  static long scatter(long value) {
    long bits = (value * 0xBF58476D1CE4E5B9L) & Long.MAX_VALUE;
    return bits ^ (bits >>> 31);
  }

  /** More random bits from some that are already well mixed, in fewer steps than a mix. */
  static long remix(long bits) {
    long other = bits ^ 0xA0761D6478BD642FL;
    return Math.multiplyHigh(bits, other) ^ (bits * other);
  }

  /** A number from 0 to {@code bound - 1}, from the high bits. The bound is below 2^62. */
  static long below(long bound, long bits) {
    return Math.multiplyHigh(bound << 1, bits >>> 1);
  }
}

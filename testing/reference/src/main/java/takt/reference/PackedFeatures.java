package takt.reference;

/**
 * The vector x of a transaction, packed into a long so that large runs need no object for it. The
 * packed form is never negative.
 */
final class PackedFeatures {
  static final int COUNT = 9;

  static final int ONE = 0;
  static final int VELOCITY = 1;
  static final int SPIKE = 2;
  static final int TRAVEL = 3;
  static final int REPEAT = 4;
  static final int ONLINE = 5;
  static final int RISKY_MCC = 6;
  static final int RISKY_SHARE = 7;
  static final int SURGE = 8;

  /** Feature j has the bits from FIRST_BIT[j] up to the next feature's. */
  private static final int[] FIRST_BIT = {0, 1, 4, 11, 12, 13, 14, 15, 25, 32};

  private PackedFeatures() {}

  static long of(int feature, long value) {
    return value << FIRST_BIT[feature];
  }

  static long of(int feature, boolean value) {
    return of(feature, value ? 1 : 0);
  }

  static long get(long x, int feature) {
    return (x & ((1L << FIRST_BIT[feature + 1]) - 1)) >> FIRST_BIT[feature];
  }

  static long clamp(long value, long min, long max) {
    return Math.max(min, Math.min(max, value));
  }

  /** Stage 3. */
  static long cardRisk(long x) {
    long risk =
        60 * get(x, VELOCITY)
            + 4 * get(x, SPIKE)
            + 300 * get(x, TRAVEL)
            + 50 * get(x, ONLINE)
            + 120 * get(x, RISKY_MCC)
            - 40 * get(x, REPEAT);
    return clamp(risk, 0, 1000);
  }

  /** Stage 5. */
  static int score(long x, long[] weights) {
    long sum = 0;
    for (int j = 0; j < COUNT; j++) {
      sum += weights[j] * get(x, j);
    }
    return (int) clamp(sum / 1000, 0, 1000);
  }
}

package takt.jobs;

/**
 * What a transaction and its card's history say.
 *
 * @param velocity how many of the card's last four transactions lie within a minute of this one
 * @param spike the amount in tenths of the card's average, up to 100
 * @param travel whether the card was in another country within the hour
 * @param repeat whether the card's last transaction was with the same merchant
 */
record CardSignals(
    byte velocity, byte spike, boolean travel, boolean repeat, boolean online, boolean riskyMcc) {

  /** From 0 to 1000. */
  long risk() {
    long sum =
        60L * velocity
            + 4L * spike
            + 300 * bit(travel)
            + 50 * bit(online)
            + 120 * bit(riskyMcc)
            - 40 * bit(repeat);
    return Math.max(0, Math.min(1000, sum));
  }

  static long bit(boolean value) {
    return value ? 1 : 0;
  }
}

package takt.jobs;

import static takt.jobs.CardSignals.bit;

/**
 * All that a transaction is scored by: its {@link CardSignals}, and two of its merchant.
 *
 * @param riskyShare the merchant's recent risky transactions, in thousandths of all
 * @param surge the merchant's transactions in this window, in tenths of the last's, up to 100
 */
record Features(
    byte velocity,
    byte spike,
    boolean travel,
    boolean repeat,
    boolean online,
    boolean riskyMcc,
    short riskyShare,
    byte surge) {
  static final int COUNT = 9;

  static Features of(CardSignals card, long riskyShare, long surge) {
    return new Features(
        card.velocity(),
        card.spike(),
        card.travel(),
        card.repeat(),
        card.online(),
        card.riskyMcc(),
        (short) riskyShare,
        (byte) surge);
  }

  /** A feature, by the place of its weight. The first is a constant. */
  long get(int j) {
    return switch (j) {
      case 0 -> 1;
      case 1 -> velocity;
      case 2 -> spike;
      case 3 -> bit(travel);
      case 4 -> bit(repeat);
      case 5 -> bit(online);
      case 6 -> bit(riskyMcc);
      case 7 -> riskyShare;
      default -> surge;
    };
  }

  long weigh(long[] weights) {
    long sum = 0;
    for (int j = 0; j < COUNT; j++) {
      sum += weights[j] * get(j);
    }
    return sum;
  }
}

package takt.jobs;

import static takt.jobs.CardSignals.bit;

/**
 * All that a transaction is scored by.
 *
 * @param riskyShare the merchant's recent risky transactions, in thousandths of all
 * @param surge the merchant's transactions in this window, in tenths of the last's, up to 100
 */
record Features(CardSignals card, short riskyShare, byte surge) {
  static final int COUNT = 9;

  /** A feature, by the place of its weight. The first is a constant. */
  long get(int j) {
    return switch (j) {
      case 0 -> 1;
      case 1 -> card.velocity();
      case 2 -> card.spike();
      case 3 -> bit(card.travel());
      case 4 -> bit(card.repeat());
      case 5 -> bit(card.online());
      case 6 -> bit(card.riskyMcc());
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

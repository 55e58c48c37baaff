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

  /** The features in the order of their weights. The first is a constant. */
  long[] vector() {
    return new long[] {
      1,
      card.velocity(),
      card.spike(),
      bit(card.travel()),
      bit(card.repeat()),
      bit(card.online()),
      bit(card.riskyMcc()),
      riskyShare,
      surge
    };
  }
}

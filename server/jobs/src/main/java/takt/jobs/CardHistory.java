package takt.jobs;

import takt.api.State;

/**
 * What is remembered of a card.
 *
 * @param lastMs with the three times that follow, those of the last four transactions, newest
 *     first; only the first {@code seen} of them count
 */
record CardHistory(
    long seen,
    long lastMs,
    long secondMs,
    long thirdMs,
    long fourthMs,
    long lastMerchant,
    long avgCents,
    short lastCountry) {
  private static final long MINUTE_MS = 60_000;
  private static final long HOUR_MS = 3_600_000;
  private static final CardHistory NEW = new CardHistory(0, 0, 0, 0, 0, 0, 0, (short) 0);

  /** Adds a transaction to its card's history, and says how it compares with what came before. */
  static CardSignals observe(Transaction txn, State<CardHistory> state) {
    CardHistory before = state.orElse(NEW);
    state.set(before.with(txn));
    return before.signals(txn);
  }

  private CardSignals signals(Transaction txn) {
    boolean known = seen > 0;
    long now = txn.timeMs();
    int velocity =
        near(1, lastMs, now)
            + near(2, secondMs, now)
            + near(3, thirdMs, now)
            + near(4, fourthMs, now);
    int mcc = txn.mcc();
    return new CardSignals(
        (byte) velocity,
        (byte) (known ? Math.min(txn.amountCents() * 10 / avgCents, 100) : 10),
        known && txn.country() != lastCountry && Math.abs(now - lastMs) < HOUR_MS,
        known && txn.merchant() == lastMerchant,
        txn.channel() == Transaction.ONLINE,
        mcc == 4829 || mcc == 5967 || mcc == 6051 || mcc == 7995);
  }

  private int near(int rank, long thenMs, long nowMs) {
    return seen >= rank && Math.abs(nowMs - thenMs) < MINUTE_MS ? 1 : 0;
  }

  private CardHistory with(Transaction txn) {
    long average = seen > 0 ? (avgCents * 7 + txn.amountCents()) / 8 : txn.amountCents();
    return new CardHistory(
        seen + 1, txn.timeMs(), lastMs, secondMs, thirdMs, txn.merchant(), average, txn.country());
  }
}

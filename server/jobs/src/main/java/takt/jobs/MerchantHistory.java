package takt.jobs;

/** A merchant's transactions, and how many were risky, in this ten-second window and the last. */
record MerchantHistory(long window, long count, long risky, long prevCount, long prevRisky) {
  private static final long WINDOW_MS = 10_000;
  private static final long RISKY_FROM = 500;
  static final MerchantHistory NEW = new MerchantHistory(0, 0, 0, 0, 0);

  /** The history of one transaction. */
  static MerchantHistory of(CardSignals card, long clockMs) {
    return new MerchantHistory(
        clockMs / WINDOW_MS, 1, CardSignals.bit(card.risk() >= RISKY_FROM), 0, 0);
  }

  /** Adds transactions that all lie in one window, which is this history's or a later one. */
  MerchantHistory plus(MerchantHistory later) {
    boolean same = later.window <= window;
    boolean next = later.window == window + 1;
    return new MerchantHistory(
        Math.max(window, later.window),
        (same ? count : 0) + later.count,
        (same ? risky : 0) + later.risky,
        same ? prevCount : next ? count : 0,
        same ? prevRisky : next ? risky : 0);
  }

  /** Completes the features of the transaction that was counted last. */
  Features features(CardSignals card) {
    return Features.of(
        card,
        (risky + prevRisky) * 1000 / (count + prevCount + 20),
        Math.min(count * 10 / (prevCount + 10), 100));
  }
}

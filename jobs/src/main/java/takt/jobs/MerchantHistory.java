package takt.jobs;

import takt.api.State;

/** A merchant's transactions, and how many were risky, in this ten-second window and the last. */
record MerchantHistory(long window, long count, long risky, long prevCount, long prevRisky) {
  private static final long WINDOW_MS = 10_000;
  private static final long RISKY_FROM = 500;
  private static final MerchantHistory NEW = new MerchantHistory(0, 0, 0, 0, 0);

  /** Counts a transaction, and completes its features. */
  static Features observe(CardSignals card, State<MerchantHistory> state, long clockMs) {
    MerchantHistory now =
        state.orElse(NEW).with(clockMs / WINDOW_MS, CardSignals.bit(card.risk() >= RISKY_FROM));
    state.set(now);
    return Features.of(
        card,
        (now.risky + now.prevRisky) * 1000 / (now.count + now.prevCount + 20),
        Math.min(now.count * 10 / (now.prevCount + 10), 100));
  }

  private MerchantHistory with(long current, long isRisky) {
    boolean same = current <= window;
    boolean next = current == window + 1;
    return new MerchantHistory(
        Math.max(window, current),
        (same ? count : 0) + 1,
        (same ? risky : 0) + isRisky,
        same ? prevCount : next ? count : 0,
        same ? prevRisky : next ? risky : 0);
  }
}

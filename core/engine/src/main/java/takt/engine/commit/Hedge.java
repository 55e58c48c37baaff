package takt.engine.commit;

import takt.engine.policy.PairTuning;

/** How long to wait for a write before another is made in its place. */
public final class Hedge {
  private double usualMs;

  public void took(long ms) {
    usualMs += (ms - usualMs) / PairTuning.SMOOTHED_WRITES;
  }

  /** How long to wait for word that the partner has begun. A write crosses a link twice. */
  public long headStartMs() {
    return Math.min(PairTuning.HEAD_START_MS + (long) (usualMs / 2), PairTuning.LONGEST_HEDGE_MS);
  }

  /**
   * @param isBehind whether the job is. Writes that are slow for all must then not be doubled.
   */
  public long waitMs(boolean isBehind) {
    long ms = PairTuning.HEDGE_MS + (long) (2 * usualMs);
    return isBehind ? ms : Math.min(ms, PairTuning.LONGEST_HEDGE_MS);
  }
}

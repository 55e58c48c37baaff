package takt.engine.coordinator.shadow;

import takt.engine.policy.ShadowTuning;

/**
 * Lets a shadow that is far behind run in short bursts, with rests that grow whenever its live job
 * is late. Flat out it would take the cores that the live job needs.
 */
final class HistoryPace {
  private final long levelBatches;
  private long burstBatches;
  private long allowed = -1;

  /** When the last burst began, or ended if it has. */
  private long sinceMs;

  private boolean rests = true;
  private long burstMs;

  /** How many times as long as its burst a rest lasts. */
  private double restFactor;

  private boolean wasLate;

  HistoryPace(long intervalMs) {
    levelBatches = Math.max(1, ShadowTuning.LEVEL_MS / intervalMs);
    burstBatches = leastBatches();
  }

  /**
   * The last batch that the shadow may run now.
   *
   * @param committed the shadow's last batch
   * @param reachable the last that its live job lets it run
   */
  long allowed(long nowMs, long committed, long reachable, boolean liveIsLate) {
    wasLate |= liveIsLate;
    if (!rests && committed >= allowed) {
      endBurst(nowMs);
    }
    long restMs =
        liveIsLate
            ? ShadowTuning.LONGEST_REST_MS
            : Math.min(ShadowTuning.LONGEST_REST_MS, (long) (restFactor * burstMs));
    if (reachable - committed <= levelBatches) {
      allowed = reachable;
      rests = true;
    } else if (rests && nowMs - sinceMs >= restMs) {
      allowed = Math.min(reachable, committed + burstBatches);
      burstBatches = Math.max(leastBatches(), allowed - committed);
      sinceMs = nowMs;
      rests = false;
    }
    return Math.min(allowed, reachable);
  }

  /**
   * Ends a burst that was sized for sparse history, has met dense history, and makes the live job
   * late. Returns whether it has, which takes a new attempt.
   */
  boolean maybeCutShort(long nowMs, boolean liveIsLate) {
    if (rests
        || !liveIsLate
        || burstBatches <= leastBatches()
        || nowMs - sinceMs < ShadowTuning.LONGEST_REST_MS) {
      return false;
    }
    endBurst(nowMs);
    burstBatches = leastBatches();
    allowed = -1;
    return true;
  }

  private void endBurst(long nowMs) {
    burstMs = Math.max(1, nowMs - sinceMs);
    burstBatches =
        Math.max(
            leastBatches(),
            (long) (burstBatches * Math.min(4, (double) ShadowTuning.BURST_MS / burstMs)));
    restFactor = wasLate ? Math.min(8, 1 + 2 * restFactor) : 0.9 * restFactor;
    wasLate = false;
    sinceMs = nowMs;
    rests = true;
  }

  /** More than come due during the longest rest, so that the shadow always gains. */
  private long leastBatches() {
    return levelBatches * 2 * ShadowTuning.LONGEST_REST_MS / ShadowTuning.LEVEL_MS;
  }
}

package takt.engine.coordinator.balance;

import takt.engine.policy.LagTuning;
import takt.engine.policy.SpreadTuning;

/**
 * Judges a job's lag: the time since its oldest uncommitted batch closed. It belongs to the job, so
 * no new attempt resets it. It alone decides which {@link Remedy} the job can afford, since each
 * would add to an overload.
 */
public final class Lag {
  /** What the last sample showed. */
  private enum Trend {
    /** The lag fell, or is too small or the code too cold to tell. */
    GAINING,
    /**
     * Commits stood still. The job probably waits for something, and more workers would not help.
     */
    WAITING,
    /** The lag did not fall, though commits went on. */
    OVERLOADED,
    /** Commits stood still, and the lag has not fallen since the job was overloaded. */
    STALLED_IN_OVERLOAD;

    boolean followsOverload() {
      return this == OVERLOADED || this == STALLED_IN_OVERLOAD;
    }

    Trend afterLoss(boolean hasStood) {
      return !hasStood ? OVERLOADED : followsOverload() ? STALLED_IN_OVERLOAD : WAITING;
    }
  }

  private final long standstillMs;
  private long lagMs;
  private long reviewedAtMs;
  private long behindAtMs;
  private long behindForMs;

  /** The time spent on live batches since the job was last on time. */
  private long triedMs;

  /** The lag at the start of this sample of live running, and how long that has lasted. */
  private long sampleLagMs;

  private long sampleMs;

  private long committed;
  private long committedAtMs;

  private boolean stands;

  /** A backlog's first standstill is taken for an outage, and later ones for heavy batches. */
  private boolean isOutageSpent;

  /** Whether commits have stood still during this sample. */
  private boolean hasStood;

  private Trend trend = Trend.GAINING;

  /** Whether it does not catch up in time as it runs. That then holds until it is on time. */
  private boolean needsAllWorkers;

  public Lag(long nowMs, long intervalMs) {
    standstillMs = LagTuning.STANDSTILL_MS + 2 * intervalMs;
    reviewedAtMs = nowMs;
    behindAtMs = nowMs;
  }

  /**
   * @param lagMs 0 if the job is on time
   * @param committed the last batch that is known to be committed
   * @param live whether an attempt commits batches. A recovery says nothing about its pace.
   * @param cold whether its code is still being compiled, so that it will get quicker by itself
   */
  public void review(long nowMs, long lagMs, long committed, boolean live, boolean cold) {
    long passedMs = nowMs - reviewedAtMs;
    reviewedAtMs = nowMs;
    this.lagMs = lagMs;
    if (committed != this.committed) {
      isOutageSpent |= stands;
      this.committed = committed;
      committedAtMs = nowMs;
    }
    stands = live && nowMs - committedAtMs >= standstillMs;
    hasStood |= stands;
    behindForMs = isBehind() || (behindForMs > 0 && lagMs > 0) ? behindForMs + passedMs : 0;
    if (cold || isBehind()) {
      behindAtMs = nowMs;
    }
    if (lagMs == 0) {
      triedMs = 0;
      isOutageSpent = false;
      trend = Trend.GAINING;
      needsAllWorkers = false;
    }
    if (!live || sampleLagMs == 0 || lagMs == 0) {
      beginSample(live ? lagMs : 0);
      return;
    }
    triedMs += stands && !isOutageSpent ? 0 : passedMs;
    sampleMs += passedMs;
    boolean isOverdue = triedMs >= LagTuning.CATCH_UP_MS;
    if (sampleMs >= LagTuning.SAMPLE_MS) {
      boolean counts = isOverdue || (!cold && isBehind());
      trend = counts && lagMs >= sampleLagMs ? trend.afterLoss(hasStood) : Trend.GAINING;
      beginSample(lagMs);
    }
    needsAllWorkers |= trend == Trend.OVERLOADED || isOverdue;
  }

  public boolean allows(Remedy remedy) {
    return switch (remedy) {
      case JOIN_MANY -> lagMs == 0;
      case JOIN_FEW, RELEASE_WORKER -> !isBehind();
      case RESERVE_HALF -> !needsAllWorkers;
      case MOVE_AT_ONCE -> needsAllWorkers;
      case GIVE_PAIRS_UP -> trend == Trend.OVERLOADED;
      case INVITE_SPARES -> trend == Trend.OVERLOADED || steadyMs() >= SpreadTuning.COMPILED_MS;
      case EVICT_SLOW_WORKER -> behindForMs == 0 || trend != Trend.GAINING;
      case EVICT_SILENT_WORKER -> !trend.followsOverload();
    };
  }

  long lagMs() {
    return lagMs;
  }

  /** The age of its backlog, which lasts until it is on time; 0 if it has none. */
  long behindForMs() {
    return behindForMs;
  }

  /** For how long its load has been that of its input, with no backlog and no cold code. */
  long steadyMs() {
    return reviewedAtMs - behindAtMs;
  }

  private boolean isBehind() {
    return lagMs >= LagTuning.BEHIND_MS;
  }

  private void beginSample(long fromLagMs) {
    sampleLagMs = fromLagMs;
    sampleMs = 0;
    hasStood = false;
  }
}

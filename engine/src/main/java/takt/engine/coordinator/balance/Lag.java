package takt.engine.coordinator.balance;

import takt.engine.policy.LagTuning;

/**
 * Judges a job's lag: the time since its oldest uncommitted batch closed. It belongs to the job, so
 * no new attempt resets it. Every remedy that costs work asks here first, since that work would add
 * to an overload.
 */
public final class Lag {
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

  private boolean losesGround;
  private boolean isOverloaded;
  private boolean isSinking;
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
      losesGround = false;
      isOverloaded = false;
      isSinking = false;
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
      losesGround = counts && lagMs >= sampleLagMs;
      isOverloaded = losesGround && !hasStood;
      isSinking = isOverloaded || (isSinking && losesGround);
      beginSample(lagMs);
    }
    needsAllWorkers |= isOverloaded || isOverdue;
  }

  public boolean isOnTime() {
    return lagMs == 0;
  }

  /** Whether it has a backlog, so that its workers run flat out and may be slow to answer. */
  public boolean isBehind() {
    return lagMs >= LagTuning.BEHIND_MS;
  }

  /** The age of its backlog, which lasts until it is on time; 0 if it has none. */
  long behindForMs() {
    return behindForMs;
  }

  /** Whether it does not catch up in time as it runs. That then holds until it is on time. */
  public boolean needsAllWorkers() {
    return needsAllWorkers;
  }

  /** Whether its backlog does not shrink, for whatever cause. */
  boolean losesGround() {
    return losesGround;
  }

  /**
   * Whether it loses ground though it keeps committing. One that stands still probably waits for
   * its source, a worker or the metastore, and more workers would not help it.
   */
  boolean isOverloaded() {
    return isOverloaded;
  }

  /** Whether it has been overloaded, and its lag has not fallen since. No catch-up is under way. */
  public boolean isSinking() {
    return isSinking;
  }

  /** For how long its load has been that of its input, with no backlog and no cold code. */
  long steadyMs() {
    return reviewedAtMs - behindAtMs;
  }

  private void beginSample(long fromLagMs) {
    sampleLagMs = fromLagMs;
    sampleMs = 0;
    hasStood = false;
  }
}

package takt.engine.worker.batch;

import takt.engine.job.JobRecord;
import takt.engine.policy.CommitTuning;

/**
 * Sets the pace of all repair on a worker by how soon its job's batches are committed. Repair so
 * slows down long before a batch is late, and takes what a quick job has to spare.
 */
public final class Headroom {
  private final JobRecord job;
  private final long tightMs;
  private double recentDelayMs;

  Headroom(JobRecord job) {
    this.job = job;
    tightMs = CommitTuning.TIGHT_MS + Math.max(0, job.spec().settings().intervalMs() - 100);
  }

  /** Hears that this worker has a batch as it is committed. */
  void done(long batch, long nowMs) {
    if (job.hasSchedule() && job.mode().onSchedule()) {
      long delayMs = Math.min(nowMs - job.closesAtMs(batch), 2 * tightMs);
      recentDelayMs = Math.max((double) delayMs, CommitTuning.DELAY_DECAY * recentDelayMs);
    }
  }

  /** The part of its full pace that repair may have: above 0, and up to 1. */
  public double share() {
    double left = (tightMs - recentDelayMs) / (tightMs - CommitTuning.AMPLE_MS);
    return Math.max(CommitTuning.LEAST_REPAIR_SHARE, Math.min(1, left));
  }
}

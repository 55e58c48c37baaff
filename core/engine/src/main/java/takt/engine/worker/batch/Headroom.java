package takt.engine.worker.batch;

import java.util.function.IntSupplier;
import takt.engine.job.JobRecord;
import takt.engine.policy.CommitTuning;

/**
 * Sets the pace of all repair on a worker by how soon its job's batches are committed. Repair so
 * slows down long before a batch is late, and takes what a quick job has to spare.
 *
 * <p>Batches may be slow for good, and for reasons that are not repair's. So repair that has been
 * held back for long gets what the worker's cores have left, and an assured share in any case.
 */
public final class Headroom {
  private final JobRecord job;
  private final IntSupplier leftMillicores;
  private final long tightMs;
  private double recentDelayMs;
  private long heldBackMs;
  private long heardAtMs = Long.MAX_VALUE;

  Headroom(JobRecord job, IntSupplier leftMillicores) {
    this.job = job;
    this.leftMillicores = leftMillicores;
    tightMs = CommitTuning.TIGHT_MS + Math.max(0, job.spec().settings().intervalMs() - 100);
  }

  /** Hears that this worker has a batch as it is committed. */
  void done(long batch, long nowMs) {
    if (job.hasSchedule() && job.mode().onSchedule()) {
      long passedMs = Math.max(0, nowMs - heardAtMs);
      heardAtMs = nowMs;
      heldBackMs += byDelay() < CommitTuning.HELD_BACK_SHARE ? passedMs : -passedMs;
      heldBackMs = Math.max(0, Math.min(CommitTuning.REPAIR_PATIENCE_MS, heldBackMs));
      long delayMs = Math.min(nowMs - job.closesAtMs(batch), 2 * tightMs);
      recentDelayMs = Math.max((double) delayMs, CommitTuning.DELAY_DECAY * recentDelayMs);
    }
  }

  /**
   * The part of its full pace that repair may have: above 0, and up to 1.
   *
   * @param isLone whether it is of blocks, on a member with no partner in step
   */
  public double share(boolean isLone) {
    double own = Math.max(byDelay(), impatience() * CommitTuning.ASSURED_REPAIR_SHARE);
    return Math.max(own * (isLone ? CommitTuning.LONE_REPAIR_SHARE : 1), impatience() * byCores());
  }

  private double byDelay() {
    double left = (tightMs - recentDelayMs) / (tightMs - CommitTuning.AMPLE_MS);
    return Math.max(CommitTuning.LEAST_REPAIR_SHARE, Math.min(1, left));
  }

  private double byCores() {
    double spare = (double) leftMillicores.getAsInt() - CommitTuning.KEPT_MILLICORES;
    return Math.min(1, spare / CommitTuning.REPAIR_MILLICORES);
  }

  /** From 0 to 1. It rises late, so that the repair after a fault is mostly over by then. */
  private double impatience() {
    double half = CommitTuning.REPAIR_PATIENCE_MS / 2.0;
    return Math.max(0, heldBackMs / half - 1);
  }
}

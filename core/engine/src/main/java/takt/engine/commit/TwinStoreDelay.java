package takt.engine.commit;

import takt.engine.job.JobRecord;
import takt.engine.log.Manifest;
import takt.engine.policy.TwinTuning;

/**
 * How long the twin that trails waits for the other's commit before it stores its own output. Not
 * waiting stores most rows twice, and gives each batch the better of two times. So it waits only as
 * long as it could still commit by the target.
 */
final class TwinStoreDelay {
  private final JobRecord job;
  private final long targetMs;

  /** A moving average of the time from a batch's close until its commit is seen here. */
  private double usualMs;

  TwinStoreDelay(JobRecord job) {
    this.job = job;
    targetMs = TwinTuning.TARGET_MS * Math.max(100, job.spec().settings().intervalMs()) / 100;
  }

  void seen(Manifest manifest, long nowMs) {
    long delayMs = Math.min(2 * targetMs, nowMs - job.closesAtMs(manifest.lastBatch()));
    usualMs += (Math.max(0, delayMs) - usualMs) / TwinTuning.SMOOTHED_BATCHES;
  }

  /** From a batch's close. */
  long waitMs() {
    return Math.max(0, targetMs - (long) usualMs);
  }
}

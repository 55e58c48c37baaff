package takt.engine.commit;

import takt.engine.job.JobRecord;
import takt.engine.log.Manifest;

/**
 * How long the twin that trails waits for the other's commit before it stores its own output. If it
 * never waited, every row would be stored twice.
 */
final class Hedge {
  private static final long MARGIN_MS = 10;
  private static final long LONGEST_MS = 150;
  private static final int SMOOTHED_BATCHES = 16;

  private final JobRecord job;
  private final long longestMs;

  /** A moving average of the time from a batch's close until its commit is seen here. */
  private double usualMs;

  Hedge(JobRecord job) {
    this.job = job;
    longestMs = Math.max(LONGEST_MS, job.spec().settings().intervalMs() * 3 / 2);
    usualMs = longestMs / 2.0;
  }

  void seen(Manifest manifest, long nowMs) {
    long delayMs = Math.min(longestMs, nowMs - job.closesAtMs(manifest.lastBatch()));
    usualMs += (Math.max(0, delayMs) - usualMs) / SMOOTHED_BATCHES;
  }

  /** From a batch's close. */
  long waitMs() {
    return Math.min(longestMs, (long) (1.5 * usualMs) + MARGIN_MS);
  }
}

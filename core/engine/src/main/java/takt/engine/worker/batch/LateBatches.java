package takt.engine.worker.batch;

import takt.engine.job.JobRecord;
import takt.engine.policy.CommitTuning;
import takt.engine.policy.PairTuning;

/**
 * How many of its recent batches a member has finished late. One that stutters is in step whenever
 * it can say so, and only this tells it from its partner.
 */
final class LateBatches {
  /** Earlier batches leave no trace in the average, and a run of empty ones may span years. */
  private static final int REMEMBERED_SPANS = 40;

  private final JobRecord job;
  private final long intervalMs;
  private double share;

  LateBatches(JobRecord job) {
    this.job = job;
    intervalMs = job.spec().settings().intervalMs();
  }

  /** Hears that this worker has the batches after one and through another as they are committed. */
  void done(long after, long through, long nowMs) {
    double weight = (double) Math.min(intervalMs, 100) / PairTuning.LATE_BATCHES_MS;
    long allowedMs = CommitTuning.ALLOWED_DELAY_MS + Math.max(0, intervalMs - 100);
    long first = Math.max(after + 1, through - (long) (REMEMBERED_SPANS / weight));
    for (long batch = first; batch <= through; batch++) {
      share += weight * ((nowMs - job.closesAtMs(batch) > allowedMs ? 1 : 0) - share);
    }
  }

  int percent() {
    return (int) (100 * share);
  }
}

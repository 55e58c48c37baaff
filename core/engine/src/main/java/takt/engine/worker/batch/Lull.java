package takt.engine.worker.batch;

import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.policy.CommitTuning;
import takt.engine.protocol.ClusterClock;

/**
 * The part of each interval in which no batch needs this worker: from its receipt until shortly
 * before the next close. Each hop waits for the slowest of all workers, so whatever can wait is
 * done then. A job that has no schedule, or no time to spare, has no lulls.
 */
public final class Lull {
  private final Scope scope;
  private final ClusterClock clock;
  private final JobRecord job;
  private Runnable onBeginning = () -> {};
  private long endsAtMs = Long.MIN_VALUE;

  Lull(Scope scope, ClusterClock clock, JobRecord job) {
    this.scope = scope;
    this.clock = clock;
    this.job = job;
  }

  public boolean isNow() {
    return clock.millis() < endsAtMs;
  }

  /** Sets the one listener. */
  public void onBeginning(Runnable listener) {
    onBeginning = listener;
  }

  /** Hears that this worker has no further part in the batches through this one. */
  void doneThrough(long batch) {
    if (job.hasSchedule()) {
      long marginMs = Math.min(CommitTuning.LULL_MARGIN_MS, job.spec().settings().intervalMs() / 4);
      endsAtMs = job.closesAtMs(batch + 1) - marginMs;
      if (isNow()) {
        // After the receipt has left.
        scope.execute(this::begin);
      }
    }
  }

  private void begin() {
    scope.world().mayPauseNow();
    onBeginning.run();
  }
}

package takt.engine.coordinator.job;

import java.util.function.LongSupplier;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.policy.CommitTuning;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.Control;

/**
 * Decides how far a running attempt may go. It plans once for each group of batches, and far enough
 * ahead that workers never wait for a plan, even while another coordinator takes over.
 */
final class GroupPlanner {
  private final JobRecord job;
  private final ClusterClock clock;
  private final LongSupplier allowedThrough;
  private final LongSupplier tailBytes;
  private final boolean goesOn;
  private final long firstThrough;
  private double batchesAMs;
  private long measuredBatch;
  private long measuredAtMs;
  private long groupStart;
  private long groupSize;
  private Control.Plan plan;

  /** How far the plan would go if the job were no shadow. */
  private long wantedThrough;

  /**
   * @param paused whether the attempt is to run no batch, as when the job stops
   * @param firstThrough see {@link HeldBatch#runsThrough}
   * @param allowedThrough see {@link AttemptOwner#allowedThrough}
   * @param tailBytes see {@link Control.Plan#tailBytes}
   */
  GroupPlanner(
      long epoch,
      JobRecord job,
      long committed,
      ClusterClock clock,
      boolean paused,
      long firstThrough,
      LongSupplier allowedThrough,
      LongSupplier tailBytes) {
    this.allowedThrough = allowedThrough;
    this.tailBytes = tailBytes;
    this.firstThrough = firstThrough;
    goesOn = job.state() == JobState.RUNNING && !paused;
    this.job = job;
    this.clock = clock;
    batchesAMs =
        job.mode().onSchedule()
            ? 1.0 / job.spec().settings().intervalMs()
            : CommitTuning.FIRST_GUESS_BATCHES_A_MS;
    measuredBatch = committed;
    wantedThrough = committed;
    measuredAtMs = clock.millis();
    plan =
        new Control.Plan(epoch, job.id(), job.fence(), committed, committed, tailBytes.getAsLong());
    if (goesOn) {
      extend(committed);
    }
  }

  Control.Plan plan() {
    return plan;
  }

  long groupStart() {
    return groupStart;
  }

  long groupSize() {
    return groupSize;
  }

  /** Hears how far the job has come, and returns whether there is a new plan. */
  boolean committed(long batch) {
    if (batch < plan.batchGroupEnd() || !goesOn) {
      return false;
    }
    if (!job.mode().onSchedule()) {
      batchesAMs = (double) (batch - measuredBatch) / Math.max(1, clock.millis() - measuredAtMs);
      measuredBatch = batch;
      measuredAtMs = clock.millis();
    }
    extend(batch);
    return true;
  }

  /** Returns whether there is a new plan, now that a shadow is allowed further. */
  boolean allowMore() {
    long before = plan.throughBatch();
    planThrough(plan.batchGroupEnd());
    return plan.throughBatch() > before;
  }

  private void extend(long committed) {
    Settings settings = job.spec().settings();
    boolean fixed = settings.group() != Settings.AUTOMATIC;
    groupSize =
        fixed
            ? settings.group()
            : Math.max(2, Math.round(batchesAMs * CommitTuning.BATCH_GROUP_MS));
    groupStart =
        fixed || job.mode().onSchedule() ? (committed + 1) / groupSize * groupSize : committed + 1;
    long batchGroupEnd = groupStart + groupSize - 1;
    long through = batchGroupEnd;
    if (settings.group() != 1) {
      // A job with a backlog may run flat out through all that is due.
      long due =
          job.mode().onSchedule() ? (clock.millis() - job.originMs()) / settings.intervalMs() : 0;
      long groupsAhead = (long) Math.ceil(batchesAMs * CommitTuning.PLANNED_AHEAD_MS / groupSize);
      through = Math.max(batchGroupEnd, due) + Math.max(1, groupsAhead) * groupSize;
    }
    if (committed < firstThrough) {
      batchGroupEnd = Math.min(batchGroupEnd, firstThrough);
      through = Math.min(through, firstThrough);
    }
    wantedThrough = Math.max(wantedThrough, through);
    planThrough(batchGroupEnd);
  }

  private void planThrough(long batchGroupEnd) {
    long through = Math.min(wantedThrough, allowedThrough.getAsLong());
    plan =
        new Control.Plan(
            plan.epoch(),
            job.id(),
            job.fence(),
            batchGroupEnd,
            Math.max(plan.throughBatch(), through),
            tailBytes.getAsLong());
  }
}

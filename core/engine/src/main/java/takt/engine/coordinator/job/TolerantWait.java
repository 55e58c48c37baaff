package takt.engine.coordinator.job;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.archive.Archiver;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.meta.TolerantJobs;
import takt.engine.policy.Intervals;

/**
 * Once all nodes are upgraded, a tolerant jar starts no new batch until its user upgrades the job.
 * Its attempts still replay and publish. A job that could take no upgrade yet goes on until it can:
 * one in the load of its batch 0, and a restored job that makes its original's batches again.
 */
final class TolerantWait {
  private final LeaderTerm term;
  private final Scope scope;
  private final Supplier<JobRecord> job;
  private final @Nullable Archiver archiver;
  private boolean isLoading;

  TolerantWait(LeaderTerm term, Scope scope, Supplier<JobRecord> job, @Nullable Archiver archiver) {
    this.term = term;
    this.scope = scope;
    this.job = job;
    this.archiver = archiver;
  }

  void begin() {
    JobRecord record = job.get();
    if (TolerantJobs.needsUpgrade(record)) {
      term.context().events().add(ClusterView.Kind.JOB, record.spec().name(), TolerantJobs.NOTICE);
    }
    if (record.spec().code().isTolerant() && record.mode().iterates()) {
      watchLoad();
    }
  }

  boolean lasts() {
    return job.get().state() == JobState.RUNNING
        && job.get().spec().code().isTolerant()
        && term.roster().hasLevel(6)
        && !isLoading
        && (archiver == null || !archiver.followsItsOriginal());
  }

  /** For an attempt that fits {@link #lasts}. */
  RestartRequest request() {
    return new RestartRequest(
        lasts() ? "its jar has tolerant rules" : "it ends the batches that it has begun");
  }

  WaitCause cause() {
    return new WaitCause(
        "an upgrade, since its jar has the tolerant rules of an earlier release",
        "Rebuild the jar with its libraries, and give it to `takt upgrade --name %s`."
            .formatted(job.get().spec().name()));
  }

  private void watchLoad() {
    new MetastoreCalls(scope)
        .latest(
            MetastorePaths.head(job.get().id()),
            head -> {
              isLoading =
                  head != null && Head.FORMAT.decode(head.data()).isLoading(job.get().mode());
              if (isLoading) {
                scope.after(Intervals.SLOW_LOOK_MS, this::watchLoad);
              }
            });
  }
}

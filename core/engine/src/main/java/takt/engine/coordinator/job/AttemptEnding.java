package takt.engine.coordinator.job;

import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import takt.engine.coordinator.CoordinatorContext;
import takt.engine.coordinator.archive.SinkAhead;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Published;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.protocol.Heartbeat;

/**
 * Ends an attempt that has nothing left to run. The job finishes or stops once its sink has all
 * output, or goes on with its upgrade.
 *
 * @param change stores a change of the job's record
 */
record AttemptEnding(
    Scope scope,
    CoordinatorContext node,
    JobRecord job,
    SinkAudit audit,
    Consumer<UnaryOperator<JobRecord>> change) {
  /**
   * Ends at once the stop of a job whose source has given no origin yet. No attempt could start to
   * take a checkpoint, and none has run that would need one.
   */
  static JobRecord unlessBegun(JobRecord job) {
    if (job.state() != JobState.STOPPING || job.originMs() != JobRecord.NO_ORIGIN) {
      return job;
    }
    return job.upgrade() == null ? job.withState(JobState.STOPPED, "") : upgraded(job);
  }

  void begin(Heartbeat.Commits last) {
    if (job.upgrade() != null) {
      // Also after the last batch, since the new code may bring the sink that can take the rest.
      endAs(AttemptEnding::upgraded);
    } else {
      JobState state = last.ended() ? JobState.FINISHED : JobState.STOPPED;
      Runnable end = () -> endAs(now -> now.withState(state, ""));
      // The audit may find a log that has to be filled again.
      whenPublished(
          last.committed(), () -> audit.begin(() -> whenPublished(last.committed(), end)));
      if (!last.ended()) {
        new SinkAhead(scope, node, job, end).watch();
      }
    }
  }

  private static JobRecord upgraded(JobRecord job) {
    return job.withCode(job.latestCode(), null)
        .withState(job.stopsAfterUpgrade() ? JobState.STOPPING : JobState.RUNNING, "");
  }

  /** Applies the change, unless this attempt has been fenced meanwhile. */
  private void endAs(UnaryOperator<JobRecord> end) {
    change.accept(now -> now.fence().equals(job.fence()) ? end.apply(now) : now);
  }

  private void whenPublished(long batch, Runnable done) {
    Published.readSettled(
        new MetastoreCalls(scope),
        job,
        through -> {
          if (through >= batch) {
            done.run();
          } else {
            scope.after(Intervals.ENDING_SINK_MS, () -> whenPublished(batch, done));
          }
        });
  }
}

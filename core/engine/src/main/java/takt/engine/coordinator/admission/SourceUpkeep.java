package takt.engine.coordinator.admission;

import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.engine.archive.StoreCall;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.job.ChangeToken;
import takt.engine.job.Endpoint;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.policy.Intervals;

/**
 * Stores, once, which topic of cuts the sources of an earlier release use. A running job pauses for
 * that as for a reconnect.
 */
public record SourceUpkeep(LeaderTerm term, JobSupervisor job) {
  private static final Logger LOG = LoggerFactory.getLogger(SourceUpkeep.class);

  /** Goes on until that is stored, or this leader no longer has the job. */
  public void begin() {
    if (term.context().loader().lacksPinOfCuts(job.record().spec().source())) {
      reviewAfter(Intervals.SLOW_LOOK_MS, 0);
    }
  }

  /**
   * @param yieldedMs how long it has let the job's own upgrade go first
   */
  private void reviewAfter(long delayMs, long yieldedMs) {
    job.scope().after(delayMs, () -> review(yieldedMs));
  }

  private void review(long yieldedMs) {
    JobRecord seen = job.record();
    Endpoint source = seen.spec().source();
    boolean mayUpgrade =
        seen.state() == JobState.RUNNING && !seen.spec().code().semantics().isLatest();
    if (!term.context().loader().lacksPinOfCuts(source)) {
      return;
    }
    if (!term.roster().hasLevel(6) || isChanging(seen)) {
      reviewAfter(Intervals.SLOW_LOOK_MS, yieldedMs);
    } else if (mayUpgrade && yieldedMs < Intervals.MODERNIZE_AGAIN_MS) {
      reviewAfter(Intervals.SLOW_LOOK_MS, yieldedMs + Intervals.SLOW_LOOK_MS);
    } else {
      StoreCall.run(
          job.scope(),
          () -> term.context().loader().pinCuts(source),
          pinned -> store(source, pinned, yieldedMs),
          why -> {
            LOG.warn("The cuts of job {} are not pinned yet: {}", seen.spec().name(), why);
            reviewAfter(Intervals.MODERNIZE_AGAIN_MS, yieldedMs);
          });
    }
  }

  private static boolean isChanging(JobRecord job) {
    return job.upgrade() != null
        || job.state() == JobState.IMPORTING
        || job.state() == JobState.STOPPING;
  }

  private void store(Endpoint seen, Endpoint pinned, long yieldedMs) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    var unused =
        done.whenComplete(
            (nothing, refusal) ->
                job.scope().execute(() -> reviewAfter(Intervals.PARTITIONS_MS, yieldedMs)));
    job.change(
        ChangeToken.NONE,
        now ->
            now.spec().source().equals(seen) && !isChanging(now)
                ? now.withSpec(now.spec().with(new JobLoader.Pinned(pinned, now.spec().sink())))
                : now,
        done);
  }
}

package takt.engine.coordinator.admission;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.LogSink;
import takt.api.connector.TendedSinks;
import takt.api.connector.TendedSinks.Amendment;
import takt.engine.archive.StoreCall;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.archive.ChangeRequests;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.coordinator.job.SinkChange;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.SinkRoute;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;

/** Stores the changes that a job's {@link TendedSinks} turn out to need. */
public record SinkUpkeep(LeaderTerm term, JobSupervisor job) {
  private static final Logger LOG = LoggerFactory.getLogger(SinkUpkeep.class);
  private static final long REQUEST_WAIT_MS = 3_000;
  private static final List<JobState> AT_REST =
      List.of(JobState.STOPPED, JobState.FAILED, JobState.CANCELLED);

  /** Goes on for as long as this leader has the job. Its own upgrade gets the first turn. */
  public void begin() {
    if (job.record().spec().sink().isOutside()) {
      boolean isLatest = job.record().spec().code().semantics().isLatest();
      reviewAfter(isLatest ? pauseMs() : Intervals.MODERNIZE_AGAIN_MS);
    }
  }

  /** A job at rest has no reviews, so it gets one now. */
  public void beforeResume(Runnable resume) {
    if (AT_REST.contains(job.record().state())) {
      reviewBefore(resume);
    } else {
      resume.run();
    }
  }

  /** Has a request wait for a review and its changes. A silent sink delays it only a little. */
  void reviewBefore(Runnable next) {
    if (tended().isEmpty()) {
      next.run();
      return;
    }
    Scope waiting = job.scope().child();
    Runnable once =
        waiting.guard(
            () -> {
              waiting.close();
              next.run();
            });
    waiting.after(REQUEST_WAIT_MS, once);
    review(once);
  }

  /** Asks each sink once. Whatever fails is tried again at the next review. */
  private void review(Runnable done) {
    List<SinkRoute> sinks = tended();
    Runnable one = Countdown.of(sinks.size(), done);
    JobRecord seen = job.record();
    if (!sinks.isEmpty()) {
      FactsRequest.readReached(
          job.scope(),
          seen,
          reached -> sinks.forEach(sink -> ask(seen, sink, reached.get(sink.index()), one)));
    }
  }

  private void reviewAfter(long delayMs) {
    job.scope()
        .after(
            delayMs,
            () -> {
              if (job.record().state() == JobState.RUNNING && job.record().upgrade() == null) {
                review(() -> reviewAfter(pauseMs()));
              } else {
                reviewAfter(pauseMs());
              }
            });
  }

  private long pauseMs() {
    return Math.max(Intervals.SINK_REVIEW_MS, Intervals.SINK_REVIEW_MS_A_JOB * term.jobs().size());
  }

  private List<SinkRoute> tended() {
    return SinkRoute.of(job.record()).stream().filter(term.context().loader()::isTended).toList();
  }

  private void ask(
      JobRecord seen, SinkRoute sink, LogSink.@Nullable Opening reached, Runnable done) {
    if (reached == null) {
      done.run();
      return;
    }
    StoreCall.run(
        job.scope(),
        () -> term.context().loader().review(seen, sink, reached),
        needed -> needed.ifPresentOrElse(change -> store(sink, change, done), done),
        why -> {
          LOG.debug("The sink {} could not be reviewed: {}", sink.sink(), why);
          done.run();
        });
  }

  /** A restored job must give each row the same log, so a change of that counts as a decision. */
  private void store(SinkRoute sink, Amendment change, Runnable done) {
    CompletableFuture<Long> stored = new CompletableFuture<>();
    var unused = stored.whenComplete((from, refusal) -> job.scope().execute(done));
    Runnable begin = () -> job.amend(new SinkChange(sink.sink(), change, stored));
    if (change.movesRows()) {
      job.decide(ChangeRequests.Kind.VALUE, begin, stored);
    } else {
      begin.run();
    }
  }
}

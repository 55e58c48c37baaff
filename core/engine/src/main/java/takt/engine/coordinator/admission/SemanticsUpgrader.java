package takt.engine.coordinator.admission;

import java.util.concurrent.CompletableFuture;
import takt.base.Protocol;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.archive.ChangeRequests;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.job.ChangeToken;
import takt.engine.job.Code;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobState;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.runtime.Programs;

/**
 * Upgrades a job of an earlier release to its own code, so that it gets the latest semantics. A
 * tolerant jar is left to its user, since the strict rules may reject all of its input.
 */
public record SemanticsUpgrader(LeaderTerm term, JobSupervisor job) {
  /** Goes on until the job has them, or is deleted. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void review() {
    Code code = job.record().spec().code();
    Scope scope = term.scope();
    if (code.semantics().isLatest() || !term.jobs().contains(job)) {
      return;
    }
    if (code.isTolerant()
        || job.record().state() != JobState.RUNNING
        || !term.roster().hasLevel(Protocol.VERSION)) {
      scope.after(Intervals.SLOW_LOOK_MS, this::review);
      return;
    }
    CompletableFuture<Void> done = new CompletableFuture<>();
    done.whenComplete(
        (nothing, refusal) -> {
          if (refusal != null) {
            term.context()
                .events()
                .add(
                    ClusterView.Kind.JOB,
                    job.record().spec().name(),
                    "still computes as in the release that it was submitted to: "
                        + refusal.getMessage());
          } else if (!Programs.signedZeroStates(code.shape()).isEmpty()) {
            term.context()
                .events()
                .add(
                    ClusterView.Kind.JOB,
                    job.record().spec().name(),
                    "keeps -0.0 as a key apart from 0.0, since it may hold both in "
                        + String.join(", ", Programs.signedZeroStates(code.shape())));
          }
          scope.after(
              refusal == null ? Intervals.SLOW_LOOK_MS : Intervals.MODERNIZE_AGAIN_MS,
              this::review);
        });
    new JarBlocks(term.scope(), term.context().blocks())
        .fetch(
            code,
            jar -> job.decide(ChangeRequests.Kind.CODE, () -> upgrade(code, jar, done), done));
  }

  private void upgrade(Code code, byte[] jar, CompletableFuture<Void> done) {
    // A user's request may have come meanwhile.
    if (job.record().state() != JobState.RUNNING || !job.record().latestCode().equals(code)) {
      done.complete(null);
      return;
    }
    try {
      new JobUpgrade(term, job, ChangeToken.NONE, done).apply(code.name(), jar, code.options());
    } catch (IllegalArgumentException e) {
      done.completeExceptionally(e);
    }
  }
}

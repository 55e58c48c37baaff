package takt.engine.coordinator.admission;

import java.util.Arrays;
import java.util.function.Consumer;
import takt.base.Roster;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.job.Findings;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.WarmUpTuning;
import takt.engine.recompute.TrialMessages;
import takt.engine.recompute.TrialMessages.Variant;

/** Has the workers try a change on all stages of a job's recent batches. */
record TrialRequest(LeaderTerm term, JobSupervisor job) {
  /**
   * Tries a change that is to be made, if that is cheap. One that cannot be tried goes ahead, and
   * so does any for a job that does not move, since it may be the remedy.
   *
   * @param record the job's, listing the variant's code
   * @param failed hears what the change has made the code throw
   */
  void before(JobRecord record, Variant variant, Runnable passed, Consumer<String> failed) {
    if (record.state() != JobState.RUNNING || job.standsStill()) {
      passed.run();
      return;
    }
    ask(
        record,
        variant,
        WarmUpTuning.TRIAL_STATE_BYTES_A_WORKER * workers().length,
        WarmUpTuning.TRIAL_PATIENCE_MS,
        findings -> {
          if (!findings.untried().isEmpty()) {
            String text = "a change is not tried on all stages, since " + findings.untried();
            term.context().events().add(ClusterView.Kind.JOB, record.spec().name(), text);
          }
          if (findings.failure().isEmpty()) {
            passed.run();
          } else {
            failed.accept(findings.failure());
          }
        });
  }

  /** Tries a change, whatever that takes. */
  void only(Variant variant, Consumer<Findings> done) {
    ask(job.record(), variant, Long.MAX_VALUE, WarmUpTuning.ASKED_TRIAL_PATIENCE_MS, done);
  }

  private void ask(
      JobRecord record, Variant variant, long mostBytes, long patienceMs, Consumer<Findings> done) {
    if (record.mode().iterates() || !term.roster().hasLevel(6)) {
      done.accept(
          Findings.none(
              record.mode().iterates()
                  ? "the job iterates"
                  : "some nodes are of an earlier release"));
      return;
    }
    long question = term.scope().world().random().nextLong();
    // In the term's scope, so that the listener is removed even if the job has been deleted.
    Scope asking = term.scope().child();
    Consumer<Findings> end =
        findings -> {
          asking.close();
          term.trials().remove(question);
          job.scope().run(() -> done.accept(findings));
        };
    TrialMessages.Asked asked = new TrialMessages.Asked(question, record, variant, mostBytes);
    Runnable send =
        () -> {
          int[] up = workers();
          if (up.length > 0) {
            term.send(up[Math.floorMod(record.id(), up.length)], asked);
          }
        };
    term.trials().put(question, end);
    send.run();
    asking.every(Intervals.SLOW_LOOK_MS, send);
    asking.after(
        patienceMs,
        () ->
            end.accept(
                Findings.none("the workers have not ended it in " + patienceMs / 1000 + " s")));
  }

  private int[] workers() {
    Roster roster = term.roster();
    return Arrays.stream(roster.seats(standing -> standing == Roster.Standing.UP))
        .filter(seat -> !roster.isSpare(seat))
        .toArray();
  }
}

package takt.engine.coordinator.job;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;

/**
 * An attempt that is under way, and the orders that its workers get.
 *
 * @param starts those that this coordinator sent, by seat
 * @param afterBatch the committed batch that it went on from
 */
record StartedAttempt(
    Crew crew,
    Map<Integer, AttemptStart> starts,
    GroupPlanner planner,
    long afterBatch,
    long sinceMs) {
  /** With pairs, that of their first members. Its places are seats in either case. */
  AttemptLayout layout() {
    return crew.now().onFirsts();
  }

  int committerSeat() {
    return layout().places()[layout().committer()];
  }

  void sendPlan(LeaderTerm term) {
    crew.members().all().forEach(seat -> term.send(seat, planner.plan()));
  }

  /** Returns whether any worker had not started yet. */
  boolean resendStarts(LeaderTerm term, IntPredicate hasStarted) {
    List<Integer> missing =
        starts.keySet().stream()
            .filter(s -> crew.members().isLive(s) && crew.has(s) && !hasStarted.test(s))
            .toList();
    for (int seat : missing) {
      term.send(seat, Objects.requireNonNull(starts.get(seat)));
      term.membership().inquire(seat);
    }
    return !missing.isEmpty();
  }

  ClusterView.Job clusterView(LeaderTerm term, JobRecord job, String waitingFor, boolean inStep) {
    return new ClusterView.Job(
        job,
        waitingFor,
        term.roster().member(committerSeat()).id(),
        layout().places().length,
        planner.groupStart(),
        planner.groupSize(),
        planner.plan().throughBatch(),
        crew.seats().cardinality() - layout().places().length,
        inStep,
        crew.pairs(term.roster()),
        null);
  }
}

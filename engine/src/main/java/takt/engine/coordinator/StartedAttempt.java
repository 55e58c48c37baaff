package takt.engine.coordinator;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import takt.engine.job.JobRecord;
import takt.engine.plan.Layout;
import takt.engine.plan.Start;

/**
 * An attempt that is under way, and the orders that its workers get.
 *
 * @param starts those that this coordinator sent, by seat
 */
record StartedAttempt(
    Layout layout, Map<Integer, Start> starts, GroupPlanner planner, long sinceMs) {
  int committerSeat() {
    return layout.seats()[layout.committer()];
  }

  void sendPlan(Term term) {
    Arrays.stream(layout.seats()).forEach(seat -> term.send(seat, planner.plan()));
  }

  /** Returns whether any worker had not started yet. */
  boolean resendStarts(Term term, IntPredicate hasStarted) {
    List<Integer> missing = starts.keySet().stream().filter(s -> !hasStarted.test(s)).toList();
    for (int seat : missing) {
      term.send(seat, Objects.requireNonNull(starts.get(seat)));
      term.membership().inquire(seat);
    }
    return !missing.isEmpty();
  }

  Insight.Job insight(
      Term term, JobRecord job, String waitingFor, int twinWorkers, boolean twinInStep) {
    return new Insight.Job(
        job,
        waitingFor,
        term.roster().member(committerSeat()).id(),
        layout.seats().length,
        planner.groupStart(),
        planner.groupSize(),
        planner.plan().throughBatch(),
        twinWorkers,
        twinInStep);
  }
}

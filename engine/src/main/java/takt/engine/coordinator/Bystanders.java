package takt.engine.coordinator;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import takt.base.Roster;
import takt.engine.log.Head;
import takt.engine.meta.Meta;
import takt.engine.meta.Paths;
import takt.engine.meta.Scope;
import takt.engine.plan.Control;
import takt.engine.policy.Intervals;
import takt.store.Floors;

/**
 * Tells a running job's floors to the workers that hold its blocks and have no part in its attempt.
 * The others hear them from the committer.
 */
record Bystanders(Term term, Scope scope, long job, IntPredicate takesPart) {
  void start(List<Floors.Spent> spent) {
    scope.every(Intervals.BYSTANDERS_MS, () -> tell(spent));
  }

  private void tell(List<Floors.Spent> spent) {
    int[] seats =
        Arrays.stream(term.roster().seats(Roster.Standing::answers))
            .filter(takesPart.negate())
            .toArray();
    if (seats.length == 0) {
      return;
    }
    new Meta(scope)
        .recent(
            Paths.head(job),
            found -> {
              if (found != null) {
                Floors floors = Head.FORMAT.decode(found.data()).floors(job, spent);
                Arrays.stream(seats)
                    .forEach(seat -> term.send(seat, new Control.Trim(term.epoch(), floors)));
              }
            });
  }
}

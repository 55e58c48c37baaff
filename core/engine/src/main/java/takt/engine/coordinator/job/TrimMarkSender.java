package takt.engine.coordinator.job;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import takt.base.Roster;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.protocol.Control;
import takt.store.TrimMarks;

/**
 * Tells a running job's trim marks to the workers that hold its blocks and have no part in its
 * attempt. The others hear them from the committer.
 */
record TrimMarkSender(LeaderTerm term, Scope scope, long job, IntPredicate takesPart) {
  void start(List<TrimMarks.Spent> spent) {
    scope.every(Intervals.BYSTANDERS_MS, () -> tell(spent));
  }

  private void tell(List<TrimMarks.Spent> spent) {
    int[] seats =
        Arrays.stream(term.roster().seats(Roster.Standing::answers))
            .filter(takesPart.negate())
            .toArray();
    if (seats.length == 0) {
      return;
    }
    new MetastoreCalls(scope)
        .recent(
            MetastorePaths.head(job),
            found -> {
              if (found != null) {
                TrimMarks trimMarks = Head.FORMAT.decode(found.data()).trimMarks(job, spent);
                Arrays.stream(seats)
                    .forEach(seat -> term.send(seat, new Control.Trim(term.epoch(), trimMarks)));
              }
            });
  }
}

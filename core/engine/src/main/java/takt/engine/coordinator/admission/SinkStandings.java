package takt.engine.coordinator.admission;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import takt.api.connector.TendedSinks.Standing;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;

/** Reads how far a job has come in each of its outside sinks. */
final class SinkStandings {
  private SinkStandings() {}

  /** Answers by the sinks' names. */
  static void read(
      LeaderTerm term, Scope scope, JobRecord job, Consumer<Map<String, Standing>> answer) {
    FactsRequest.readReached(
        scope,
        job,
        reached ->
            new MetastoreCalls(scope)
                .latest(
                    MetastorePaths.head(job.id()),
                    found -> {
                      Head head = found == null ? Head.EMPTY : Head.FORMAT.decode(found.data());
                      Map<String, Standing> all = new TreeMap<>();
                      for (SinkRoute route : SinkRoute.of(job)) {
                        all.put(
                            route.sink().name(),
                            new Standing(
                                reached.get(route.index()),
                                head.shownCommitted(job.mode()) + 1,
                                job.traits().submittedAtMs()));
                      }
                      answer.accept(all);
                    }));
  }
}

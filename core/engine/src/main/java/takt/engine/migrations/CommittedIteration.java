package takt.engine.migrations;

import java.util.function.IntConsumer;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;

/** Asks the commit log about a job's iterations, since earlier releases noted them nowhere else. */
public final class CommittedIteration {
  private CommittedIteration() {}

  /** Finds how many stages the last one had, or 0 if none has to be replayed. */
  public static void findStages(LeaderTerm term, Scope scope, JobRecord job, IntConsumer found) {
    if (!job.mode().iterates()) {
      found.accept(0);
      return;
    }
    new MetastoreCalls(scope)
        .latest(
            MetastorePaths.head(job.id()),
            stored -> {
              Head head = stored == null ? Head.EMPTY : Head.FORMAT.decode(stored.data());
              if (head.shownCommitted(job.mode()) < 0) {
                found.accept(0);
                return;
              }
              LogReader.ofLineage(scope, term.context().blocks(), job.id())
                  .readLatest(
                      head.committed(),
                      read ->
                          found.accept(
                              read instanceof LogReader.Batches last
                                  ? last.manifests().get(0).replay().work().length
                                  : 0));
            });
  }
}

package takt.engine.coordinator.admission;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import takt.api.connector.LogSink;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.Export;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.meta.Countdown;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.Scope;
import takt.engine.publish.AppendProgress;

/** Asks a job's connectors for their facts, on behalf of a client that exports the job. */
public record FactsRequest(LeaderTerm term, Scope scope, JobRecord seen) {
  public void answer(CompletableFuture<Export.Connectors> done) {
    readReached(scope, seen, reached -> ask(reached, done));
  }

  /** Gives, by {@link SinkRoute#index}, how far each sink of logs that has begun is filled. */
  static void readReached(
      Scope scope, JobRecord job, Consumer<Map<Integer, LogSink.Opening>> answer) {
    List<SinkRoute> routes = SinkRoute.of(job);
    Map<Integer, LogSink.Opening> reached = new TreeMap<>();
    Runnable one = Countdown.of(routes.size(), () -> answer.accept(reached));
    for (SinkRoute route : routes) {
      new MetastoreCalls(scope)
          .latest(
              route.appendedPath(job.id()),
              found -> {
                if (found != null) {
                  reached.put(route.index(), AppendProgress.FORMAT.decode(found.data()).reached());
                }
                one.run();
              });
    }
  }

  private void ask(
      Map<Integer, LogSink.Opening> reached, CompletableFuture<Export.Connectors> done) {
    new JarBlocks(scope, term.context().blocks())
        .fetch(
            seen.spec().code(),
            jar ->
                UserCodeCall.run(
                    term,
                    () -> term.context().loader().facts(seen, jar, reached),
                    () -> null,
                    done::complete,
                    done::completeExceptionally));
  }
}

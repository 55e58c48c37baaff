package takt.engine.coordinator.admission;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import takt.api.connector.TendedSinks.Standing;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.job.ChangeToken;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;

/**
 * Stores new logins for a job's sources and sinks. It asks nothing of the workers, since the old
 * logins may no longer let them do anything.
 */
public record Reconnection(
    LeaderTerm term, JobSupervisor job, ChangeToken token, CompletableFuture<Void> done) {
  public void apply(Map<String, String> sources, Map<String, String> sinks) {
    JobRecord seen = job.record();
    SinkStandings.read(
        term, job.scope(), seen, standings -> repin(seen, sources, sinks, standings));
  }

  private void repin(
      JobRecord seen,
      Map<String, String> sources,
      Map<String, String> sinks,
      Map<String, Standing> standings) {
    new JarBlocks(job.scope(), term.context().blocks())
        .fetch(
            seen.spec().code(),
            jar ->
                UserCodeCall.run(
                    term,
                    () -> {
                      JobLoader.Pinned pinned =
                          term.context().loader().repin(seen, jar, sources, sinks, standings);
                      UserCodeCall.requireStorable(seen.spec().with(pinned));
                      return pinned;
                    },
                    () -> null,
                    pinned -> store(seen, pinned),
                    done::completeExceptionally));
  }

  private void store(JobRecord seen, JobLoader.Pinned pinned) {
    CompletableFuture<Void> stored = new CompletableFuture<>();
    var unused = stored.whenComplete((none, refusal) -> answer(refusal));
    job.change(
        token,
        now -> {
          if (!now.spec().source().equals(seen.spec().source())
              || !now.spec().sink().equals(seen.spec().sink())
              || !SinkRoute.of(now).equals(SinkRoute.of(seen))) {
            throw new IllegalArgumentException("the job has changed meanwhile; try again");
          }
          return now.withSpec(now.spec().with(pinned));
        },
        stored);
  }

  /** The sinks are reviewed first, so a limit that was raised applies to all later batches. */
  private void answer(@Nullable Throwable refusal) {
    if (refusal == null) {
      job.scope().execute(() -> new SinkUpkeep(term, job).reviewBefore(() -> done.complete(null)));
    } else {
      done.completeExceptionally(refusal);
    }
  }
}

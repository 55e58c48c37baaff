package takt.engine.coordinator.admission;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.job.Code;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.job.Parameter;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;

/** Sets a parameter of a job that does not run, which may have failed because of its value. */
public record InactiveParameterChange(
    LeaderTerm term, JobSupervisor job, String name, String json, CompletableFuture<Long> done) {
  public static final String HISTORY_FULL =
      "the history of the job's parameters is full until retention removes older batches";

  public void apply() {
    JobRecord seen = job.record();
    Code code = seen.latestCode();
    new JarBlocks(term.scope(), term.context().blocks())
        .fetch(
            code,
            jar ->
                UserCodeCall.run(
                    term,
                    () -> {
                      try (LoadedJob loaded =
                          term.context().loader().load(seen.spec().with(code), jar)) {
                        loaded.program().checkParameter(name, json);
                        return seen;
                      }
                    },
                    () -> null,
                    this::readHead,
                    done::completeExceptionally));
  }

  private void readHead(JobRecord seen) {
    new MetastoreCalls(term.scope())
        .latest(
            MetastorePaths.head(seen.id()),
            found -> {
              if (found == null) {
                done.completeExceptionally(
                    new IllegalArgumentException("the job has been deleted"));
              } else {
                store(seen, Head.FORMAT.decode(found.data()));
              }
            });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void store(JobRecord seen, Head head) {
    CompletableFuture<Void> stored = new CompletableFuture<>();
    stored.whenComplete(
        (nothing, refusal) -> {
          if (refusal == null) {
            done.complete(head.shownCommitted(seen.mode()) + 1);
          } else {
            done.completeExceptionally(refusal);
          }
        });
    job.change(
        now -> {
          if (!now.fence().equals(seen.fence())) {
            throw new IllegalArgumentException("the job has changed meanwhile; try again");
          }
          List<Parameter> history = Parameter.neededFrom(now.parameters(), head.firstKept());
          JobRecord next =
              now.withParameters(new Parameter(name, json, head.committed() + 1).addedTo(history));
          if (JobRecord.FORMAT.encode(next).length > JobSupervisor.MAX_RECORD_BYTES) {
            throw new IllegalArgumentException(HISTORY_FULL);
          }
          return next;
        },
        stored);
  }
}

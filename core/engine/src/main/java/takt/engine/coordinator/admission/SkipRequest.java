package takt.engine.coordinator.admission;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import takt.api.connector.Position;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.coordinator.job.SkipChange;
import takt.engine.job.ChangeToken;
import takt.engine.job.JobRecord;
import takt.engine.log.LogReader;
import takt.runtime.Skip;

/** One request to skip a record, a timer or a window. */
public record SkipRequest(
    LeaderTerm term, JobSupervisor job, ChangeToken token, CompletableFuture<Long> done) {
  public void apply(Skip skip) {
    JobRecord seen = job.record();
    if (skip instanceof Skip.Input input
        && seen.partitionSet().numbers().noneMatch(number -> number == input.partition())) {
      throw new IllegalArgumentException("the job reads no partition " + input.partition());
    }
    if (seen.mode().iterates()) {
      // Each iteration meets the loaded records again, so none is ever past.
      job.skip(new SkipChange(skip, List.of(), token, done));
      return;
    }
    CompletableFuture<Long> stored = new CompletableFuture<>();
    var unused =
        stored.whenComplete(
            (from, refusal) -> {
              if (refusal != null) {
                done.completeExceptionally(refusal);
              } else {
                confirm(skip, from);
              }
            });
    lastCuts(
        cuts -> {
          if (SkipChange.isBefore(skip, cuts)) {
            done.completeExceptionally(SkipChange.tooLate(skip));
          } else {
            job.skip(new SkipChange(skip, cuts, token, stored));
          }
        });
  }

  /** The record may have passed, and been committed, just before the job was fenced. */
  private void confirm(Skip skip, long from) {
    cutsOf(
        from - 1,
        cuts -> {
          if (SkipChange.isBefore(skip, cuts)) {
            done.completeExceptionally(SkipChange.tooLate(skip));
          } else {
            done.complete(from);
          }
        });
  }

  private void lastCuts(Consumer<List<Position>> answer) {
    log()
        .readLatest(
            Long.MAX_VALUE,
            result ->
                cutsOf(
                    result instanceof LogReader.NotYet end ? end.head().committed() : -1, answer));
  }

  /** Gives none for a batch that the log does not have. */
  private void cutsOf(long batch, Consumer<List<Position>> answer) {
    if (batch < 0) {
      answer.accept(List.of());
      return;
    }
    log()
        .readLatest(
            batch,
            result ->
                answer.accept(
                    result instanceof LogReader.Batches found
                        ? found.manifests().get(0).cuts()
                        : List.of()));
  }

  private LogReader log() {
    return LogReader.ofLineage(job.scope(), term.context().blocks(), job.record().id());
  }
}

package takt.engine.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import takt.engine.job.Descent;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.log.Published;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.store.Blocks;

/**
 * One look for committed rows that a sink lacks, before a job that does not run is deleted. It goes
 * by the stored {@link Published}, and never asks a sink: after a restore, that may list the same
 * batches with other rows. Batches without rows are no loss, and those that cannot be read count as
 * having some.
 */
final class UnpublishedRows {
  private final Scope scope;
  private final MetastoreCalls meta;
  private final Blocks blocks;
  private final JobRecord job;
  private final Consumer<Optional<String>> refusal;
  private final List<SinkRoute> routes;
  private final List<String> gaps = new ArrayList<>();

  /**
   * @param refusal hears why the job must stay, or nothing if it may go
   */
  UnpublishedRows(Scope parent, Blocks blocks, JobRecord job, Consumer<Optional<String>> refusal) {
    this.scope = parent.containing(this::cannotTell);
    this.blocks = blocks;
    this.job = job;
    this.refusal = refusal;
    meta = new MetastoreCalls(scope);
    routes = SinkRoute.of(job);
  }

  void find() {
    if (routes.isEmpty()) {
      refusal.accept(Optional.empty());
      return;
    }
    meta.latest(
        MetastorePaths.head(job.id()),
        found -> lookAt(0, found == null ? Head.EMPTY : Head.FORMAT.decode(found.data())));
  }

  private void cannotTell(Throwable defect) {
    scope.close();
    refusal.accept(
        Optional.of(
            ("job %s is kept, since Takt cannot tell whether its sinks have all committed rows: %s."
                    + " To delete it anyway, add --drop-unpublished")
                .formatted(job.spec().name(), defect.getMessage())));
  }

  private void lookAt(int sink, Head head) {
    // An iterative job's load shows only with its first iteration.
    if (sink == routes.size() || head.isLoading(job.mode())) {
      refusal.accept(gaps.isEmpty() ? Optional.empty() : Optional.of(sentence()));
      return;
    }
    SinkRoute route = routes.get(sink);
    meta.latest(
        route.publishedPath(job.id()),
        found -> {
          long published =
              found == null ? -1 : Published.FORMAT.decode(found.data()).throughBatch();
          long first = Math.max(published + 1, firstOwn(head));
          Scope search = scope.child();
          Consumer<Long> next =
              search.guarded(
                  withRows -> {
                    search.close();
                    if (withRows <= head.committed()) {
                      gaps.add(gap(route, head, withRows));
                    }
                    lookAt(sink + 1, head);
                  });
          search.after(Intervals.UNPUBLISHED_LOOK_MS, () -> next.accept(first));
          findRows(search, head, first, next);
        });
  }

  private long firstOwn(Head head) {
    Descent descent = job.spec().descent();
    return Math.max(head.firstKept(), descent == null ? 0 : descent.checkpointBatch() + 1);
  }

  /** Gives the first batch from this one on that has rows, or one that is not committed. */
  private void findRows(Scope search, Head head, long batch, Consumer<Long> found) {
    if (batch > head.committed()) {
      found.accept(batch);
      return;
    }
    new LogReader(search, blocks, job.id())
        .readLatest(
            batch,
            result -> {
              if (!(result instanceof LogReader.Batches some)) {
                found.accept(batch);
                return;
              }
              List<Manifest> all = some.manifests();
              all.stream()
                  .filter(UnpublishedRows::hasRows)
                  .findFirst()
                  .ifPresentOrElse(
                      first -> found.accept(first.batch()),
                      () -> findRows(search, head, all.get(all.size() - 1).lastBatch() + 1, found));
            });
  }

  private static boolean hasRows(Manifest batch) {
    return batch.digest() != 0 || batch.totals().rejects() > 0;
  }

  private String gap(SinkRoute route, Head head, long first) {
    return "%s is not known to have batches %d to %d"
        .formatted(
            route.about("its sink"),
            Math.max(0, first - head.shownZero(job.mode())),
            head.shownCommitted(job.mode()));
  }

  private String sentence() {
    return ("job %s is kept, since it has committed rows that would be lost: %s."
            + " Resume it and stop it, which publishes them, or take them with 'takt read'."
            + " To delete them too, add --drop-unpublished."
            + " That is also the way if a job from its %s has taken the sink over:"
            + " this one then cannot publish, and that one makes those batches again")
        .formatted(
            job.spec().name(),
            String.join(", and ", gaps),
            job.spec().archiving() == null ? "export" : "archive or export");
  }
}

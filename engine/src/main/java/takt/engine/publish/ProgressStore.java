package takt.engine.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.base.Metastore.Found;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.log.Head;
import takt.engine.log.Published;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;

/**
 * Keeps a sink's {@link AppendProgress} and {@link Published} in the metastore. Neither ever falls.
 */
final class ProgressStore {
  private final Scope scope;
  private final MetastoreCalls meta;
  private final JobRecord job;
  private final SinkRoute route;

  ProgressStore(Scope scope, JobRecord job, SinkRoute route) {
    this.route = route;
    this.scope = scope;
    this.job = job;
    meta = new MetastoreCalls(scope);
  }

  /** Answers null until the sink's opening is stored. */
  void read(Consumer<@Nullable AppendProgress> answer) {
    meta.latest(route.appendedPath(job.id()), found -> answer.accept(decode(found)));
  }

  /** Answers with the job's record, or with null unless the job is still meant to run. */
  void readIfActive(Consumer<@Nullable Found> answer) {
    meta.recent(
        MetastorePaths.job(job.spec().name()),
        found -> {
          JobRecord now = found == null ? null : JobRecord.FORMAT.decode(found.data());
          answer.accept(
              now != null && now.id() == job.id() && now.state().isActive() ? found : null);
        });
  }

  /**
   * Tries once, and says whether the metastore now has this much. An opening is stored only if
   * there is none.
   */
  void raise(AppendProgress next, Consumer<Boolean> stored) {
    readIfActive(
        record -> {
          if (record == null) {
            stored.accept(false);
            return;
          }
          List<Metastore.Change> changes = new ArrayList<>();
          // This keeps a deleted job from getting new entries.
          changes.add(new Metastore.Check(MetastorePaths.job(job.spec().name()), record.version()));
          meta.recent(
              route.appendedPath(job.id()),
              found -> {
                AppendProgress before = decode(found);
                if (before != null && !before.plan().equals(next.plan())) {
                  stored.accept(false);
                  return;
                }
                if (before == null || before.mark().nextBatch() < next.mark().nextBatch()) {
                  changes.add(
                      MetastoreCalls.put(
                          route.appendedPath(job.id()), found, AppendProgress.FORMAT.encode(next)));
                }
                writeWithPublished(changes, next.mark().nextBatch(), stored);
              });
        });
  }

  private void writeWithPublished(
      List<Metastore.Change> changes, long nextBatch, Consumer<Boolean> stored) {
    String path = route.publishedPath(job.id());
    meta.recent(
        MetastorePaths.head(job.id()),
        head ->
            meta.recent(
                path,
                before -> {
                  if (head == null) {
                    stored.accept(false);
                    return;
                  }
                  Published next =
                      Published.before(nextBatch, Head.FORMAT.decode(head.data()), job.mode());
                  if (before == null
                      || Published.FORMAT.decode(before.data()).throughBatch()
                          < next.throughBatch()) {
                    changes.add(MetastoreCalls.put(path, before, Published.FORMAT.encode(next)));
                  }
                  scope
                      .world()
                      .metastore()
                      .write(
                          changes,
                          scope.guarded(
                              outcome -> stored.accept(outcome == Metastore.Outcome.DONE)));
                }));
  }

  private static @Nullable AppendProgress decode(@Nullable Found found) {
    return found == null ? null : AppendProgress.FORMAT.decode(found.data());
  }
}

package takt.engine.publish;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.base.Metastore.Found;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.SinkRoute;
import takt.engine.log.Archived;
import takt.engine.log.Head;
import takt.engine.log.Published;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;

/**
 * Keeps a sink's {@link AppendProgress} and {@link Published} in the metastore, and writes both at
 * once. The latter follows the mark, except while a log is filled again: it then stands before the
 * oldest batch that is kept, so that retention waits and the job does not end.
 */
final class ProgressStore {
  private final Scope scope;
  private final MetastoreCalls meta;
  private final JobRecord job;
  private final SinkRoute route;

  /** Zero stands for any number. */
  private final int logCount;

  ProgressStore(Scope scope, JobRecord job, SinkRoute route) {
    this(scope, job, route, 0);
  }

  /**
   * Neither gives nor changes a progress that has been extended since, as it numbers logs
   * otherwise.
   */
  ProgressStore(Scope scope, JobRecord job, OpenLogs open) {
    this(scope, job, open.route, open.logCount);
  }

  private ProgressStore(Scope scope, JobRecord job, SinkRoute route, int logCount) {
    this.logCount = logCount;
    this.route = route;
    this.scope = scope;
    this.job = job;
    meta = new MetastoreCalls(scope);
  }

  /** Answers null until the sink's opening is stored. */
  void read(Consumer<@Nullable AppendProgress> answer) {
    meta.latest(route.appendedPath(job.id()), found -> answer.accept(ifAlike(decode(found))));
  }

  private @Nullable AppendProgress ifAlike(@Nullable AppendProgress stored) {
    return stored == null || logCount == 0 || stored.tips().size() == logCount ? stored : null;
  }

  /** Says whether the job's archive has the sink's opening. */
  void askIfArchived(Consumer<Boolean> answer) {
    askArchive(archived -> archived.openedSinks().get(route.index()), answer);
  }

  /** Says whether a restored job would know all that an operator has accepted of the sink. */
  void askIfRestoredJobsKnow(Consumer<Boolean> answer) {
    if (job.spec().archiving() == null) {
      answer.accept(true);
    } else {
      askArchive(archived -> archived.hasConnectorsOf(job), answer);
    }
  }

  private void askArchive(Predicate<Archived> question, Consumer<Boolean> answer) {
    meta.recent(
        MetastorePaths.archived(job.id()),
        found ->
            answer.accept(found != null && question.test(Archived.FORMAT.decode(found.data()))));
  }

  /** Answers with the job's record, or with null unless the job is still meant to run. */
  void readIfActive(Consumer<@Nullable Found> answer) {
    readRecord(now -> now.state().isActive(), answer);
  }

  /** Says whether the job is still there, and is no longer meant to run. */
  void askIfEnded(Consumer<Boolean> answer) {
    meta.latest(
        MetastorePaths.job(job.spec().name()),
        found -> answer.accept(isOurs(found, now -> !now.state().isActive())));
  }

  /** Says whether the job has ended without waiting for its sinks. */
  void askIfCutShort(Consumer<Boolean> answer) {
    Set<JobState> states = Set.of(JobState.CANCELLED, JobState.FAILED);
    meta.latest(
        MetastorePaths.job(job.spec().name()),
        found -> answer.accept(isOurs(found, now -> states.contains(now.state()))));
  }

  /** Tries once to store an opening, unless there is one. */
  void open(AppendProgress opening, Consumer<Boolean> stored) {
    readIfActive(
        record ->
            write(
                record,
                before -> before == null ? opening : before,
                now -> stored.accept(now != null)));
  }

  /** Tries once to change the progress. Answers with what is then stored, or with null. */
  void change(UnaryOperator<AppendProgress> change, Consumer<@Nullable AppendProgress> stored) {
    readRecord(
        any -> true,
        record ->
            write(
                record,
                before -> before == null || ifAlike(before) == null ? null : change.apply(before),
                stored));
  }

  private void readRecord(Predicate<JobRecord> wanted, Consumer<@Nullable Found> answer) {
    meta.recent(
        MetastorePaths.job(job.spec().name()),
        found -> answer.accept(isOurs(found, wanted) ? found : null));
  }

  private boolean isOurs(@Nullable Found found, Predicate<JobRecord> wanted) {
    JobRecord now = found == null ? null : JobRecord.FORMAT.decode(found.data());
    return now != null && now.id() == job.id() && wanted.test(now);
  }

  private void write(
      @Nullable Found record,
      Function<@Nullable AppendProgress, @Nullable AppendProgress> change,
      Consumer<@Nullable AppendProgress> stored) {
    if (record == null) {
      stored.accept(null);
      return;
    }
    String path = route.appendedPath(job.id());
    meta.recent(
        path,
        found -> {
          AppendProgress next = change.apply(decode(found));
          if (next == null) {
            stored.accept(null);
            return;
          }
          byte[] bytes = AppendProgress.FORMAT.encode(next);
          List<Metastore.Change> changes = new ArrayList<>();
          // This keeps a deleted job from getting new entries.
          changes.add(new Metastore.Check(MetastorePaths.job(job.spec().name()), record.version()));
          changes.add(MetastorePaths.stillExists(job.id()));
          changes.add(
              found != null && Arrays.equals(found.data(), bytes)
                  ? new Metastore.Check(path, found.version())
                  : MetastoreCalls.put(path, found, bytes));
          writeWithPublished(changes, next, stored);
        });
  }

  private void writeWithPublished(
      List<Metastore.Change> changes,
      AppendProgress next,
      Consumer<@Nullable AppendProgress> stored) {
    String path = route.publishedPath(job.id());
    meta.recent(
        MetastorePaths.head(job.id()),
        head ->
            meta.recent(
                path,
                found -> {
                  if (head == null) {
                    stored.accept(null);
                    return;
                  }
                  Published before = found == null ? null : Published.FORMAT.decode(found.data());
                  Published now = published(next, Head.FORMAT.decode(head.data()), before);
                  if (!now.equals(before)) {
                    changes.add(MetastoreCalls.put(path, found, Published.FORMAT.encode(now)));
                  }
                  if (changes.stream().allMatch(Metastore.Check.class::isInstance)) {
                    stored.accept(next);
                    return;
                  }
                  scope
                      .world()
                      .metastore()
                      .write(
                          changes,
                          scope.guarded(
                              outcome ->
                                  stored.accept(outcome == Metastore.Outcome.DONE ? next : null)));
                }));
  }

  private Published published(AppendProgress progress, Head head, @Nullable Published before) {
    long through = before == null ? -1 : before.throughBatch();
    return new Published(
        !progress.refilling()
            ? Math.max(
                through,
                Published.before(progress.mark().nextBatch(), head, job.mode()).throughBatch())
            : Math.min(through, head.firstKept() - 1));
  }

  private static @Nullable AppendProgress decode(@Nullable Found found) {
    return found == null ? null : AppendProgress.FORMAT.decode(found.data());
  }
}

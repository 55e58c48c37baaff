package takt.engine.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.Metastore;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Head;
import takt.engine.log.LayerChecks;
import takt.engine.log.LogReader;
import takt.engine.log.Published;
import takt.engine.log.Retention;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.SpaceTuning;
import takt.engine.protocol.ClusterClock;

/** Applies the retention of a job that does not run, and so has no committer to do it. */
final class InactiveJobExpiry {
  /** What this needs of its job. */
  interface Job {
    JobRecord record();

    /** Stores a shorter log, unless the record has changed or is changing. Says whether it did. */
    void shortenLog(
        JobRecord seen, Head head, List<Metastore.Change> changes, Consumer<Boolean> done);
  }

  private final LeaderTerm term;
  private final Scope scope;
  private final Job job;
  private final LayerChecks checks;
  private @Nullable JobRecord seen;
  private @Nullable Scope looking;
  private long dueAtMs;

  /** The job's last attempt when its retention was set. The wish ends with the next. */
  private @Nullable Fence askedAfter;

  InactiveJobExpiry(LeaderTerm term, Scope scope, Job job) {
    this.term = term;
    this.scope = scope;
    this.job = job;
    checks = new LayerChecks(scope, term.context().blocks(), () -> seen = null);
    scope.every(Intervals.UPKEEP_MS, this::review);
  }

  /** Stands in for {@link JobRecord#expiresOnRequest}, which is stored only from level 5. */
  void ask() {
    askedAfter = job.record().state().isActive() ? null : job.record().lastAttempt();
    seen = null;
  }

  /**
   * Whether to apply the retention. Unless a user asks, it is not applied to a finished job, whose
   * output is its result, nor to one that last ran as V1, whose release promised to keep a stopped
   * job's output.
   */
  private boolean applies(JobRecord record) {
    boolean isWanted = record.lastAttempt().equals(askedAfter) || record.expiresOnRequest();
    return switch (record.state()) {
      case STOPPED, FAILED, CANCELLED -> isWanted || !record.ranLastAsV1();
      case FINISHED -> isWanted;
      default -> false;
    };
  }

  @SuppressWarnings(
      "ReferenceEquality") // Every write makes a new record, so identity shows whether it has
  // changed.
  private void review() {
    JobRecord record = job.record();
    if ((record == seen && scope.millis() < dueAtMs) || !term.context().clock().isConfirmed()) {
      return;
    }
    if (looking != null) {
      looking.close();
    }
    seen = record;
    dueAtMs = Long.MAX_VALUE;
    if (applies(record)) {
      looking = scope.child();
      look(looking, record);
    }
  }

  private void look(Scope look, JobRecord record) {
    MetastoreCalls meta = new MetastoreCalls(look);
    Published.read(
        meta,
        record.spec(),
        published ->
            meta.latest(
                MetastorePaths.head(record.id()),
                found -> {
                  if (found != null) {
                    expire(look, record, found, published);
                  }
                }));
  }

  private void expire(Scope look, JobRecord record, Metastore.Found found, long published) {
    Head head = Head.FORMAT.decode(found.data());
    long retainMs = record.spec().settings().retainMs();
    ClusterClock clock = term.context().clock();
    Retention retention =
        new Retention(
            record.mode(),
            clock.expiredBefore(retainMs),
            clock.latestStampMs(),
            published,
            record.state() == JobState.FINISHED);
    LogReader.ofLineage(look, term.context().blocks(), record.id())
        .readAll(
            head,
            retention.tailStart(head),
            head.committed(),
            tail -> {
              checks.keepTo(head);
              Head less = retention.next(head, tail, checks).apply(head);
              boolean isDone = less.hasUpkeepOf(head);
              Consumer<Boolean> done =
                  stored -> {
                    if (!isDone || (applies(record) && retention.mayFreeMore(less))) {
                      dueAtMs =
                          scope.millis()
                              + (isDone ? retainMs / SpaceTuning.LOOKS_PER_RETENTION : 0);
                    }
                  };
              if (isDone) {
                done.accept(true);
              } else {
                job.shortenLog(record, less, changes(record.id(), found, head, less), done);
              }
            });
  }

  private static List<Metastore.Change> changes(
      long job, Metastore.Found found, Head before, Head after) {
    List<Metastore.Change> changes = new ArrayList<>(Retention.deletions(job, before, after));
    changes.add(
        new Metastore.Update(MetastorePaths.head(job), found.version(), Head.FORMAT.encode(after)));
    return changes;
  }
}

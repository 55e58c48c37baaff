package takt.engine.coordinator.job;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.Metastore;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.JobStates;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.RecoveryTuning;
import takt.store.TrimMarks;

/**
 * A job's record as the metastore has it, and the fences that it has named. Its owner makes one
 * write at a time.
 */
final class JobEntry {
  private final LeaderTerm term;
  private final Scope scope;
  private final Deque<TrimMarks.Spent> spent = new ArrayDeque<>();
  private JobRecord record;
  private int version;

  /** The highest count that a fence has had. */
  private long attempts;

  private long storedFromMs;

  /** What waits for the write that is under way; null if there is none. */
  private @Nullable List<Runnable> afterWrite;

  JobEntry(LeaderTerm term, Scope scope, JobRecord record, int version) {
    this.term = term;
    this.scope = scope;
    this.record = record;
    this.version = version;
    attempts = record.attempts().stream().mapToLong(Fence::attempt).max().orElseThrow();
  }

  JobRecord record() {
    return record;
  }

  int version() {
    return version;
  }

  /** The latest attempts that are over, and how far each came. */
  List<TrimMarks.Spent> spent() {
    return List.copyOf(spent);
  }

  /** How long ago the last write began. */
  long storingMs() {
    return scope.millis() - storedFromMs;
  }

  /** Runs a task once no write can land any more, even if the scope has closed. */
  void afterWrite(Runnable task) {
    if (afterWrite == null) {
      task.run();
    } else {
      afterWrite.add(task);
    }
  }

  Fence newFence() {
    return new Fence(term.epoch(), ++attempts);
  }

  void store(JobRecord next, Runnable done) {
    store(next, List.of(), done);
  }

  /** Makes other changes in the same write. */
  void store(JobRecord next, List<Metastore.Change> also, Runnable done) {
    store(
        next,
        also,
        MetastorePaths.job(next.spec().name()),
        JobRecord.FORMAT.encode(next),
        done,
        null);
  }

  /** Stores the record unless the log has passed a batch, and says whether it has stored it. */
  void storeWithin(JobRecord next, long lastBatch, Consumer<Boolean> done) {
    storeWithin(next, lastBatch, Metastore.NO_VERSION, done);
  }

  private void storeWithin(JobRecord next, long lastBatch, int refusedAt, Consumer<Boolean> done) {
    readHead(
        record,
        (head, headVersion) -> {
          if (headVersion == refusedAt) {
            term.resign();
          } else if (head.committed() > lastBatch) {
            done.accept(false);
          } else {
            store(
                next,
                List.of(new Metastore.Check(MetastorePaths.head(next.id()), headVersion)),
                MetastorePaths.job(next.spec().name()),
                JobRecord.FORMAT.encode(next),
                () -> done.accept(true),
                () -> storeWithin(next, lastBatch, headVersion, done));
          }
        });
  }

  /** Changes the log of a job that does not run, on the condition that the record is the same. */
  void storeLog(List<Metastore.Change> changes, Head head, Runnable done) {
    store(record, changes, MetastorePaths.head(record.id()), Head.FORMAT.encode(head), done, null);
  }

  /**
   * Reads the log's head after a write of the record. Attempts that {@code before} names and the
   * new record does not can no longer change it, and are noted as spent.
   */
  void readHead(JobRecord before, ObjIntConsumer<Head> withVersion) {
    new MetastoreCalls(scope)
        .latest(
            MetastorePaths.head(record.id()),
            found -> {
              // A missing head was deleted by a later leader, and this term is about to end.
              if (found != null) {
                Head head = Head.FORMAT.decode(found.data());
                before.attempts().stream()
                    .filter(fence -> !record.attempts().contains(fence))
                    .forEach(over -> spend(over, head));
                withVersion.accept(head, found.version());
              }
            });
  }

  /**
   * @param refused null if only a later leader can make the write fail
   */
  private void store(
      JobRecord next,
      List<Metastore.Change> also,
      String witness,
      byte[] shown,
      Runnable done,
      @Nullable Runnable refused) {
    storedFromMs = scope.millis();
    List<Metastore.Change> changes = new ArrayList<>(also);
    changes.add(MetastorePaths.stillExists(next.id()));
    changes.add(
        new Metastore.Update(
            MetastorePaths.job(next.spec().name()), version, JobRecord.FORMAT.encode(next)));
    List<Runnable> waiting = new ArrayList<>();
    term.write(
        changes,
        witness,
        shown,
        () -> {
          if (next.state() != record.state()) {
            announceState(next);
            term.activeJobs().changed();
          }
          record = next;
          version = Metastore.versionAfter(version);
          endWrite(waiting, done);
        },
        refused == null ? term::resign : () -> endWrite(waiting, refused));
    afterWrite = waiting;
  }

  private void endWrite(List<Runnable> waiting, Runnable then) {
    afterWrite = null;
    waiting.forEach(Runnable::run);
    scope.run(then);
  }

  private void announceState(JobRecord job) {
    String why = job.failure().isEmpty() ? "" : ": " + job.failure();
    term.context()
        .events()
        .add(ClusterView.Kind.JOB, job.spec().name(), JobStates.word(job.state()) + why);
  }

  private void spend(Fence over, Head head) {
    // Checkpoints up to the committed batch stay, since a later attempt may finish one.
    spent.add(new TrimMarks.Spent(over, head.committed(), head.committed()));
    if (spent.size() > RecoveryTuning.SPENT_KEPT) {
      spent.remove();
    }
  }
}

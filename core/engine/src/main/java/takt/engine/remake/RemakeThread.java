package takt.engine.remake;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.InputLostException;
import takt.base.Strand;
import takt.engine.code.JobCode;
import takt.engine.code.StuckCodeWatchdog;
import takt.engine.meta.Scope;
import takt.engine.remake.RemakeMessages.Trouble;
import takt.engine.shuffle.Parcels;
import takt.runtime.Parcel;
import takt.runtime.disk.StateLostException;

/** The thread on which one worker runs its lanes of a remake, and what a failure there means. */
final class RemakeThread {
  private static final Logger LOG = LoggerFactory.getLogger(RemakeThread.class);

  /** Runs on the thread. */
  interface Task<T> {
    T run(RemakeLanes lanes) throws IOException;
  }

  private final Scope scope;
  private final RemakeContext remakeContext;
  private final Strand strand;
  private final RemakeLanes lanes;
  private final LongPredicate hasRoomFor;
  private final Consumer<Trouble> onTrouble;

  /**
   * @param hasRoomFor hears after each task how many bytes the state takes
   */
  RemakeThread(
      Scope scope,
      RemakeContext remakeContext,
      String job,
      RemakeLanes lanes,
      LongPredicate hasRoomFor,
      Consumer<Trouble> onTrouble) {
    this.scope = scope;
    this.remakeContext = remakeContext;
    this.lanes = lanes;
    this.hasRoomFor = hasRoomFor;
    this.onTrouble = onTrouble;
    strand = remakeContext.world().strand("remake-" + job);
  }

  static Trouble outOfMemory(RemakeContext remakeContext) {
    String why =
        "its share of the job's state does not fit beside the work of " + remakeContext.workerId();
    return new Trouble(Trouble.Kind.MEMORY, why, 0);
  }

  /** Logs an unforeseen exception on the loop, which ends the remake and not the worker. */
  static Trouble broken(RemakeContext remakeContext, Throwable defect) {
    remakeContext.world().metDefect(defect);
    LOG.error("A replay has failed unexpectedly", defect);
    return new Trouble(Trouble.Kind.DISKS, "its replay fails: " + JobCode.describe(defect), 0);
  }

  <T> void run(List<Parcel> lent, Task<T> task, Consumer<T> done) {
    run(lent, task, done, result -> {});
  }

  /**
   * Runs a task unless the scope ends first.
   *
   * @param lent parcels that stay valid until the task has run or been skipped
   * @param done gets the result on the loop, if the scope is still open
   * @param discard gets it otherwise
   */
  <T> void run(List<Parcel> lent, Task<T> task, Consumer<T> done, Consumer<T> discard) {
    Parcels.retain(lent);
    strand.execute(
        () -> {
          try {
            if (scope.isOpen()) {
              T result = task.run(lanes);
              long stateBytes = lanes.state.sizeBytes();
              remakeContext.world().loop().execute(() -> hand(result, stateBytes, done, discard));
            }
          } catch (Exception | Error e) {
            closeLanes();
            Trouble trouble = troubleOf(e);
            scope.execute(() -> onTrouble.accept(trouble));
          } finally {
            Parcels.release(lent);
          }
        });
  }

  /**
   * @param last runs on the thread, once the lanes are closed
   */
  void close(Runnable last) {
    strand.execute(this::closeLanes);
    strand.execute(last);
    strand.close();
    new StuckCodeWatchdog(strand, () -> null).reclaim(remakeContext.world());
  }

  private <T> void hand(T result, long stateBytes, Consumer<T> done, Consumer<T> discard) {
    if (scope.isOpen() && !hasRoomFor.test(stateBytes)) {
      onTrouble.accept(outOfMemory(remakeContext));
    }
    (scope.isOpen() ? scope.guarded(done) : discard).accept(result);
  }

  /** A source that this worker cannot read may serve the others. */
  private Trouble troubleOf(Throwable thrown) {
    if (thrown instanceof OutOfMemoryError || thrown.getCause() instanceof OutOfMemoryError) {
      return outOfMemory(remakeContext);
    }
    String why =
        "its replay fails: " + (thrown.getMessage() != null ? thrown.getMessage() : thrown);
    Throwable cause = thrown instanceof UncheckedIOException ? thrown.getCause() : thrown;
    boolean mayBeLocal =
        cause instanceof StateLostException
            || (cause instanceof IOException && !(cause instanceof InputLostException));
    return new Trouble(mayBeLocal ? Trouble.Kind.OTHER_WORKERS : Trouble.Kind.INPUT, why, -1);
  }

  private void closeLanes() {
    JobCode.run(lanes::close, thrown -> LOG.warn("A replay did not close cleanly", thrown));
  }
}

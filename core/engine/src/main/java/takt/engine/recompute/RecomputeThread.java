package takt.engine.recompute;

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
import takt.engine.recompute.RecomputeMessages.Trouble;
import takt.engine.shuffle.ShuffleBuffers;
import takt.runtime.BatchHeldException;
import takt.runtime.JobFailedException;
import takt.runtime.ShuffleBuffer;
import takt.runtime.disk.StateLostException;

/**
 * The thread on which one worker runs its lanes of a recomputation, and what a failure there means.
 */
public final class RecomputeThread {
  private static final Logger LOG = LoggerFactory.getLogger(RecomputeThread.class);

  /** Runs on the thread. */
  public interface Task<T> {
    T run(RecomputeLanes lanes) throws IOException;
  }

  private final Scope scope;
  private final RecomputeContext recomputeContext;
  private final Strand strand;
  private final RecomputeLanes lanes;
  private final LongPredicate hasRoomFor;
  private final Consumer<Trouble> onTrouble;

  /**
   * @param hasRoomFor hears after each task how many bytes the state takes
   */
  RecomputeThread(
      Scope scope,
      RecomputeContext recomputeContext,
      String job,
      RecomputeLanes lanes,
      LongPredicate hasRoomFor,
      Consumer<Trouble> onTrouble) {
    this.scope = scope;
    this.recomputeContext = recomputeContext;
    this.lanes = lanes;
    this.hasRoomFor = hasRoomFor;
    this.onTrouble = onTrouble;
    strand = recomputeContext.world().strand("recompute-" + job);
  }

  static Trouble outOfMemory(RecomputeContext recomputeContext) {
    String why =
        "its share of the job's state does not fit beside the work of "
            + recomputeContext.workerId();
    return new Trouble(Trouble.Kind.MEMORY, why, 0);
  }

  /** Logs an unforeseen exception on the loop, which ends the recomputation and not the worker. */
  static Trouble broken(RecomputeContext recomputeContext, Throwable defect) {
    recomputeContext.world().metDefect(defect);
    LOG.error("A replay has failed unexpectedly", defect);
    return new Trouble(Trouble.Kind.DISKS, "its replay fails: " + JobCode.describe(defect), 0);
  }

  public <T> void run(List<ShuffleBuffer> lent, Task<T> task, Consumer<T> done) {
    run(lent, task, done, result -> {});
  }

  /**
   * Runs a task unless the scope ends first.
   *
   * @param lent shuffle buffers that stay valid until the task has run or been skipped
   * @param done gets the result on the loop, if the scope is still open
   * @param discard gets it otherwise
   */
  public <T> void run(
      List<ShuffleBuffer> lent, Task<T> task, Consumer<T> done, Consumer<T> discard) {
    ShuffleBuffers.retain(lent);
    strand.execute(
        () -> {
          try {
            if (scope.isOpen()) {
              T result = task.run(lanes);
              long stateBytes = lanes.state.sizeBytes();
              recomputeContext
                  .world()
                  .loop()
                  .execute(() -> hand(result, stateBytes, done, discard));
            }
          } catch (Exception | Error e) {
            closeLanes();
            Trouble trouble = troubleOf(e);
            scope.execute(() -> onTrouble.accept(trouble));
          } finally {
            ShuffleBuffers.release(lent);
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
    new StuckCodeWatchdog(strand, () -> null).reclaim(recomputeContext.world());
  }

  private <T> void hand(T result, long stateBytes, Consumer<T> done, Consumer<T> discard) {
    if (scope.isOpen() && !hasRoomFor.test(stateBytes)) {
      onTrouble.accept(outOfMemory(recomputeContext));
    }
    (scope.isOpen() ? scope.guarded(done) : discard).accept(result);
  }

  /** A source that this worker cannot read may serve the others. */
  private Trouble troubleOf(Throwable thrown) {
    if (thrown instanceof OutOfMemoryError || thrown.getCause() instanceof OutOfMemoryError) {
      return outOfMemory(recomputeContext);
    }
    String why =
        "its replay fails: " + (thrown.getMessage() != null ? thrown.getMessage() : thrown);
    Throwable cause = thrown instanceof UncheckedIOException ? thrown.getCause() : thrown;
    if (lanes.runsVariant()
        && (cause instanceof BatchHeldException || cause instanceof JobFailedException)) {
      return new Trouble(Trouble.Kind.INPUT, String.valueOf(cause.getMessage()), -1, true);
    }
    boolean mayBeLocal =
        cause instanceof StateLostException
            || (cause instanceof IOException && !(cause instanceof InputLostException));
    return new Trouble(mayBeLocal ? Trouble.Kind.OTHER_WORKERS : Trouble.Kind.INPUT, why, -1);
  }

  private void closeLanes() {
    JobCode.run(lanes::close, thrown -> LOG.warn("A replay did not close cleanly", thrown));
  }
}

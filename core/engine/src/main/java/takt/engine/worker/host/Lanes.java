package takt.engine.worker.host;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.EventLoop;
import takt.base.Strand;
import takt.base.World;
import takt.engine.code.JobCode;
import takt.engine.code.StuckCodeWatchdog;
import takt.engine.job.Endpoint;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.shuffle.ShuffleBuffers;
import takt.engine.worker.WorkerContext;
import takt.engine.worker.replay.StateDroppedException;
import takt.runtime.BatchHeldException;
import takt.runtime.JobFailedException;
import takt.runtime.Lane;
import takt.runtime.ShuffleBuffer;
import takt.runtime.disk.StateLostException;

/**
 * A job's lanes on this worker, each with the thread that owns it. A lane runs its tasks in the
 * order they were given.
 */
public final class Lanes {
  private static final Logger LOG = LoggerFactory.getLogger(Lanes.class);

  /** Runs on a lane's thread. */
  public interface Task<T> {
    T run(Lane lane) throws IOException;
  }

  private final World world;
  private final EventLoop loop;
  private final Strand[] strands;
  private final Lane[] lanes;
  private final StuckCodeWatchdog[] watchdogs;

  /** By lane, the scope of the task that it runs, if that has one. */
  private final AtomicReferenceArray<@Nullable Scope> taskScopes;

  private final Consumer<Exception> onFailure;

  /** Once set, no task runs, since any lane's state may be half changed. */
  private volatile @Nullable Throwable outOfMemory;

  private volatile @Nullable StateLostException lossOfState;

  Lanes(
      WorkerContext node, JobSpec spec, LoadedJob code, int count, Consumer<Exception> onFailure) {
    world = node.world();
    this.onFailure = onFailure;
    loop = world.loop();
    strands = new Strand[count];
    lanes = new Lane[count];
    watchdogs = new StuckCodeWatchdog[count];
    taskScopes = new AtomicReferenceArray<>(count);
    for (int i = 0; i < count; i++) {
      int index = i;
      strands[i] = world.strand(spec.name() + "-lane-" + i);
      watchdogs[i] =
          new StuckCodeWatchdog(
              strands[i], () -> lanes[index] == null ? null : lanes[index].activity());
      strands[i].execute(() -> attempt(() -> lanes[index] = newLane(spec, code, node), loop));
    }
  }

  private static Lane newLane(JobSpec spec, LoadedJob code, WorkerContext node) {
    Lane lane = newLane(spec, code, node.world().allocator());
    lane.keepIn(node.stateRoom());
    return lane;
  }

  static Lane newLane(JobSpec spec, LoadedJob code, ByteBufAllocator allocator) {
    Lane lane = code.program().newLane(spec.settings().keyGroups(), code.source(), allocator);
    if (spec.sink().equals(Endpoint.DISCARD)) {
      lane.discardRows();
    }
    return lane;
  }

  /** Has this revision run the batches after the last of its predecessor, on the same state. */
  void switchTo(Revisions.Revision next) {
    LoadedJob code = next.job();
    for (int i = 0; i < lanes.length; i++) {
      int index = i;
      change(
          index,
          lane ->
              lanes[index] = code.program().newLaneAfter(lane, next.afterBatch(), code.source()));
    }
  }

  /**
   * Moves a lane's state here from the same lane of a stopped shadow, which must be closed next. It
   * stays there if it still reads borrowed chunks, since only the shadow knows their blocks.
   *
   * @param done hears on the loop whether it has moved, unless the scope has ended
   */
  void inherit(
      int index,
      Lanes shadows,
      JobSpec spec,
      LoadedJob code,
      long batch,
      Scope scope,
      Consumer<Boolean> done) {
    Consumer<Lane> take =
        theirs -> {
          if (!scope.isOpen()) {
            closeAside(theirs);
            return;
          }
          change(
              index,
              empty -> {
                Lane lane = code.program().newLaneAfter(theirs, batch, code.source());
                lanes[index] = lane;
                empty.close();
                // No batch is left for the shadow's own code.
                lane.checkpointCounted(batch, -1);
                if (spec.sink().equals(Endpoint.DISCARD)) {
                  lane.discardRows();
                }
                scope.execute(() -> done.accept(true));
              });
        };
    shadows.strands[index].execute(
        () -> {
          Lane theirs = shadows.lanes[index];
          if (theirs != null && shadows.isSound() && theirs.borrowedChunks().isEmpty()) {
            shadows.lanes[index] = null;
            loop.execute(() -> take.accept(theirs));
          } else {
            scope.execute(() -> done.accept(false));
          }
        });
  }

  private boolean isSound() {
    return outOfMemory == null && lossOfState == null;
  }

  private void closeAside(Lane lane) {
    Strand strand = world.strand("lane");
    strand.execute(() -> closeQuietly(lane));
    strand.close();
  }

  private static void closeQuietly(@Nullable Lane lane) {
    JobCode.run(
        () -> Optional.ofNullable(lane).ifPresent(Lane::close),
        thrown -> LOG.warn("A lane did not close cleanly", thrown));
  }

  public int count() {
    return lanes.length;
  }

  /**
   * What a lane threw for lack of memory, if any did. It has to be asked for, because such a lane
   * may be unable to send a message.
   */
  @Nullable Throwable outOfMemory() {
    return outOfMemory;
  }

  /** Why some of a lane's state has been lost since this was last asked, if any has. */
  @Nullable StateLostException takeLossOfState() {
    StateLostException loss = lossOfState;
    lossOfState = null;
    return loss;
  }

  public Strand strand(int index) {
    return strands[index];
  }

  public StuckCodeWatchdog watchdog(int index) {
    return watchdogs[index];
  }

  /** Whether a lane works for an attempt that has ended. */
  boolean runsAbandonedTask(int index) {
    Scope scope = taskScopes.get(index);
    return scope != null && !scope.isOpen();
  }

  /** Changes a lane, whatever becomes of the attempt meanwhile. */
  public void change(int index, Consumer<Lane> change) {
    strands[index].execute(() -> attempt(() -> change.accept(lanes[index]), loop));
  }

  public void changeAll(Consumer<Lane> change) {
    for (int index = 0; index < lanes.length; index++) {
      change(index, change);
    }
  }

  /** Calls back on the loop when every lane has done all that it was given so far. */
  public void afterAll(Runnable done) {
    Runnable one = Countdown.of(lanes.length, done);
    for (Strand strand : strands) {
      strand.execute(() -> loop.execute(one));
    }
  }

  /**
   * Runs a task unless its scope ends first.
   *
   * @param lent shuffle buffers that stay valid until the task has run or been skipped
   * @param done gets the result on the loop, if the scope is still open
   * @param discard gets it otherwise
   */
  public <T> void run(
      int index,
      Scope scope,
      List<ShuffleBuffer> lent,
      Task<T> task,
      Consumer<T> done,
      Consumer<T> discard) {
    JobCode.Call work =
        () -> {
          if (scope.isOpen()) {
            T result = task.run(lanes[index]);
            loop.execute(() -> (scope.isOpen() ? scope.guarded(done) : discard).accept(result));
          }
        };
    ShuffleBuffers.retain(lent);
    strands[index].execute(
        () -> {
          taskScopes.lazySet(index, scope);
          attempt(work, scope::execute);
          taskScopes.lazySet(index, null);
          ShuffleBuffers.release(lent);
        });
  }

  private void attempt(JobCode.Call work, Executor reporter) {
    if (outOfMemory == null) {
      JobCode.run(work, thrown -> report(thrown, reporter));
    }
  }

  private void report(Throwable thrown, Executor reporter) {
    if (thrown instanceof OutOfMemoryError || thrown.getCause() instanceof OutOfMemoryError) {
      ranOut(thrown);
    } else if (thrown instanceof StateLostException lost) {
      lossOfState = lost;
      reporter.execute(() -> onFailure.accept(new StateDroppedException(lost)));
    } else if (thrown instanceof UncheckedIOException
        && thrown.getCause() instanceof BatchHeldException held) {
      reporter.execute(() -> onFailure.accept(held));
    } else if (thrown instanceof Exception exception) {
      reporter.execute(() -> onFailure.accept(exception));
    } else {
      var failure = new JobFailedException("A lane failed: " + JobCode.describe(thrown), thrown);
      reporter.execute(() -> onFailure.accept(failure));
    }
  }

  private void ranOut(Throwable thrown) {
    outOfMemory = thrown;
    world.releaseReserve();
  }

  void close(Runnable done) {
    for (int i = 0; i < lanes.length; i++) {
      int index = i;
      strands[i].execute(() -> closeQuietly(lanes[index]));
    }
    afterAll(done);
    Arrays.stream(strands).forEach(Strand::close);
    Arrays.stream(watchdogs).forEach(watchdog -> watchdog.reclaim(world));
  }
}

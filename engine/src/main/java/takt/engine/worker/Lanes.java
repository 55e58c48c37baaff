package takt.engine.worker;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import takt.base.Loop;
import takt.base.Strand;
import takt.base.World;
import takt.engine.job.Endpoint;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.shuffle.Parcels;
import takt.runtime.Lane;
import takt.runtime.Parcel;

/**
 * A job's lanes on this worker, each with the thread that owns it. A lane runs its tasks in the
 * order they were given.
 */
final class Lanes {
  /** Runs on a lane's thread. */
  interface Task<T> {
    T run(Lane lane) throws IOException;
  }

  private final Loop loop;
  private final Strand[] strands;
  private final Lane[] lanes;
  private final Consumer<Exception> onFailure;

  Lanes(World world, JobSpec spec, LoadedJob code, int count, Consumer<Exception> onFailure) {
    this.onFailure = onFailure;
    loop = world.loop();
    strands = new Strand[count];
    lanes = new Lane[count];
    for (int i = 0; i < count; i++) {
      int index = i;
      strands[i] = world.strand(spec.name() + "-lane-" + i);
      strands[i].execute(() -> lanes[index] = newLane(spec, code, world.allocator()));
    }
  }

  static Lane newLane(JobSpec spec, LoadedJob code, ByteBufAllocator allocator) {
    Lane lane = code.program().newLane(spec.settings().keyGroups(), code.source(), allocator);
    if (spec.sink().equals(Endpoint.DISCARD)) {
      lane.discardRows();
    }
    return lane;
  }

  int count() {
    return lanes.length;
  }

  /** Changes a lane, whatever becomes of the attempt meanwhile. */
  void change(int index, Consumer<Lane> change) {
    strands[index].execute(
        () -> {
          try {
            change.accept(lanes[index]);
          } catch (RuntimeException e) {
            loop.execute(() -> onFailure.accept(e));
          }
        });
  }

  void changeAll(Consumer<Lane> change) {
    for (int index = 0; index < lanes.length; index++) {
      change(index, change);
    }
  }

  /** Calls back on the loop when every lane has done all that it was given so far. */
  void afterAll(Runnable done) {
    Runnable one = Countdown.of(lanes.length, done);
    for (Strand strand : strands) {
      strand.execute(() -> loop.execute(one));
    }
  }

  /**
   * Runs a task unless its scope ends first.
   *
   * @param lent parcels that stay valid until the task has run or been skipped
   * @param done gets the result on the loop, if the scope is still open
   * @param discard gets it otherwise
   */
  <T> void run(
      int index,
      Scope scope,
      List<Parcel> lent,
      Task<T> task,
      Consumer<T> done,
      Consumer<T> discard) {
    Parcels.retain(lent);
    strands[index].execute(
        () -> {
          try {
            if (scope.isOpen()) {
              T result = task.run(lanes[index]);
              loop.execute(
                  () -> {
                    if (scope.isOpen()) {
                      scope.guarded(done).accept(result);
                    } else {
                      discard.accept(result);
                    }
                  });
            }
          } catch (IOException | RuntimeException e) {
            scope.execute(() -> onFailure.accept(e));
          } finally {
            Parcels.release(lent);
          }
        });
  }

  void close(Runnable done) {
    changeAll(Lane::close);
    afterAll(done);
    Arrays.stream(strands).forEach(Strand::close);
  }
}

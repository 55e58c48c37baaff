package takt.server.publish;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.publish.Publishing;
import takt.engine.publish.ShardReach;
import takt.engine.worker.host.LogFollowers.Place;

/** Tells the engine why this worker's shards of one sink stand still. For any thread. */
final class SinkStalls {
  private record Note(int shard, WatchedWriter.Stall stall) {}

  private final EventLoop loop;
  private final Publishing publishing;

  // Used on the loop.
  private final Map<Object, Note> notes = new LinkedHashMap<>();
  private @Nullable ShardReach reach;

  SinkStalls(EventLoop loop, Publishing publishing) {
    this.loop = loop;
    this.publishing = publishing;
  }

  /** From then on, this worker also tries the sink for others that cannot reach it. */
  void place(JobRecord job, Place place, SinkRoute route, ShardReach.Probe probe) {
    loop.execute(
        () -> {
          reach = reach != null ? reach : publishing.watch(job, route, probe);
          reach.place(place);
        });
  }

  /**
   * @param stall null if the reporter's shard moves
   */
  void note(Object reporter, int shard, WatchedWriter.@Nullable Stall stall) {
    loop.execute(
        () -> {
          notes.compute(reporter, (same, old) -> stall == null ? null : new Note(shard, stall));
          tell();
        });
  }

  /** The reporter's shard has left this worker. */
  void forget(Object reporter) {
    note(reporter, 0, null);
  }

  /**
   * A worker that alone cannot reach the sink goes on saying so. The latch opens once the sink is
   * no longer in use.
   */
  CountDownLatch end() {
    CountDownLatch ended = new CountDownLatch(1);
    loop.execute(
        () -> {
          if (reach == null) {
            ended.countDown();
          } else {
            publishing.end(reach, ended::countDown);
          }
          reach = null;
        });
    return ended;
  }

  private void tell() {
    ShardReach told = reach;
    if (told != null) {
      notes.values().stream()
          .max(Comparator.comparing(note -> note.stall().outOfReach()))
          .ifPresentOrElse(
              worst ->
                  told.waitsFor(worst.shard(), worst.stall().what(), worst.stall().outOfReach()),
              told::recovered);
    }
  }
}

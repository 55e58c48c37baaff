package takt.server.publish;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Sink;

/**
 * Has a shard written on another thread until this one is interrupted, and tells why it stands
 * still. A call that does not return may have lost its connection, or may be slow. So the shard is
 * then claimed anew, which shows whether the sink is in reach, and the next call gets twice the
 * time.
 */
final class ShardKeeper implements RepeatingTask.Work {
  private static final long LOOK_MS = 250;
  private static final long RECLAIM_MS = 10;
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(4);

  private final String name;
  private final Sink sink;
  private final int shard;
  private final Function<WatchedWriter, RepeatingTask.Work> publisherOf;
  private final SinkStalls stalls;
  private final List<RepeatingTask> threads = new ArrayList<>();
  private Duration patience = FIRST_PATIENCE;

  ShardKeeper(
      String name,
      Sink sink,
      int shard,
      Function<WatchedWriter, RepeatingTask.Work> publisherOf,
      SinkStalls stalls) {
    this.name = name;
    this.sink = sink;
    this.shard = shard;
    this.publisherOf = publisherOf;
    this.stalls = stalls;
  }

  /** Returns once no thread of this shard uses the sink. */
  @Override
  public void run() {
    try {
      for (WatchedWriter writer = start(null); ; Thread.sleep(LOOK_MS)) {
        WatchedWriter.Stall stall = writer.stall().orElse(null);
        stalls.note(this, shard, stall);
        if (writer.hangsInWriter(patience)) {
          patience = patience.multipliedBy(2);
          writer = start(stall);
        }
      }
    } catch (InterruptedException e) {
      stalls.forget(this);
    } finally {
      threads.forEach(RepeatingTask::finishDespiteInterrupts);
      Thread.currentThread().interrupt();
    }
  }

  private WatchedWriter start(WatchedWriter.@Nullable Stall earlier) {
    threads.forEach(RepeatingTask::stop);
    threads.removeIf(RepeatingTask::hasEnded);
    WatchedWriter writer = new WatchedWriter(sink, shard, earlier);
    threads.add(RepeatingTask.start(name, RECLAIM_MS, publisherOf.apply(writer)));
    return writer;
  }
}

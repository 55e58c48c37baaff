package takt.server.publish;

import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogSink;
import takt.base.EventLoop;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.publish.Publisher;
import takt.engine.publish.PublisherContext;
import takt.engine.publish.Publishing;
import takt.engine.worker.host.LogFollowers.Place;

/** Hands one {@link LogSink} to the engine's publisher, from a thread beside the loop. */
final class LogFiller {
  private static final int MOST_THREADS = 8;
  private static final long MOST_BYTES = 256 << 20;

  private final EventLoop loop;
  private final Publishing publishing;

  /** Used on the loop. */
  private @Nullable Publisher publisher;

  LogFiller(EventLoop loop, Publishing publishing) {
    this.loop = loop;
    this.publishing = publishing;
  }

  /** What each of a job's sinks, of either kind, may take to sort a batch. */
  static long memoryBytes(JobRecord job) {
    return Math.min(MOST_BYTES, Runtime.getRuntime().maxMemory() / 16) / SinkRoute.of(job).size();
  }

  /** For a sink of another kind. */
  SinkStalls newStalls() {
    return new SinkStalls(loop, publishing);
  }

  void place(JobRecord job, Place place, SinkRoute route, LogSink sink) {
    PublisherContext outlet =
        new PublisherContext(
            route,
            sink,
            SinkRows::new,
            Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors()),
            memoryBytes(job));
    loop.execute(
        () -> {
          if (publisher == null) {
            publisher = publishing.start(job, outlet, place);
          } else {
            publisher.place(place);
          }
        });
  }

  /** The latch opens once the sink is no longer in use. */
  CountDownLatch end() {
    CountDownLatch ended = new CountDownLatch(1);
    loop.execute(
        () -> {
          if (publisher == null) {
            ended.countDown();
          } else {
            publishing.end(publisher, ended::countDown);
          }
        });
    return ended;
  }
}

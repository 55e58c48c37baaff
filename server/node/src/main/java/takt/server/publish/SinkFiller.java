package takt.server.publish;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.LogSink;
import takt.api.connector.Sink;
import takt.api.migrations.Rule;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.SinkRoute;
import takt.engine.log.Head;
import takt.engine.log.Published;
import takt.engine.worker.host.LogFollowers.Place;
import takt.server.job.OpenJob;

/**
 * One worker's share of filling one sink. The engine fills a {@link LogSink}, from both members of
 * a pair. Of any other sink, shard s belongs to the worker of rank s modulo their number, and rank
 * 0 stores the progress. A shard that stays here carries on through a recovery. Used on its {@link
 * JobPublisher}'s thread.
 */
final class SinkFiller {
  private static final Logger LOG = LoggerFactory.getLogger(SinkFiller.class);
  private static final long STORE_EVERY_MS = 500;
  private static final SecureRandom WRITER_IDS = new SecureRandom();

  private final JobLog log;
  private final OpenJob code;
  private final SinkRoute route;
  private final LogFiller logs;
  private final SinkStalls stalls;

  /** The first batch that shard 0 does not know to be whole in the sink. */
  private final AtomicLong nextWhole = new AtomicLong();

  private final Map<Integer, RepeatingTask> shards = new TreeMap<>();
  private final List<RepeatingTask> stopping = new ArrayList<>();
  private @Nullable Sink sink;
  private long writerId;
  private @Nullable RepeatingTask storing;
  private List<CountDownLatch> ended = List.of();
  private volatile long stored = -1;
  private volatile boolean hasLogs;

  SinkFiller(JobLog log, OpenJob code, SinkRoute route, LogFiller logs) {
    this.log = log;
    this.code = code;
    this.route = route;
    this.logs = logs;
    stalls = logs.newStalls();
  }

  /** The last batch, as the log counts them, that is whole in the sink. For any thread. */
  long doneThrough(Head head) throws IOException {
    if (hasLogs) {
      return log.published(route); // Their first publisher may be any worker.
    }
    return Published.before(nextWhole.get(), head, log.job().mode()).throughBatch();
  }

  /** Stops what does not belong to this place, and all shards if the job has ended in between. */
  void leaveFor(JobRecord attempt, Place next) {
    boolean hasEnded = SinkOwnership.runOf(attempt) != SinkOwnership.runOf(log.job());
    stopping.removeIf(RepeatingTask::hasEnded);
    for (int shard : List.copyOf(shards.keySet())) {
      if (hasEnded || !next.first() || shard % next.workers().size() != next.rank()) {
        stop(shards.remove(shard));
      }
    }
    if (!next.first() || next.rank() != 0) {
      stop(storing);
      storing = null;
    }
  }

  /** Starts what belongs to this place. False if that is to be tried again. */
  boolean start(Place at) {
    if (sink == null && at.first() && at.rank() == 0) {
      storeFloor();
    }
    try {
      Sink open = sink != null ? sink : openSink();
      sink = open;
      stalls.forget(this);
      if (open instanceof LogSink logSink) {
        hasLogs = true;
        logs.place(log.job(), at, route, logSink);
        return true;
      }
      stalls.place(log.job(), at, route, this::probe);
      if (!at.first()) {
        return true;
      }
      for (int shard = at.rank(); shard < open.shards(); shard += at.workers().size()) {
        if (!shards.containsKey(shard)) {
          shards.put(shard, startShard(open, shard));
        }
      }
      if (at.rank() == 0 && storing == null) {
        storing =
            RepeatingTask.start(task("Storing the progress"), STORE_EVERY_MS, this::storeProgress);
      }
      return true;
    } catch (Throwable e) {
      LOG.warn("{} failed, and is tried again: {}", task("Opening the sink"), e.toString());
      stalls.place(log.job(), at, route, this::probe);
      stalls.note(
          this,
          at.rank(),
          new WatchedWriter.Stall("the sink to be opened, which fails with " + e, true));
      return false;
    }
  }

  /**
   * A sink of shards gets a writer's id that no copy of this cluster has. One of logs needs the
   * job's own, and only an open sink shows its kind.
   */
  private Sink openSink() throws IOException {
    JobSpec spec = log.job().spec();
    writerId = spec.id();
    Sink asTheJob = code.openSink(spec, route, writerId);
    if (asTheJob instanceof LogSink
        || !Rule.WRITERS_HAVE_OWN_IDS.holdsIn(spec.code().semantics())) {
      return asTheJob;
    }
    asTheJob.close();
    writerId = WRITER_IDS.nextLong(1, Long.MAX_VALUE);
    return code.openSink(spec, route, writerId);
  }

  /** One try, since the sink may take long to open. Each claim tries again. */
  private void storeFloor() {
    try {
      ShardPermit.floorOf(log, route);
    } catch (IOException e) {
      LOG.warn("{} failed: {}", task("Storing the sink's bound"), e.toString());
    }
  }

  /** Stops writing, without waiting for that. */
  void stop() {
    ended = List.of(logs.end(), stalls.end());
    shards.values().forEach(this::stop);
  }

  /** Follows {@link #stop()}, and returns once no thread uses the sink. */
  void close() throws IOException, InterruptedException {
    stop(storing);
    for (RepeatingTask chore : stopping) {
      chore.finish();
    }
    for (CountDownLatch latch : ended) {
      latch.await();
    }
    if (sink != null) {
      sink.close();
    }
  }

  private RepeatingTask startShard(Sink open, int shard) {
    String name = task("Publishing shard " + shard);
    long id = writerId;
    return RepeatingTask.start(
        name,
        0,
        new ShardKeeper(
            name,
            open,
            shard,
            watched -> new ShardPublisher(log, route, open, id, shard, watched, nextWhole),
            stalls));
  }

  /** The claim fences the shard's writer, but that is asked for only while it stands still. */
  private void probe(int shard) throws IOException {
    try (Sink own = code.openSink(log.job().spec(), route, log.job().id())) {
      if (own instanceof LogSink logSink) {
        logSink.reach();
      } else if (shard < own.shards()) {
        own.claim(shard).close();
      } else {
        throw new IOException("the sink has no shard " + shard);
      }
    }
  }

  private void storeProgress() throws IOException {
    long done = doneThrough(log.head());
    if (done > stored && log.storePublished(route, done)) {
      stored = done;
    }
  }

  private void stop(@Nullable RepeatingTask chore) {
    if (chore != null) {
      chore.stop();
      stopping.add(chore);
    }
  }

  private String task(String doing) {
    return route.about(doing + " of job '" + log.job().spec().name() + "'");
  }
}

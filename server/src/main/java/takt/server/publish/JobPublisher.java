package takt.server.publish;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.LogSink;
import takt.api.connector.Sink;
import takt.api.connector.SinkProvider;
import takt.connectors.Providers;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.worker.Followers.Place;
import takt.platform.Daemons;
import takt.server.job.OpenJob;

/**
 * One worker's share of one job's publishing. The engine fills a {@link LogSink}. Of any other
 * sink, shard s belongs to the worker of rank s modulo their number, and rank 0 also reports
 * progress. A shard that stays here carries on through a recovery.
 */
final class JobPublisher {
  private static final Logger LOG = LoggerFactory.getLogger(JobPublisher.class);
  private static final long RECLAIM_MS = 10;
  private static final long OPEN_AGAIN_MS = 1_000;
  private static final long STORE_EVERY_MS = 500;
  private static final long TELL_EVERY_MS = 500;
  private static final long RELEASE_EVERY_MS = 5_000;

  /** How long the source may take to hear where a job has stopped. */
  private static final long LAST_WORD_MS = 1_000;

  private final JobLog log;
  private final OpenJob code;
  private final JobSpec spec;
  private final LogFiller logs;

  /** The first batch that shard 0 does not know to be whole in the sink. */
  private final AtomicLong nextWhole = new AtomicLong();

  /** Owns the fields below, and keeps a connector's code off the loop. */
  private final ExecutorService control;

  private final Map<Integer, Chore> shards = new TreeMap<>();
  private final List<Chore> reports = new ArrayList<>();
  private final List<Chore> stopping = new ArrayList<>();
  private @Nullable Sink sink;
  private @Nullable Reporter reporter;
  private boolean storing;
  private volatile @Nullable Place place;

  JobPublisher(JobLog log, OpenJob code, LogFiller logs) {
    this.logs = logs;
    this.log = log;
    this.code = code;
    spec = log.job().spec();
    control = Executors.newSingleThreadExecutor(Daemons.named("publish-" + spec.name()));
  }

  void place(JobRecord attempt, Place next) {
    place = next;
    control.execute(() -> moveTo(attempt, next));
  }

  /** Calls back once no thread uses the job's code. */
  void end(Runnable done) {
    place = null;
    control.execute(
        () -> {
          try {
            finish();
          } catch (IOException | InterruptedException | RuntimeException e) {
            LOG.warn("Closing the sink of job '{}' failed: {}", spec.name(), e.toString());
          } finally {
            done.run();
          }
        });
    control.shutdown();
  }

  private void moveTo(JobRecord attempt, Place next) {
    stopping.removeIf(Chore::hasEnded);
    for (int shard : List.copyOf(shards.keySet())) {
      if (shard % next.workers().size() != next.rank()) {
        stop(shards.remove(shard));
      }
    }
    // Only now, so that a shard which has left cannot pass for current and be claimed here.
    log.enter(attempt);
    if (next.rank() != 0) {
      stopReports();
    } else if (reporter == null) {
      startReports();
    }
    while (spec.sink().isOutside() && next.equals(place) && !startShards(next)) {
      try {
        Thread.sleep(OPEN_AGAIN_MS);
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  private boolean startShards(Place at) {
    try {
      Sink open = sink != null ? sink : openSink();
      sink = open;
      if (open instanceof LogSink logSink) {
        logs.place(log.job(), at, logSink, batch -> nextWhole.accumulateAndGet(batch, Math::max));
        return true;
      }
      for (int shard = at.rank(); shard < open.shards(); shard += at.workers().size()) {
        if (!shards.containsKey(shard)) {
          ShardPublisher publisher = new ShardPublisher(log, open, shard, nextWhole);
          shards.put(shard, Chore.start(task("Publishing shard " + shard), RECLAIM_MS, publisher));
        }
      }
      if (reporter != null && !storing) {
        storing = true;
        reports.add(
            Chore.start(task("Storing the progress"), STORE_EVERY_MS, reporter::storePublished));
      }
      return true;
    } catch (IOException | RuntimeException | LinkageError e) {
      LOG.warn("{} failed, and is tried again: {}", task("Opening the sink"), e.toString());
      return false;
    }
  }

  private Sink openSink() throws IOException {
    return Providers.sink(code.providers(SinkProvider.class), spec.sink().scheme())
        .open(spec.sink().pinned(), code.sinkContext(spec));
  }

  private void startReports() {
    Reporter next = new Reporter(log, code.source(), nextWhole);
    reporter = next;
    reports.add(Chore.start(task("Reporting the progress"), TELL_EVERY_MS, next::tellCommitted));
    reports.add(Chore.start(task("Releasing the input"), RELEASE_EVERY_MS, next::tellReleased));
  }

  private void stopReports() {
    reports.forEach(this::stop);
    reports.clear();
    reporter = null;
    storing = false;
  }

  private void stop(@Nullable Chore chore) {
    if (chore != null) {
      chore.stop();
      stopping.add(chore);
    }
  }

  private void finish() throws IOException, InterruptedException {
    CountDownLatch logsEnded = logs.end();
    shards.values().forEach(this::stop);
    if (reporter != null) {
      reporter.awaitTold(LAST_WORD_MS);
    }
    stopReports();
    for (Chore chore : stopping) {
      chore.finish();
    }
    logsEnded.await();
    if (sink != null) {
      sink.close();
    }
  }

  private String task(String doing) {
    return doing + " of job '" + spec.name() + "'";
  }
}

package takt.server.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.worker.host.LogFollowers.Place;
import takt.platform.Daemons;
import takt.server.job.OpenJob;

/** One worker's share of one job's publishing. Rank 0 also reports progress to the sources. */
final class JobPublisher {
  private static final Logger LOG = LoggerFactory.getLogger(JobPublisher.class);
  private static final long OPEN_AGAIN_MS = 1_000;
  private static final long TELL_EVERY_MS = 500;
  private static final long RELEASE_EVERY_MS = 5_000;

  /** How long the source may take to hear where a job has stopped. */
  private static final long LAST_WORD_MS = 1_000;

  private final JobLog log;
  private final OpenJob code;
  private final String name;
  private final List<SinkFiller> sinks;

  /** Owns the fields below, and keeps a connector's code off the loop. */
  private final ExecutorService control;

  private final List<RepeatingTask> reports = new ArrayList<>();
  private final List<RepeatingTask> stopping = new ArrayList<>();
  private @Nullable Reporter reporter;
  private volatile @Nullable Place place;

  JobPublisher(JobLog log, OpenJob code, Supplier<LogFiller> logs) {
    this.log = log;
    this.code = code;
    name = log.job().spec().name();
    sinks =
        SinkRoute.of(log.job()).stream()
            .map(route -> new SinkFiller(log, code, route, logs.get()))
            .toList();
    control = Executors.newSingleThreadExecutor(Daemons.named("publish-" + name));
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
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } finally {
            done.run();
          }
        });
    control.shutdown();
  }

  private void moveTo(JobRecord attempt, Place next) {
    stopping.removeIf(RepeatingTask::hasEnded);
    sinks.forEach(sink -> sink.leaveFor(attempt, next));
    // Only now, so that a shard which has left cannot pass for current and be claimed here.
    log.enter(attempt, next);
    if (!next.first() || next.rank() != 0) {
      stopReports();
    } else if (reporter == null) {
      startReports();
    }
    List<SinkFiller> unstarted = new ArrayList<>(sinks);
    while (next.equals(place)) {
      unstarted.removeIf(sink -> sink.start(next));
      if (unstarted.isEmpty()) {
        return;
      }
      try {
        Thread.sleep(OPEN_AGAIN_MS);
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  private void startReports() {
    Reporter next = new Reporter(log, code.source(), sinks);
    reporter = next;
    reports.add(
        RepeatingTask.start(task("Reporting the progress"), TELL_EVERY_MS, next::tellCommitted));
    reports.add(
        RepeatingTask.start(task("Releasing the input"), RELEASE_EVERY_MS, next::tellReleased));
  }

  private void stopReports() {
    reports.forEach(RepeatingTask::stop);
    stopping.addAll(reports);
    reports.clear();
    reporter = null;
  }

  private void finish() throws InterruptedException {
    sinks.forEach(SinkFiller::stop);
    if (reporter != null) {
      reporter.awaitTold(LAST_WORD_MS);
    }
    stopReports();
    for (RepeatingTask chore : stopping) {
      chore.finish();
    }
    for (SinkFiller sink : sinks) {
      try {
        sink.close();
      } catch (InterruptedException e) {
        throw e;
      } catch (Throwable e) {
        LOG.warn("Closing a sink of job '{}' failed: {}", name, e.toString());
      }
    }
  }

  private String task(String doing) {
    return doing + " of job '" + name + "'";
  }
}

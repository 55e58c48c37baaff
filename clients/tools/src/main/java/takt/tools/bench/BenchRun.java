package takt.tools.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import takt.client.Batch;
import takt.client.JobReader;
import takt.client.Reading;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.connectors.synthetic.Profile;
import takt.engine.job.Settings;
import takt.platform.Daemons;
import takt.tools.bench.Recording.Event;
import takt.tools.bench.Recording.Seen;

/** One job on a rig, with a thread that follows its output and notes what it sees. */
public final class BenchRun implements WatchedNode, AutoCloseable {
  /** A job that shows nothing for this long, while it has input, has failed. */
  private static final long STALL_MS = 120_000;

  private static final long LOAD_RECORDS_PER_MS = 50;
  private static final long POLL_MS = 2;

  private final BenchCluster benchCluster;
  private final TaktClient client;
  private final String name;
  private final BenchWorkload workload;
  private final Shard shard;
  private final ClusterTime time;
  private final String setup;
  private final long submittedAtMicros;
  private final long stallMicros;
  private final JobReader reader;
  private final Thread follower;
  private final Meter meter = new Meter();
  private final List<Event> events = new CopyOnWriteArrayList<>();
  private final List<String> problems = new CopyOnWriteArrayList<>();

  /** Two, so that a leader that does not answer holds up only the questions to it. */
  private final ScheduledExecutorService timers =
      Executors.newScheduledThreadPool(2, Daemons.named("bench"));

  private final List<ScheduledFuture<?>> samplers = new ArrayList<>();

  // Guarded by this.
  private final List<Seen> batches = new ArrayList<>();
  private @Nullable Timeline timeline;
  private long originMs;
  private long onTimeSinceMicros;
  private int told;
  private long toldAtMicros;

  private volatile long lastSeenMicros;
  private volatile boolean stopped;

  /**
   * Submits the job.
   *
   * @param rows whether a batch counts as seen only with its rows, which are then checked against
   *     its digest
   */
  public BenchRun(
      BenchCluster benchCluster,
      String name,
      BenchWorkload workload,
      String sink,
      Settings settings,
      boolean rows) {
    this(benchCluster, name, workload, sink, settings, rows, Shard.ALL);
  }

  /** The same for one of several readers. That of shard 0 submits, and the others wait for it. */
  public BenchRun(
      BenchCluster benchCluster,
      String name,
      BenchWorkload workload,
      String sink,
      Settings settings,
      boolean rows,
      Shard shard) {
    this.shard = shard;
    this.benchCluster = benchCluster;
    this.name = name;
    this.workload = workload;
    client = benchCluster.client();
    time = new ClusterTime(client);
    setup =
        "%s, its clock within %d ms; sink %s, batch %d ms; %s"
            .formatted(
                benchCluster.describe(),
                time.doubtMicros() / 1000 + 1,
                sink,
                workload.intervalMs(),
                readers(rows, shard));
    stallMicros = 1000 * (STALL_MS + longestSilenceMs(workload));
    submittedAtMicros = time.micros();
    if (shard.index() == 0) {
      benchCluster.submit(workload.submission(name, sink, settings));
    } else {
      BenchCluster.await(
          "shard 0 to submit job '" + name + "'",
          () -> client.catalog().latestJob(name).isPresent());
    }
    lastSeenMicros = time.micros();
    toldAtMicros = lastSeenMicros;
    Reading reading = Reading.from(0).following(true).noticing(benchCluster::tell);
    reader =
        client.read(
            name, rows ? reading.shard(shard.index(), shard.count()) : reading.withoutRows());
    follower = Daemons.start("bench", () -> follow(rows));
  }

  private static String readers(boolean rows, Shard shard) {
    if (shard.count() > 1) {
      return shard.count() + " readers share the rows, and decode every one";
    }
    return rows ? "the reader decodes every row" : "the reader reads no rows";
  }

  private static long longestSilenceMs(BenchWorkload workload) {
    Profile profile = Profile.parse(workload.profile());
    if (workload.iterates()) {
      return profile.records() / LOAD_RECORDS_PER_MS;
    }
    long quietMs =
        profile.phases().stream().mapToLong(p -> p.durationMs() / Math.max(1, p.records())).sum();
    return workload.paced() ? quietMs + workload.intervalMs() : 0;
  }

  private void follow(boolean rows) {
    try (RowDigest digest = rows ? new RowDigest(reader) : null) {
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        long ofRows = digest == null ? batch.digest() : digest.ofCurrentBatch();
        if (shard.equals(Shard.ALL) && ofRows != batch.digest()) {
          problem("the rows of batch " + batch.number() + " do not add up to its digest");
        }
        long nowMicros = time.micros();
        note(batch, ofRows, nowMicros, nowMicros - reader.sinceCommitSeen().toNanos() / 1000);
      }
    } catch (RuntimeException e) {
      if (!stopped) {
        problem(e instanceof TaktException ? String.valueOf(e.getMessage()) : e.toString());
      }
    }
  }

  private synchronized void note(Batch batch, long digest, long nowMicros, long commitSeenMicros) {
    Seen seen = Seen.of(batch, digest, nowMicros, commitSeenMicros);
    if (batches.isEmpty() && workload.paced()) {
      originMs = batch.closedAtMs() - (batch.number() + 1) * workload.intervalMs();
      timeline = new Timeline(workload, originMs);
    }
    batches.add(seen);
    lastSeenMicros = nowMicros;
    if (timeline != null && timeline.isLate(seen)) {
      onTimeSinceMicros = Long.MAX_VALUE;
    } else {
      onTimeSinceMicros = Math.min(onTimeSinceMicros, nowMicros);
    }
  }

  /** Tells of progress at this interval, and measures the cluster's usage after the warm-up. */
  public void watch(long progressMs) {
    every(progressMs, this::tellProgress);
    every(
        500,
        () -> {
          if (isWarm()) {
            meter.sampleProcesses(benchCluster.pidsByRole());
          }
        });
    every(
        2000,
        () -> {
          try {
            if (isWarm()) {
              meter.sampleOverview(client.overview());
            }
          } catch (TaktException leaderless) {
            benchCluster.tell("no sample of the cluster's state: " + leaderless.getMessage());
          }
        });
  }

  private void every(long ms, Runnable task) {
    samplers.add(timers.scheduleWithFixedDelay(task, ms, ms, TimeUnit.MILLISECONDS));
  }

  private synchronized void tellProgress() {
    List<Seen> fresh = batches.subList(told, batches.size());
    long nowMicros = time.micros();
    double rate = fresh.stream().mapToLong(Seen::records).sum() * 1e6 / (nowMicros - toldAtMicros);
    Timeline paced = timeline;
    String latency =
        paced == null || fresh.isEmpty()
            ? ""
            : String.format(
                Locale.ROOT,
                "  worst latency %,6d ms",
                fresh.stream().mapToLong(paced::worstMicros).max().orElse(0) / 1000);
    benchCluster.tell(
        String.format(
            Locale.ROOT,
            "%4d s  %s %6d  %,11.0f events/s%s%s",
            (nowMicros - submittedAtMicros) / 1_000_000,
            workload.iterates() ? "iteration" : "batch",
            lastBatch(),
            rate,
            latency,
            isWarm() ? "" : "  (warming up)"));
    told = batches.size();
    toldAtMicros = nowMicros;
  }

  public String name() {
    return name;
  }

  /** The last batch seen, or -1. */
  @Override
  public synchronized long lastBatch() {
    return batches.isEmpty() ? -1 : batches.get(batches.size() - 1).batch();
  }

  public boolean isWarm() {
    return lastBatch() + 1 >= workload.warmUpBatches();
  }

  public boolean hasEnded() {
    return !follower.isAlive();
  }

  @Override
  public boolean await(BooleanSupplier condition) {
    while (!hasEnded()) {
      if (condition.getAsBoolean()) {
        return true;
      }
      if (time.micros() - lastSeenMicros > stallMicros) {
        throw new TaktException(
            "job '%s' has shown nothing for %d s after batch %d"
                .formatted(name, stallMicros / 1_000_000, lastBatch()));
      }
      BenchCluster.sleep(POLL_MS);
    }
    return false;
  }

  public void awaitEnd() {
    await(() -> false);
  }

  /** Waits until batches seen from now on have been on time for a while, or at most for a limit. */
  public boolean awaitCalm(long calmMs, long limitMs) {
    long start = time.micros();
    return await(
        () -> calmMicros(start) >= calmMs * 1000 || time.micros() - start >= limitMs * 1000);
  }

  private synchronized long calmMicros(long notBefore) {
    return lastSeenMicros - Math.max(notBefore, onTimeSinceMicros);
  }

  /** Notes that something is about to be done to the cluster. */
  public void event(String kind, String detail) {
    events.add(new Event(time.micros(), kind, detail));
    benchCluster.tell("        " + kind + ": " + detail);
  }

  @Override
  public void problem(String text) {
    problems.add(text);
  }

  /** Stops following, and says what was seen. */
  public Recording finish(boolean whole) {
    close();
    synchronized (this) {
      return new Recording(
          Recording.VERSION,
          workload,
          setup,
          submittedAtMicros,
          originMs,
          whole,
          shard,
          List.copyOf(batches),
          List.copyOf(events),
          meter.usage(),
          List.copyOf(problems));
    }
  }

  @Override
  public void close() {
    stopped = true;
    samplers.forEach(sampler -> sampler.cancel(false));
    timers.shutdown();
    reader.close();
  }
}

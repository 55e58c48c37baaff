package takt.server.rehearsal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.client.JobReader;
import takt.client.Reading;
import takt.client.TaktClient;
import takt.engine.coordinator.Admin;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.platform.Access;
import takt.platform.Compilers;
import takt.platform.Daemons;

/**
 * Runs short jobs on a {@link Miniature}, with shuffles, commits, checkpoints, a reader and lost
 * workers, and throws all of it away. The JVM then has the engine loaded and compiled. Any failure
 * only ends it early.
 */
public final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final InheritableThreadLocal<Boolean> PLAYING = new InheritableThreadLocal<>();

  /** Enough for a grid, or for twins. The rounds take these in turn. */
  private static final int WORKERS = 6;

  private static final int KEY_GROUPS = 64;
  private static final int RECORDS_A_BATCH = 150;
  private static final long FIRST_INTERVAL_MS = 100;
  private static final long LEAST_INTERVAL_MS = 10;
  private static final long LEAST_BATCHES_A_ROUND = 8;
  private static final int ROUNDS_WITH_A_LOSS = 4;
  private static final long ROUND_MS = 2000;
  private static final long LONGEST_REST_MS = 3000;
  private static final long LOOK_MS = 20;

  private final LongPredicate isOverAfterMs;
  private final long begunNanos = System.nanoTime();
  private final AtomicLong batches = new AtomicLong();
  private final Miniature cluster;

  private Rehearsal(Access access, Path dir, LongPredicate isOverAfterMs) {
    this.isOverAfterMs = isOverAfterMs;
    cluster = new Miniature(access, dir, new PracticeJob());
  }

  /** Whether the calling thread belongs to a rehearsal, whose events are nothing to a user. */
  public static boolean isPlaying() {
    return Boolean.TRUE.equals(PLAYING.get());
  }

  /**
   * Blocks until the rounds are played, and returns how many batches its reader got.
   *
   * @param dir a folder of its own, which it removes
   * @param isOverAfterMs is often told how long it has run, and may end it
   */
  public static long run(Access access, Path dir, int rounds, LongPredicate isOverAfterMs) {
    try {
      delete(dir);
      Rehearsal rehearsal = new Rehearsal(access, dir, isOverAfterMs);
      try {
        rehearsal.play(rounds);
      } finally {
        delete(dir);
      }
      LOG.info("Rehearsed {} batches in {} ms", rehearsal.batches, rehearsal.elapsedMs());
      return rehearsal.batches.get();
    } catch (IOException | RuntimeException e) {
      LOG.warn("The rehearsal failed, so a first job may start slowly: {}", e.toString());
      return 0;
    }
  }

  private void play(int rounds) {
    PLAYING.set(true);
    try (cluster) {
      Admin admin = cluster.start();
      for (int i = 0; i < WORKERS; i++) {
        requireTime();
        cluster.addWorker();
      }
      try (TaktClient client = cluster.connect()) {
        long intervalMs = FIRST_INTERVAL_MS;
        for (int round = 0; round < rounds; round++) {
          await(cluster::allAreUp);
          playRound(admin, client, round, intervalMs);
          intervalMs = Math.max(LEAST_INTERVAL_MS, intervalMs / 2);
          long restEndMs = elapsedMs() + LONGEST_REST_MS;
          await(() -> elapsedMs() > restEndMs || !Compilers.areBusy());
        }
      }
    } catch (CancellationException e) {
      // The node has better things to do.
    } finally {
      PLAYING.remove();
    }
  }

  private void playRound(Admin admin, TaktClient client, int round, long intervalMs) {
    String name = "round-" + round;
    await(admin.submit(submission(name, round, intervalMs)));
    long first = batches.get();
    try (JobReader reader = client.read(name, Reading.from(0).following(true))) {
      Daemons.start("reader", () -> follow(reader));
      await(() -> batches.get() > first);
      playHalf();
      if (round < ROUNDS_WITH_A_LOSS) {
        cluster.restartWorker(round);
      }
      playHalf();
    }
    await(admin.cancel(name));
    await(admin.delete(name));
  }

  private void playHalf() {
    long endMs = elapsedMs() + ROUND_MS / 2;
    long enough = batches.get() + LEAST_BATCHES_A_ROUND / 2;
    await(() -> elapsedMs() >= endMs && batches.get() >= enough);
  }

  private void follow(JobReader reader) {
    try {
      while (reader.next() != null) {
        batches.incrementAndGet();
      }
    } catch (RuntimeException e) {
      // The round is over.
    }
  }

  private static Submission submission(String name, int round, long intervalMs) {
    String profile =
        """
        {"seed": %s, "partitions": %s, "cards": 100000, "merchants": 10000,
         "phases": [{"seconds": 600, "rate": %s}]}"""
            .formatted(round, 2 * WORKERS, RECORDS_A_BATCH * 1000 / intervalMs);
    Settings settings =
        new Settings(
                intervalMs,
                Settings.AUTOMATIC,
                KEY_GROUPS,
                ROUND_MS / 4,
                Settings.DAY_MS,
                Settings.Shuffling.GRID,
                true)
            .withTwin(round % 2 == 0 ? Settings.Twin.OFF : Settings.Twin.ON);
    return new Submission(name, "practice", new byte[0], Map.of(), profile, "store", settings);
  }

  private void await(CompletableFuture<Void> request) {
    await(request::isDone);
    request.join();
  }

  private void await(BooleanSupplier condition) {
    for (requireTime(); !condition.getAsBoolean(); requireTime()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_MS));
    }
  }

  private void requireTime() {
    cluster
        .failure()
        .ifPresent(
            cause -> {
              throw new IllegalStateException("one of its nodes stopped: " + cause, cause);
            });
    if (isOverAfterMs.test(elapsedMs())) {
      throw new CancellationException();
    }
  }

  private long elapsedMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - begunNanos);
  }

  private static void delete(Path dir) throws IOException {
    if (Files.exists(dir)) {
      try (Stream<Path> tree = Files.walk(dir)) {
        for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}

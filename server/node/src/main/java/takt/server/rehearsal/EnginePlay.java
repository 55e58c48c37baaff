package takt.server.rehearsal;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import takt.client.Batch;
import takt.client.JobReader;
import takt.client.Reading;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.platform.Compilers;
import takt.platform.Daemons;
import takt.server.job.LentProgram;

/**
 * Short jobs on the synthetic log, with shuffles, a split key, checkpoints, a reader and lost
 * workers. They run only as quickly as this machine can be on time, since a job that is behind
 * takes other paths.
 */
final class EnginePlay implements Play {
  /** Enough for two pairs, or for a grid of two hops. Each more slows a slow machine's start. */
  private static final int WORKERS = 4;

  private static final long FIRST_INTERVAL_MS = 160;
  private static final long LEAST_INTERVAL_MS = 10;
  private static final long CHECKPOINT_BATCHES = 5;
  private static final long LEAST_STRETCH_MS = 2000;
  private static final long LONGEST_REST_MS = 3000;
  private static final long LONGEST_REJOIN_MS = 5000;

  /** A job with this delay is on time at any interval, since a commit waits for disks. */
  private static final long SHORT_DELAY_MS = 40;

  /** In so many first seconds of a round, a key is split in every other one. */
  private static final int CHANGING_SECONDS = 20;

  private enum Round {
    /** A worker is lost, and joins its partner again. */
    JOIN(Settings.Twin.ON, 800, 16),
    /** The code of each record. */
    HEAVY(Settings.Twin.ON, 8000, 16),
    /** Frames are passed on, and a lost worker is rebuilt. */
    RECOVERY(Settings.Twin.OFF, 400, 12),
    /** The code of each message and batch, until the optimizing compiler takes it up. */
    CALM(Settings.Twin.ON, 800, 64);

    final Settings.Twin twin;
    final int recordsABatch;
    final int batchesAStretch;

    Round(Settings.Twin twin, int recordsABatch, int batchesAStretch) {
      this.twin = twin;
      this.recordsABatch = recordsABatch;
      this.batchesAStretch = batchesAStretch;
    }
  }

  /** A job may end the rehearsal at any time, so what it would miss most comes first. */
  private static final List<Round> OPENING = List.of(Round.JOIN, Round.HEAVY, Round.RECOVERY);

  private static final List<Round> CYCLE =
      List.of(Round.CALM, Round.CALM, Round.HEAVY, Round.CALM, Round.CALM, Round.JOIN);

  private final LentProgram program = new LentProgram(PracticeJob.compile());
  private final List<Round> rounds;
  private final Function<JobReader, RowUse> uses;

  private EnginePlay(List<Round> rounds, Function<JobReader, RowUse> uses) {
    this.rounds = rounds;
    this.uses = uses;
  }

  static EnginePlay ofNode(int rounds) {
    Stream<Round> cycles = Collections.nCopies(rounds, CYCLE).stream().flatMap(List::stream);
    return new EnginePlay(
        Stream.concat(OPENING.stream(), cycles).limit(rounds).toList(), reader -> RowUse.NONE);
  }

  static EnginePlay ofReader(Function<JobReader, RowUse> uses) {
    return new EnginePlay(List.of(Round.HEAVY, Round.HEAVY, Round.CALM), uses);
  }

  @Override
  public LentProgram program() {
    return program;
  }

  @Override
  public int workers() {
    return WORKERS;
  }

  @Override
  public void perform(Rehearsal rehearsal) {
    long lightMs = FIRST_INTERVAL_MS;
    for (int number = 0; number < rounds.size(); number++) {
      Round round = rounds.get(number);
      if (round == Round.HEAVY) {
        playRound(rehearsal, round, number, FIRST_INTERVAL_MS);
      } else if (playRound(rehearsal, round, number, lightMs)) {
        lightMs = Math.max(LEAST_INTERVAL_MS, lightMs / 2);
      } else {
        lightMs = Math.min(FIRST_INTERVAL_MS, lightMs * 3 / 2);
      }
      long restEndMs = rehearsal.elapsedMs() + LONGEST_REST_MS;
      rehearsal.await(() -> rehearsal.elapsedMs() > restEndMs || !Compilers.areBusy());
    }
  }

  /** Returns whether this machine had time to spare. */
  private boolean playRound(Rehearsal rehearsal, Round round, int number, long intervalMs) {
    String name = "round-" + number;
    rehearsal.submit(submission(name, round, number, intervalMs));
    AtomicLong batches = rehearsal.batches;
    long first = batches.get();
    AtomicLong delayMs = new AtomicLong();
    boolean hadTime;
    try (JobReader reader = rehearsal.client().read(name, Reading.from(0).following(true))) {
      Daemons.start("reader", () -> follow(reader, batches, delayMs));
      rehearsal.await(() -> batches.get() > first);
      playStretch(rehearsal, round);
      hadTime = delayMs.get() < Math.max(SHORT_DELAY_MS, intervalMs);
      if (round == Round.JOIN || round == Round.RECOVERY) {
        rehearsal.restartWorker((number + 1) % WORKERS);
        playStretch(rehearsal, round);
        long endMs = rehearsal.elapsedMs() + (round == Round.JOIN ? LONGEST_REJOIN_MS : 0);
        rehearsal.await(() -> rehearsal.elapsedMs() >= endMs || rehearsal.isProtected());
      }
    }
    rehearsal.remove(name);
    return hadTime;
  }

  private static void playStretch(Rehearsal rehearsal, Round round) {
    long endMs = rehearsal.elapsedMs() + LEAST_STRETCH_MS;
    long enough = rehearsal.batches.get() + round.batchesAStretch;
    rehearsal.await(() -> rehearsal.elapsedMs() >= endMs && rehearsal.batches.get() >= enough);
  }

  private void follow(JobReader reader, AtomicLong batches, AtomicLong delayMs) {
    try (RowUse use = uses.apply(reader)) {
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        use.takeBatch();
        delayMs.set(batch.delayMs());
        batches.incrementAndGet();
      }
    } catch (RuntimeException e) {
      // The round is over.
    }
  }

  private static Submission submission(String name, Round round, int seed, long intervalMs) {
    String phases =
        IntStream.rangeClosed(0, CHANGING_SECONDS)
            .mapToObj(
                second ->
                    "{\"seconds\": %s, \"rate\": %s, \"hot_merchant_share\": %s}"
                        .formatted(
                            second < CHANGING_SECONDS ? 1 : 600,
                            round.recordsABatch * 1000L / intervalMs,
                            second % 2 == 0 ? 0.8 : 0))
            .collect(Collectors.joining(", "));
    String source =
        """
        synthetic:{"seed": %s, "partitions": %s, "cards": 1000000, "merchants": 100000,
         "phases": [%s]}"""
            .formatted(seed, 2 * WORKERS, phases);
    Settings settings =
        new Settings(
                intervalMs,
                Settings.AUTOMATIC,
                Rehearsal.KEY_GROUPS,
                Math.max(LEAST_STRETCH_MS / 4, CHECKPOINT_BATCHES * intervalMs),
                Settings.DAY_MS,
                Settings.Shuffling.GRID,
                true)
            .withTwin(round.twin)
            .withSpread(Settings.ALL_WORKERS);
    return new Submission(name, "practice", new byte[0], Map.of(), source, "store", settings);
  }
}

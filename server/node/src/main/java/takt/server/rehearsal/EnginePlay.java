package takt.server.rehearsal;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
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
  private static final long LONGEST_INTERVAL_MS = 320;
  private static final long CHECKPOINT_BATCHES = 5;
  private static final long LEAST_STRETCH_MS = 1000;
  private static final long LONGEST_REST_MS = 3000;
  private static final long LONGEST_REJOIN_MS = 5000;

  /** What the rounds are for, in the order in which a first job needs that. */
  private enum Round {
    /** The code of each message and batch. A worker is lost, and comes back. */
    PROTECTED(Settings.Twin.ON, 800, 0.8, 16),
    /** The code of each record, until the optimizing compiler takes it up. */
    HEAVY(Settings.Twin.ON, 8000, 0.7, 30),
    /** Frames that are passed on, and a recovery. */
    UNPROTECTED(Settings.Twin.OFF, 400, 0, 12);

    final Settings.Twin twin;
    final int recordsABatch;
    final double hotShare;
    final int batchesAStretch;

    Round(Settings.Twin twin, int recordsABatch, double hotShare, int batchesAStretch) {
      this.twin = twin;
      this.recordsABatch = recordsABatch;
      this.hotShare = hotShare;
      this.batchesAStretch = batchesAStretch;
    }
  }

  private final LentProgram program = new LentProgram(PracticeJob.compile());
  private final int rounds;

  EnginePlay(int rounds) {
    this.rounds = rounds;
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
    List<Round> kinds = List.of(Round.values());
    long[] intervalsMs = kinds.stream().mapToLong(kind -> FIRST_INTERVAL_MS).toArray();
    for (int number = 0; number < rounds; number++) {
      int turn = number % kinds.size();
      long intervalMs = intervalsMs[turn];
      intervalsMs[turn] =
          playRound(rehearsal, kinds.get(turn), number, intervalMs)
              ? Math.max(LEAST_INTERVAL_MS, intervalMs / 2)
              : Math.min(LONGEST_INTERVAL_MS, intervalMs * 2);
      long restEndMs = rehearsal.elapsedMs() + LONGEST_REST_MS;
      rehearsal.await(() -> rehearsal.elapsedMs() > restEndMs || !Compilers.areBusy());
    }
  }

  /** Returns whether this machine had time to spare. */
  private static boolean playRound(Rehearsal rehearsal, Round round, int number, long intervalMs) {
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
      hadTime = delayMs.get() < intervalMs;
      if (round != Round.HEAVY) {
        rehearsal.restartWorker(number % WORKERS);
        playStretch(rehearsal, round);
        long endMs = rehearsal.elapsedMs() + (round == Round.PROTECTED ? LONGEST_REJOIN_MS : 0);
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

  private static void follow(JobReader reader, AtomicLong batches, AtomicLong delayMs) {
    try {
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        delayMs.set(batch.delayMs());
        batches.incrementAndGet();
      }
    } catch (RuntimeException e) {
      // The round is over.
    }
  }

  private static Submission submission(String name, Round round, int seed, long intervalMs) {
    String source =
        """
        synthetic:{"seed": %s, "partitions": %s, "cards": 1000000, "merchants": 100000,
         "phases": [{"seconds": 600, "rate": %s, "hot_merchant_share": %s}]}"""
            .formatted(seed, 2 * WORKERS, round.recordsABatch * 1000L / intervalMs, round.hotShare);
    Settings settings =
        new Settings(
                intervalMs,
                Settings.AUTOMATIC,
                Rehearsal.KEY_GROUPS,
                Math.max(LEAST_STRETCH_MS / 2, CHECKPOINT_BATCHES * intervalMs),
                Settings.DAY_MS,
                Settings.Shuffling.GRID,
                true)
            .withTwin(round.twin)
            .withSpread(Settings.ALL_WORKERS);
    return new Submission(name, "practice", new byte[0], Map.of(), source, "store", settings);
  }
}

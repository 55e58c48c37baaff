package takt.server.rehearsal;

import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import takt.client.JobReader;
import takt.client.Reading;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.platform.Compilers;
import takt.platform.Daemons;
import takt.server.job.LentProgram;

/**
 * Short jobs on the synthetic log, with shuffles, checkpoints, a reader, twins and lost workers.
 */
final class EnginePlay implements Play {
  /** Enough for a grid, or for twins. The rounds take these in turn. */
  private static final int WORKERS = 6;

  private static final int RECORDS_A_BATCH = 150;

  /** Every so many rounds have few large batches, for the code that each record takes. */
  private static final int HEAVY_EVERY = 3;

  private static final int RECORDS_A_HEAVY_BATCH = 8000;
  private static final long FIRST_INTERVAL_MS = 100;
  private static final long LEAST_INTERVAL_MS = 10;
  private static final long LEAST_BATCHES_A_ROUND = 8;
  private static final int ROUNDS_WITH_A_LOSS = 4;
  private static final long ROUND_MS = 2000;
  private static final long LONGEST_REST_MS = 3000;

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
    long intervalMs = FIRST_INTERVAL_MS;
    for (int round = 0; round < rounds; round++) {
      if (round % HEAVY_EVERY == 1) {
        playRound(rehearsal, round, FIRST_INTERVAL_MS, RECORDS_A_HEAVY_BATCH);
      } else {
        playRound(rehearsal, round, intervalMs, RECORDS_A_BATCH);
      }
      intervalMs = Math.max(LEAST_INTERVAL_MS, intervalMs / 2);
      long restEndMs = rehearsal.elapsedMs() + LONGEST_REST_MS;
      rehearsal.await(() -> rehearsal.elapsedMs() > restEndMs || !Compilers.areBusy());
    }
  }

  private static void playRound(
      Rehearsal rehearsal, int round, long intervalMs, int recordsABatch) {
    String name = "round-" + round;
    rehearsal.submit(submission(name, round, intervalMs, recordsABatch));
    AtomicLong batches = rehearsal.batches;
    long first = batches.get();
    try (JobReader reader = rehearsal.client().read(name, Reading.from(0).following(true))) {
      Daemons.start("reader", () -> follow(reader, batches));
      rehearsal.await(() -> batches.get() > first);
      playHalf(rehearsal);
      if (round < ROUNDS_WITH_A_LOSS) {
        rehearsal.restartWorker(round);
      }
      playHalf(rehearsal);
    }
    rehearsal.remove(name);
  }

  private static void playHalf(Rehearsal rehearsal) {
    long endMs = rehearsal.elapsedMs() + ROUND_MS / 2;
    long enough = rehearsal.batches.get() + LEAST_BATCHES_A_ROUND / 2;
    rehearsal.await(() -> rehearsal.elapsedMs() >= endMs && rehearsal.batches.get() >= enough);
  }

  private static void follow(JobReader reader, AtomicLong batches) {
    try {
      while (reader.next() != null) {
        batches.incrementAndGet();
      }
    } catch (RuntimeException e) {
      // The round is over.
    }
  }

  private static Submission submission(String name, int round, long intervalMs, int recordsABatch) {
    String source =
        """
        synthetic:{"seed": %s, "partitions": %s, "cards": 1000000, "merchants": 100000,
         "phases": [{"seconds": 600, "rate": %s, "hot_merchant_share": 0.3}]}"""
            .formatted(round, 2 * WORKERS, recordsABatch * 1000L / intervalMs);
    Settings settings =
        new Settings(
                intervalMs,
                Settings.AUTOMATIC,
                Rehearsal.KEY_GROUPS,
                ROUND_MS / 4,
                Settings.DAY_MS,
                Settings.Shuffling.GRID,
                true)
            .withTwin(round % 2 == 0 ? Settings.Twin.OFF : Settings.Twin.ON);
    return new Submission(name, "practice", new byte[0], Map.of(), source, "store", settings);
  }
}

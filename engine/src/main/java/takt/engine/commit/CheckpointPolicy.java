package takt.engine.commit;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.log.Checkpoint;
import takt.engine.plan.CheckpointOrder;

/** Decides when to take a checkpoint, and whether a delta will do. */
final class CheckpointPolicy {
  private static final long MIN_AGE_MS = 5000;
  private static final long MAX_AGE_MS = 20_000;

  /**
   * Nobody waits on a clock for unpaced output, so only the work that a loss would repeat matters.
   */
  private static final long UNPACED_AGE_MS = 10_000;

  /** What a replay of the busiest lanes may take when the next checkpoint is ordered. */
  private static final long REPLAY_BUDGET_MICROS = 1_250_000;

  /**
   * The same where the user has set the time. With what is run while the next checkpoint is
   * written, this still keeps a rebuild inside the promised 10 s.
   */
  private static final long REPLAY_LIMIT_MICROS = 4_000_000;

  private static final long BACKLOG_MS = 500;
  private static final int SMOOTHED_BATCHES = 16;
  private static final int MAX_LAYERS = 8;

  private final JobRecord job;
  private long lastBatch;
  private long lastAtMs;
  private long batchMicros;
  private int measured;
  private boolean keptHalfFull;

  /**
   * @param underWay an earlier attempt's order
   */
  CheckpointPolicy(JobRecord job, Checkpoint last, @Nullable CheckpointOrder underWay, long nowMs) {
    this.job = job;
    lastBatch = underWay != null ? underWay.batch() : last.batch();
    // Not from this attempt's start, or a run of short attempts would put the first one off.
    long beganMs = Math.min(nowMs, Math.max(job.traits().submittedAtMs(), job.originMs()));
    lastAtMs = underWay != null ? underWay.atMs() : last.batch() < 0 ? beganMs : last.startedAtMs();
  }

  void ran(Receipt receipt) {
    measured = Math.min(measured + 1, SMOOTHED_BATCHES);
    batchMicros += (receipt.busyMicros() - batchMicros) / measured;
    keptHalfFull = receipt.keptHalfFull();
  }

  boolean hasBacklog(long committed, long nowMs) {
    return job.isBehind(committed, nowMs - BACKLOG_MS);
  }

  /** Whether to order a checkpoint, now that this batch is committed. */
  boolean isDue(long committed, long nowMs) {
    long ageMs = nowMs - lastAtMs;
    long fixedMs = job.spec().settings().checkpointMs();
    if (ageMs >= (fixedMs == Settings.AUTOMATIC ? longestAgeMs() : fixedMs)) {
      return true;
    }
    // A backlog needs the cores, and makes batches seem dearer than they are.
    boolean replayTooLong =
        !hasBacklog(committed, nowMs) && committed - lastBatch >= affordableBatches();
    return job.traits().paced() && ageMs >= MIN_AGE_MS && (replayTooLong || keptHalfFull);
  }

  /** Orders a checkpoint after a batch. One that the job waits for is written flat out. */
  CheckpointOrder order(long batch, Checkpoint last, long nowMs, boolean awaited) {
    long untilNextMs = Math.min(nowMs - lastAtMs, MAX_AGE_MS);
    if (job.traits().paced()) {
      long affordableMs = affordableBatches() * job.spec().settings().intervalMs();
      untilNextMs = Math.min(untilNextMs, Math.max(MIN_AGE_MS, affordableMs));
    }
    long spreadMs = awaited ? 0 : untilNextMs * 3 / 4;
    lastBatch = batch;
    lastAtMs = nowMs;
    return new CheckpointOrder(batch, canBuildOn(last) ? last.batch() : -1, nowMs, spreadMs);
  }

  /** How many batches a replay has time for. */
  private long affordableBatches() {
    boolean automatic = job.spec().settings().checkpointMs() == Settings.AUTOMATIC;
    return (automatic ? REPLAY_BUDGET_MICROS : REPLAY_LIMIT_MICROS) / Math.max(1, batchMicros);
  }

  private long longestAgeMs() {
    if (job.traits().paced()) {
      return MAX_AGE_MS;
    }
    return job.traits().iterates() ? MIN_AGE_MS : UNPACED_AGE_MS;
  }

  /** A rebuild reads every layer, so the deltas may not outgrow the full one. */
  private boolean canBuildOn(Checkpoint last) {
    List<Checkpoint.Layer> layers = last.layers();
    return !layers.isEmpty()
        && layers.size() < MAX_LAYERS
        && last.revision() == job.spec().code().revision()
        && layers.stream().skip(1).mapToLong(Checkpoint.Layer::sizeBytes).sum()
            <= layers.get(0).sizeBytes();
  }
}

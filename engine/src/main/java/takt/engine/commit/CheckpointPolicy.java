package takt.engine.commit;

import java.util.List;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;

/** Decides when to take a checkpoint, and whether a delta will do. */
final class CheckpointPolicy {
  /** Moves come in a quick series of attempts, and each would abandon a checkpoint. */
  private static final long SETTLE_MS = 2000;

  /**
   * The most time that an attempt's first checkpoint is spread over. Until it counts, a loss
   * replays all that earlier attempts ran, and their kept parcels may be of no use.
   */
  private static final long FIRST_SPREAD_MS = 3000;

  private static final long MIN_AGE_MS = 5000;
  private static final long MAX_AGE_MS = 30_000;

  /**
   * Nobody waits on a clock for unpaced output, so only the work that a loss would repeat matters.
   */
  private static final long UNPACED_AGE_MS = 10_000;

  /**
   * With the time that the next checkpoint takes, this keeps even a rebuild of everything inside
   * the promised 10 s.
   */
  private static final long REPLAY_BUDGET_MICROS = 3_000_000;

  /** A job that is this far behind needs its cores to catch up, and checkpoints far less often. */
  private static final long BACKLOG_MS = 200;

  private static final long BACKLOG_AGE_MS = 20_000;

  private static final long DIRECT_BATCH_MICROS = 1000;
  private static final long ROUTED_BATCH_MICROS = 15_000;
  private static final int MAX_LAYERS = 8;

  private final JobRecord job;
  private final long batchMicros;
  private final long notBeforeMs;
  private long lastAtMs;
  private long countedAtMs;
  private boolean inherits;
  private long replayMicros;
  private long recentBatchMicros;
  private boolean keptHalfFull;

  CheckpointPolicy(JobRecord job, Head head, boolean routed, long nowMs) {
    this.job = job;
    batchMicros = routed ? ROUTED_BATCH_MICROS : DIRECT_BATCH_MICROS;
    long fixedMs = job.spec().settings().checkpointMs();
    notBeforeMs =
        nowMs + (fixedMs == Settings.AUTOMATIC ? SETTLE_MS : Math.min(SETTLE_MS, fixedMs));
    lastAtMs = head.checkpoint().batch() < 0 ? nowMs : head.checkpoint().startedAtMs();
    countedAtMs = lastAtMs;
    inherits = head.committed() > head.checkpoint().batch();
  }

  void ran(Receipt receipt) {
    long micros = Math.max(batchMicros, receipt.busyMicros());
    replayMicros += micros;
    recentBatchMicros = recentBatchMicros == 0 ? micros : (7 * recentBatchMicros + micros) / 8;
    keptHalfFull = receipt.keptHalfFull();
  }

  void counted() {
    countedAtMs = lastAtMs;
  }

  /**
   * Whether the checkpoint that counts is so old that the next must not be put off or abandoned.
   *
   * @param batches committed since it
   */
  boolean isOverdue(long batches, long nowMs) {
    long fixedMs = job.spec().settings().checkpointMs();
    if (fixedMs == Settings.AUTOMATIC && job.traits().paced()) {
      return batches * recentBatchMicros >= REPLAY_BUDGET_MICROS;
    }
    return nowMs - countedAtMs >= 2 * Math.max(fixedMs, UNPACED_AGE_MS);
  }

  /**
   * Whether to order a checkpoint now.
   *
   * @param head as it has just been written
   */
  boolean isDue(Head head, long nowMs) {
    long batches = head.committed() - head.checkpoint().batch();
    long ageMs = nowMs - lastAtMs;
    long fixedMs = job.spec().settings().checkpointMs();
    if (fixedMs == Settings.AUTOMATIC && job.isBehind(head.committed(), nowMs - BACKLOG_MS)) {
      return ageMs >= BACKLOG_AGE_MS && isOverdue(batches / 2, nowMs);
    }
    if (inherits && isOverdue(batches, nowMs)) {
      return true;
    }
    if (nowMs < notBeforeMs) {
      return false;
    }
    if (fixedMs != Settings.AUTOMATIC) {
      return ageMs >= fixedMs;
    }
    if (!job.traits().paced()) {
      return ageMs >= (job.traits().iterates() ? MIN_AGE_MS : UNPACED_AGE_MS);
    }
    return ageMs >= MAX_AGE_MS
        || (ageMs >= MIN_AGE_MS
            && (inherits || replayMicros >= REPLAY_BUDGET_MICROS || keptHalfFull));
  }

  /** Orders a checkpoint after a batch. One that the job waits for is written flat out. */
  Progress.Order order(long batch, Checkpoint last, long nowMs, boolean awaited) {
    long spreadMs = awaited ? 0 : Math.min(nowMs - lastAtMs, MAX_AGE_MS) * 3 / 4;
    if (inherits && job.traits().paced()) {
      spreadMs = Math.min(spreadMs, FIRST_SPREAD_MS);
    }
    inherits = false;
    lastAtMs = nowMs;
    replayMicros = 0;
    return new Progress.Order(batch, canBuildOn(last) ? last.batch() : -1, spreadMs);
  }

  long orderedAtMs() {
    return lastAtMs;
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

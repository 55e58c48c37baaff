package takt.engine.commit;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.policy.CheckpointTuning;
import takt.engine.policy.ModeTuning;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.CheckpointOrder;

/**
 * Decides when to take a checkpoint, and whether a delta will do.
 *
 * <p>A checkpoint is needed until the next one counts. That is its <em>life</em>: the gap until the
 * next is ordered, and then the time that it takes to write. A loss at the very end replays all of
 * it, so the life is what a replay has time for.
 */
final class CheckpointPolicy {
  private final JobRecord job;
  private final int firstRevision;
  private final long longestGapMs;
  private final long workMicros;
  private final long lostBaseBatch;
  private long lastAtMs;
  private long notBeforeMs = Long.MIN_VALUE;
  private long batchMicros;
  private int measured;
  private boolean keptHalfFull;
  private boolean lastIsDamaged;

  /**
   * @param firstRevision the oldest code on whose checkpoints a delta may build
   * @param underWay an earlier attempt's order
   */
  CheckpointPolicy(
      JobRecord job,
      int firstRevision,
      AttemptStart.Root root,
      @Nullable CheckpointOrder underWay,
      long nowMs) {
    this.job = job;
    this.firstRevision = firstRevision;
    Checkpoint last = root.head().checkpoint();
    lastIsDamaged = root.checkpointDamaged();
    lostBaseBatch = lastIsDamaged ? last.baseBatch() : Long.MIN_VALUE;
    long fixedMs = job.spec().settings().checkpointMs();
    longestGapMs =
        fixedMs == Settings.AUTOMATIC ? ModeTuning.of(job.mode()).checkpointGapMs() : fixedMs;
    workMicros =
        fixedMs == Settings.AUTOMATIC
            ? CheckpointTuning.WORK_MICROS
            : CheckpointTuning.MOST_WORK_MICROS;
    // Not from this attempt's start, or a run of short attempts would put the first one off.
    long beganMs = Math.min(nowMs, Math.max(job.traits().submittedAtMs(), job.originMs()));
    lastAtMs = underWay != null ? underWay.atMs() : last.batch() < 0 ? beganMs : last.startedAtMs();
  }

  /**
   * Says that this attempt has just lost its twin. A checkpoint would slow it while nothing hides
   * that, so the next waits for a new twin, unless the last is getting old.
   */
  void isAloneNow(Checkpoint last, long nowMs) {
    if (last.batch() >= 0) {
      lastAtMs = Math.max(lastAtMs, last.startedAtMs());
    }
    notBeforeMs = Math.min(nowMs + CheckpointTuning.NEW_TWIN_MS, lastAtMs + 2 * longestGapMs);
  }

  void ran(Receipt receipt) {
    measured = Math.min(measured + 1, CheckpointTuning.SMOOTHED_BATCHES);
    batchMicros += (receipt.busyMicros() - batchMicros) / measured;
    keptHalfFull = receipt.keptHalfFull();
  }

  /** How many batches the busiest lanes lately compute in this time. */
  long batchesIn(long workMs) {
    return 1000 * workMs / Math.max(1, batchMicros);
  }

  /** Whether to order a checkpoint, now that this batch is committed. */
  boolean isDue(long committed, Checkpoint last, long doubtedBeforeMs, long nowMs) {
    // A backlog needs the cores, and makes batches seem dearer than they are.
    boolean mayHurry =
        keptHalfFull || !job.isBehind(committed, nowMs - CheckpointTuning.BACKLOG_MS);
    long gapMs = nowMs - lastAtMs;
    boolean isOld =
        gapMs >= longestGapMs
            || gapMs - (mayHurry ? 0 : CheckpointTuning.POSTPONED_MS) >= lifeMs() - writingMs(last);
    boolean replacesDoubted =
        isDoubted(last, doubtedBeforeMs)
            && (mayHurry || nowMs - doubtedBeforeMs >= CheckpointTuning.POSTPONED_MS);
    return lastIsDamaged || replacesDoubted || (isOld && nowMs >= notBeforeMs);
  }

  /** Whether a rebuild has found that a block of it has no copy. */
  boolean isLost(Checkpoint checkpoint) {
    return checkpoint.baseBatch() == lostBaseBatch;
  }

  /**
   * Orders a checkpoint after a batch. One that the job waits for, or that replaces a lost one, is
   * written flat out.
   */
  CheckpointOrder order(
      long batch, Checkpoint last, long doubtedBeforeMs, long nowMs, boolean awaited) {
    lastIsDamaged |= isDoubted(last, doubtedBeforeMs);
    long spreadMs =
        Math.min(
            writingMs(last), Math.min(longestGapMs, CheckpointTuning.LONGEST_PLANNED_MS) * 3 / 4);
    lastAtMs = nowMs;
    boolean isDelta = canBuildOn(last);
    // A full layer goes to the side on which the checkpoint to fall back on does not lie.
    int side = isDelta || lastIsDamaged ? last.side() : 1 - last.side();
    return new CheckpointOrder(
        batch, isDelta ? last.batch() : -1, nowMs, awaited || isLost(last) ? 0 : spreadMs, side);
  }

  /**
   * Makes a checkpoint count. The older one stays while the last shares a layer with the next, or
   * is damaged, unless it would hold retention up. It also stays while the sink lacks batches that
   * could not be made again from the last.
   */
  UnaryOperator<Head> count(Checkpoint next, long published, long nowMs) {
    boolean isDelta = next.layers().size() > 1;
    boolean lastIsNoFallback = isDelta || lastIsDamaged;
    long retainMs = job.spec().settings().retainMs();
    lastIsDamaged &= isDelta;
    return head -> {
      long ageMs = nowMs - head.older().startedAtMs();
      boolean isNeeded =
          (lastIsNoFallback && ageMs < retainMs) || published < head.checkpoint().batch();
      return head.withCheckpoints(
          next,
          isNeeded && ageMs < CheckpointTuning.OLDER_KEPT_MS ? head.older() : head.checkpoint());
    };
  }

  private long lifeMs() {
    if (!job.mode().paced()) {
      return Long.MAX_VALUE;
    }
    long batches = keptHalfFull ? 0 : workMicros / Math.max(1, batchMicros);
    return Math.max(CheckpointTuning.MIN_LIFE_MS, batches * job.spec().settings().intervalMs());
  }

  /**
   * The next checkpoint's part of the last one's life. One that writes old state again is larger,
   * so it begins earlier and takes longer.
   */
  private long writingMs(Checkpoint last) {
    return lifeMs() / 7 * (last.layers().isEmpty() || canBuildOn(last) ? 3 : 5);
  }

  /** Whether it was begun before several workers were lost, perhaps with their disks. */
  private static boolean isDoubted(Checkpoint last, long doubtedBeforeMs) {
    return last.batch() >= 0 && last.startedAtMs() < doubtedBeforeMs;
  }

  /** A rebuild reads every layer, so the deltas may not outgrow the full one. */
  private boolean canBuildOn(Checkpoint last) {
    List<Checkpoint.Layer> layers = last.layers();
    return !lastIsDamaged
        && !layers.isEmpty()
        && layers.size() < CheckpointTuning.MAX_LAYERS
        && last.revision() >= firstRevision
        && layers.stream().skip(1).mapToLong(Checkpoint.Layer::sizeBytes).sum()
            <= layers.get(0).sizeBytes();
  }
}

package takt.runtime.time;

import takt.runtime.Step;

/**
 * A partition's first record after a pause, or its very first. What made it pause may have stopped
 * other partitions too, whose records of that time are still to come. So the partitions that are
 * silent get their idle time anew before the front's advance counts against them.
 *
 * @param batch the record's
 * @param pauseMs the length of the batches without a record before it, or {@link #FOR_EVER}
 * @param frontMs the front before the record
 * @param fromMs the record's time, or that front if it is further
 */
public record Resumption(long batch, long pauseMs, long frontMs, long fromMs) {
  static final long FOR_EVER = Long.MAX_VALUE;

  /** Records that are older than this many idle times are old data, and were not just held back. */
  private static final int IDLE_TIMES_OF_A_ROUND = 12;

  /** After a shorter pause, a partition that stopped with this one has half its idle time left. */
  private static boolean isPause(long silentMs, long idleMs) {
    return silentMs >= (idleMs + 1) / 2;
  }

  /**
   * The batch from which the advance counts against partitions with this idle time. It is the last
   * one in which this record would hold the watermark back, so the front counts once as a live one.
   */
  long settledBatch(Step step, long idleMs) {
    return isPause(pauseMs, idleMs) ? batch + step.batchesIn(idleMs) - 1 : batch;
  }

  /**
   * For how many batches the partition's producer had held its records back, if they came in one
   * burst as those of a transaction do, and otherwise 0. Its next round may take as long.
   *
   * @param reachedMs the partition's front now
   * @param heardBatch that of its latest record
   */
  long roundBatches(Step step, long idleMs, long reachedMs, long heardBatch) {
    boolean isRound =
        isPause(pauseMs, idleMs)
            && !isPause((heardBatch - batch) * step.intervalMs(), idleMs)
            && (step.unixMs(batch) - fromMs) / IDLE_TIMES_OF_A_ROUND < idleMs;
    long heldMs = Math.min(pauseMs, Math.min(reachedMs, step.unixMs(batch)) - fromMs);
    return isRound ? Math.max(0, Math.min(batch, heldMs / step.intervalMs())) : 0;
  }
}

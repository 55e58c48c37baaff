package takt.engine.log;

import takt.base.Since;

/**
 * Counts for a batch, or for a whole job.
 *
 * @param records input records
 * @param late those of them that surfaced after their own batch had closed
 * @param lateForWindows the rows of the outputs for records that missed a window
 * @param frames shuffle frames between workers, not counting detours
 * @param errorDebt see {@link takt.runtime.ErrorBudget}; for a batch, by how much it changed
 * @param madeBytes the shuffle buffers and rows of all workers
 * @param busiestBytes the most shuffle buffers and rows that one worker made and received in one
 *     batch
 */
public record Totals(
    long records,
    long rejects,
    long late,
    long lateForWindows,
    long outputBytes,
    long frames,
    @Since(2) long errorDebt,
    @Since(3) long madeBytes,
    @Since(3) long busiestBytes) {
  public static final Totals ZERO = new Totals(0, 0, 0, 0, 0, 0);

  public Totals(
      long records, long rejects, long late, long lateForWindows, long outputBytes, long frames) {
    this(records, rejects, late, lateForWindows, outputBytes, frames, 0, 0, 0);
  }

  public Totals plus(Totals other) {
    return new Totals(
        records + other.records,
        rejects + other.rejects,
        late + other.late,
        lateForWindows + other.lateForWindows,
        outputBytes + other.outputBytes,
        frames + other.frames,
        errorDebt + other.errorDebt,
        madeBytes + other.madeBytes,
        Math.max(busiestBytes, other.busiestBytes));
  }

  public Totals withErrorDebt(long debt) {
    return new Totals(
        records, rejects, late, lateForWindows, outputBytes, frames, debt, madeBytes, busiestBytes);
  }

  /** For one worker's part in a batch. */
  public Totals withBytes(long made, long received) {
    return new Totals(
        records,
        rejects,
        late,
        lateForWindows,
        outputBytes,
        frames,
        errorDebt,
        made,
        made + received);
  }

  /**
   * About the most bytes that a worker handles when this batch is run again. It may have the
   * busiest worker's key groups, and others besides.
   *
   * @param share of all key groups that it runs
   */
  public double bytesOfAWorker(double share) {
    return busiestBytes + share * madeBytes;
  }
}

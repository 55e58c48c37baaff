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
 */
public record Totals(
    long records,
    long rejects,
    long late,
    long lateForWindows,
    long outputBytes,
    long frames,
    @Since(2) long errorDebt) {
  public static final Totals ZERO = new Totals(0, 0, 0, 0, 0, 0);

  public Totals(
      long records, long rejects, long late, long lateForWindows, long outputBytes, long frames) {
    this(records, rejects, late, lateForWindows, outputBytes, frames, 0);
  }

  public Totals plus(Totals other) {
    return new Totals(
        records + other.records,
        rejects + other.rejects,
        late + other.late,
        lateForWindows + other.lateForWindows,
        outputBytes + other.outputBytes,
        frames + other.frames,
        errorDebt + other.errorDebt);
  }

  public Totals withErrorDebt(long debt) {
    return new Totals(records, rejects, late, lateForWindows, outputBytes, frames, debt);
  }
}

package takt.engine.log;

/**
 * Counts for a batch, or for a whole job.
 *
 * @param records input records
 * @param late those of them that surfaced after their own batch had closed
 * @param lateForWindows the rows of the outputs for records that missed a window
 * @param frames shuffle frames between workers, not counting detours
 */
public record Totals(
    long records, long rejects, long late, long lateForWindows, long outputBytes, long frames) {
  public static final Totals ZERO = new Totals(0, 0, 0, 0, 0, 0);

  public Totals plus(Totals other) {
    return new Totals(
        records + other.records,
        rejects + other.rejects,
        late + other.late,
        lateForWindows + other.lateForWindows,
        outputBytes + other.outputBytes,
        frames + other.frames);
  }
}

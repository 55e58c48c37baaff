package takt.engine.job;

/**
 * What new code or a new value did to some recent batches, in a trial that committed nothing.
 *
 * @param untried why there was no trial, as a clause; else empty
 * @param failure what the change made the job's code throw, if it would stop the job; else empty
 * @param rows those that the batches had, with rejects
 * @param changedRows how many would be different, missing or new
 * @param newRejects how many more records would be rejected
 */
public record Findings(
    String untried,
    String failure,
    long firstBatch,
    long lastBatch,
    long records,
    long rows,
    long changedRows,
    long newRejects) {
  public static Findings none(String why) {
    return new Findings(why, "", -1, -1, 0, 0, 0, 0);
  }

  public static Findings failed(String what) {
    return new Findings("", what, -1, -1, 0, 0, 0, 0);
  }
}

package takt.engine.policy;

/** When a job counts as behind, and as unable to catch up. */
public final class LagTuning {
  /**
   * A job with this lag is behind. It is more than it takes to doubt a frozen worker, so that one
   * cannot earn patience through the lag that it causes itself.
   */
  public static final long BEHIND_MS = 1000;

  /** A job loses ground if its lag has not fallen in this time: several heartbeats. */
  public static final long SAMPLE_MS = 2000;

  /** A job stands still if no commit has been reported for this long plus two batches. */
  public static final long STANDSTILL_MS = 1000;

  /** A job that has run flat out for this long, and is still late, is not catching up in time. */
  public static final long CATCH_UP_MS = 8000;

  private LagTuning() {}
}

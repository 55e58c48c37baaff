package takt.engine.policy;

/** When a job runs as twins, and how they share the work. */
public final class TwinTuning {
  /** On fewer machines a half is too small to be worth the other's cores. */
  public static final int AUTOMATIC_MACHINES = 8;

  /** The largest ratio between the halves' sizes. Three zones of about one size pass. */
  public static final double MOST_UNEVEN = 2.5;

  /**
   * After a job has needed its twin's workers, or has lost ground, twins are not tried for this
   * long, since each change costs a rebuild.
   */
  public static final long RETRY_MS = 600_000;

  /** The pause before a new twin doubles with each in a row that was never in step. */
  public static final long FIRST_PAUSE_MS = 250;

  /**
   * The longest pause before a new twin, so that the job gets one again once the trouble is over.
   */
  public static final long LONGEST_PAUSE_MS = 30_000;

  /** How long the first twin may be behind while the other is not. */
  public static final long FIRST_LATE_MS = 10_000;

  /**
   * How long the second twin may be behind while the first is not. It has to load and replay when
   * it is new.
   */
  public static final long SECOND_LATE_MS = 60_000;

  /** Between replacements that no fault calls for, since each leaves the job without a twin. */
  public static final long REARRANGE_MS = 20_000;

  /**
   * The aim for the time from a batch's close to its commit. With a batch's own 100 ms, that is a
   * latency of 160.
   */
  public static final long TARGET_MS = 60;

  /**
   * The usual time to a commit is a moving average, in which the newest has 1 / this of the weight.
   */
  public static final int SMOOTHED_BATCHES = 16;

  /** Both twins store one batch in so many at once, so that the quicker one comes to lead. */
  public static final int RACE_EVERY = 32;

  private TwinTuning() {}
}

package takt.engine.policy;

/** When a job runs as twins, and how they share the work. */
public final class TwinTuning {
  /** On fewer machines a half is too small to be worth the other's cores. */
  public static final int AUTOMATIC_MACHINES = 8;

  /** The largest ratio between the halves' sizes. Three zones of about one size pass. */
  public static final double MOST_UNEVEN = 2.5;

  /** A job's code counts as cold until an average lane has worked for this long. */
  public static final long COLD_WORK_MS = 10_000;

  /** A copy that was asked for starts at up to this many times the load that lanes should have. */
  public static final int ASKED_LOAD = 3;

  /** A lane that works this share of its time can make a job late by itself. */
  public static final double ONE_BUSY_LANE = 0.6;

  /**
   * A job that has given its second copy up gets it back once it has had the room for this long.
   */
  public static final long ROOM_MS = 2000;

  /**
   * A copy that is given up again within this time, for no cause that is measured, is not tried for
   * as long. That doubles with each such try.
   */
  public static final long FIRST_RETRY_MS = 60_000;

  /** The limit of that doubling. */
  public static final long LONGEST_RETRY_MS = 600_000;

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

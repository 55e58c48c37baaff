package takt.engine.policy;

/** When a job has a second copy. */
public final class ProtectionTuning {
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

  private ProtectionTuning() {}
}

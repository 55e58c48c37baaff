package takt.engine.policy;

/** When key groups are moved, and how many at once. */
public final class BalanceTuning {
  /** A lane that is this busy may be late by its load. Below that it delays no batch by much. */
  public static final long BUSY_MICROS_A_SECOND = 450_000;

  /** Below this on the mean lane, an even share of the groups gains nothing. */
  public static final long FELT_MICROS_A_SECOND = 150_000;

  /** Above this, a lane holds its job back, or soon will. */
  public static final long SATURATED_MICROS_A_SECOND = 850_000;

  /** A lane with less than this part of the mean lane's share is given more. */
  public static final double NEARLY_EMPTY = 0.4;

  /** It is filled up to this part, where evenness matters. */
  public static final double NEARLY_EVEN = 0.8;

  /** Lanes' times are noisy, so an overload must last this long to be believed. */
  public static final long LASTING_MS = 3000;

  /** By then a worker has measured its lanes over a whole second of an attempt. */
  public static final long MEASURED_MS = 2000;

  /** What a job is taken to win by doing without workers that it does not need. */
  public static final double NARROWING_GAIN = 0.5;

  /** A worker that was cut off is back with its first links, and needs this long for the rest. */
  public static final long LINKS_MS = 2000;

  /** A group is hot if it weighs this many times a lane's mean. */
  public static final int HOT_GROUP = 2;

  /** What one lane may give, or take, in one attempt, so that the pause stays short. */
  public static final long MOVED_BYTES = 24 << 20;

  /** The same where no batch should be late by it. */
  public static final long GENTLE_BYTES = 6 << 20;

  /**
   * Added to that. An attempt costs more on more workers, so there a longer pause is better than
   * many.
   */
  public static final long GENTLE_BYTES_A_WORKER = 128 << 10;

  /**
   * The busiest saturated lane is worth a longer pause. One with a hot key must give all its other
   * groups away, and no small step toward that would gain enough to be taken.
   */
  public static final long MOVED_BYTES_WHEN_SATURATED = 160 << 20;

  /** All that one worker gives another travels in one frame, which must stay below 1 GiB. */
  public static final long MOVED_BYTES_A_WORKER = 400 << 20;

  /**
   * expected pause = this + PAUSE_MS_A_WORKER x workers + bytes / PAUSE_BYTES_A_MS. A job's own
   * moves correct it.
   */
  public static final long PAUSE_BASE_MS = 50;

  /** Every worker is stopped and started. */
  public static final double PAUSE_MS_A_WORKER = 1.25;

  /** State is saved, sent and loaded. */
  public static final long PAUSE_BYTES_A_MS = 100_000;

  /** What a millisecond of a pause costs, in milliseconds of the whole job's work. */
  public static final long PRICE = 3;

  /** The same for a millisecond that makes a batch late, which breaks the promise of latency. */
  public static final long LATE_PRICE = 100;

  /** A job that is late for longer than this is not catching up, and has no promise to lose. */
  public static final long CATCH_UP_MS = 8000;

  /** Even on so many workers that no pause fits, one in this time leaves the p99 alone. */
  public static final long LONGEST_WAIT_MS = 15 * 60_000;

  /** An attempt runs this long before it is judged, since its start is no sample of its work. */
  public static final long CALM_MS = 1000;

  private BalanceTuning() {}
}

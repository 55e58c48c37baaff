package takt.engine.policy;

/** How many workers and key groups a job gets. */
public final class SpreadTuning {
  /** Up to this many jobs, each one that runs by the clock uses all cores. */
  public static final int FEW_JOBS = 8;

  /** Beyond that, a light job gets so many workers that each has about this many jobs. */
  public static final int JOBS_A_WORKER = 2;

  /**
   * A light job's workers on a crowded machine. Each sends to all others, so their cost grows with
   * the square of their number. journal/decisions/need-and-room.md has the measurements.
   */
  public static final int SHARE_OF_A_CROWD = 8;

  /**
   * The part of their available time that a paced job's lanes should take. At twice that, catching
   * up after a kill takes about 6 s, and at three times over 26 s.
   */
  public static final double BUSY_AIM = 0.25;

  /**
   * A job's workers change only once their number is wrong by this factor, since each change is a
   * pause. It is also what pairs cost.
   */
  public static final int STEP = 2;

  /**
   * Lanes are taken to have at least this part of their time available. If they use little of a
   * full machine they are not what fills it, and more workers would only add to that.
   */
  public static final double LEAST_AVAILABLE = 0.25;

  /** Lanes that are this busy run flat out. */
  public static final double SATURATED = BalanceTuning.SATURATED_MICROS_A_SECOND / 1e6;

  /** Until a job has been on time for this long, busy lanes may only mean cold code. */
  public static final long COMPILED_MS = 10_000;

  /** How long an iterative job first runs before it is given more workers. */
  public static final long FIRST_WIDENING_MS = 1000;

  /** The largest factor of one such step, since a short measurement may be far off. */
  public static final int MOST_WIDENING = 8;

  /**
   * One more worker adds at most this to an iteration. Longer waits are for the busiest lane, which
   * more workers relieve.
   */
  public static final double ITERATION_MS_A_WORKER = 3;

  /** What an iterative job's lane keeps at first. Even records of a kilobyte then fit its heap. */
  public static final long RECORDS_A_LANE = 250_000;

  /**
   * What it goes over in one iteration at first, which takes about 10 ms. Each further worker must
   * compile the job for itself, and leaving it out later costs a pause. See
   * journal/bugs/N660-refit-began-too-wide.md.
   */
  public static final long ITERATED_RECORDS_A_LANE = 20_000;

  /** The part of a heap that all jobs' state may take. A change aims for half of that. */
  public static final double HEAP_TIGHT = 0.3;

  /** A job's key groups are fixed, so even a small cluster's job gets enough to grow on. */
  public static final int MIN_KEY_GROUPS = 256;

  /** The fewest key groups of a job that joins many others. */
  public static final int MIN_KEY_GROUPS_AMONG_MANY = 32;

  /**
   * However crowded their machines are, at least so many workers hold copies, on as many hosts if
   * there are, so that one may fail.
   */
  public static final int FEWEST_HOLDERS = 4;

  /**
   * How long the list of spares is reused. Every heartbeat asks, and working it out takes time for
   * each worker.
   */
  public static final long SPARES_KEPT_MS = 250;

  private SpreadTuning() {}
}

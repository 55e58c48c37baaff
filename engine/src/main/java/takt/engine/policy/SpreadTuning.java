package takt.engine.policy;

/** How many workers and key groups a job gets. */
public final class SpreadTuning {
  /** Up to this many jobs, each one that runs by the clock uses all cores. */
  public static final int FEW_JOBS = 8;

  /** Beyond that, a light job gets so many workers that each has about this many jobs. */
  public static final int JOBS_A_WORKER = 2;

  /** A job is light once its lanes would be less busy than this on its share of the workers. */
  public static final double LIGHT = 0.1;

  /** It is heavy above this. The gap between the two keeps it from moving back and forth. */
  public static final double HEAVY = 0.3;

  /** Lanes that are this busy get the spares' cores too, and keep them until they are light. */
  public static final double SHORT_OF_CORES = 0.6;

  /** Until an attempt has run this long, busy lanes may only mean cold code. */
  public static final long COMPILED_MS = 10_000;

  /**
   * An iterative job whose lanes are less busy waits for the network, and is quicker on fewer
   * workers.
   */
  public static final double MOSTLY_WAITING = 0.2;

  /** One whose lanes are busier is quicker on more. */
  public static final double MOSTLY_WORKING = 0.8;

  /** How long it first runs before it is given more. */
  public static final long FIRST_WIDENING_MS = 1000;

  /** The largest factor of one such step, since a short measurement may be far off. */
  public static final int MOST_WIDENING = 8;

  /**
   * An iterative job starts on no fewer workers, since its code may be costly however few its
   * records.
   */
  public static final int FEWEST_AT_FIRST = 6;

  /** What an iterative job's lane takes on. Even records of kilobytes then fit a small heap. */
  public static final long RECORDS_A_LANE = 150_000;

  /**
   * The part of a heap that state may take before all workers are needed, and twins are given up.
   */
  public static final double HEAP_TIGHT = 0.3;

  /** The part that it may take after a change to fewer workers, which leaves room to grow. */
  public static final double HEAP_ROOMY = 0.15;

  /** A job's key groups are fixed, so even a small cluster's job gets enough to grow on. */
  public static final int MIN_KEY_GROUPS = 256;

  /** The fewest key groups of a job that joins many others. */
  public static final int MIN_KEY_GROUPS_AMONG_MANY = 32;

  /**
   * However crowded their machines are, at least so many workers hold copies, so that one may fail.
   */
  public static final int FEWEST_HOLDERS = 4;

  /**
   * How long the list of spares is reused. Every heartbeat asks, and working it out takes time for
   * each worker.
   */
  public static final long SPARES_KEPT_MS = 250;

  private SpreadTuning() {}
}

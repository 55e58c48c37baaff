package takt.engine.policy;

/** How new code is tried and compiled before batches depend on it. */
public final class WarmUpTuning {
  /**
   * How long a new job waits for what is left of a worker's rehearsal, and then for its own
   * warm-up.
   */
  public static final long LONGEST_WAIT_MS = 30_000;

  /** The limit on the rehearsal of a job on Kafka. A quick core gains nothing after 15 s. */
  public static final long REHEARSAL_LIMIT_MS = 20_000;

  /**
   * A dry run ends so that the job's clock starts at most this long after its loading began. The
   * first output is promised 30 s after the submit.
   */
  public static final long DRY_RUN_LIMIT_MS = 26_000;

  /**
   * From one round of a dry run to the next. It is short, so that no backlog grows in it, and the
   * code of a start runs often.
   */
  public static final long ROUND_MS = 3000;

  /** A round has the batches that close in this time. */
  public static final long ROUND_BATCHES_MS = 2500;

  /** A job with fewer in a round has no dry run. Its rows wait for long intervals anyway. */
  public static final long LEAST_ROUND_BATCHES = 4;

  /** The workers set a round up this long before its origin. Meanwhile they report on the last. */
  public static final long ROUND_LEAD_MS = 300;

  /** Added to the first round's lead for each worker, since each is sent its own start. */
  public static final long FIRST_ROUND_MS_A_WORKER = 1;

  /**
   * A round is on time if all its batches were done this soon after their close. Such a round ends
   * the dry run, unless compilers still took over {@link #ROUND_COMPILING_MS}.
   */
  public static final long ROUND_ON_TIME_MS = 150;

  /** What nine workers in ten must stay under. A core that compiles more has nothing to spare. */
  public static final long ROUND_COMPILING_MS = 1000;

  /** Likewise for a round that is late. Further rounds would not make it quicker. */
  public static final long IDLE_COMPILING_MS = 150;

  /** The limit for a worker that joins a running job, which may be short of it. */
  public static final long LATE_LIMIT_MS = 3000;

  /** After so many records the compiler has seen the hot paths. */
  public static final long ENOUGH_RECORDS = 1_500_000;

  /**
   * Cold code keeps up with this many records a second on one core, and half as many on each
   * further.
   */
  public static final long COLD_RATE = 25_000;

  /** A worker is cold while its compilers want this much of its cores. */
  public static final int COLD_COMPILING_PERCENT = 10;

  /** Cold code excuses a lag up to this, which is what a job may take to catch up after a fault. */
  public static final long COLD_LAG_MS = 10_000;

  /**
   * A heavy job's clock waits this long for workers that still load it, since taking them in later
   * makes batches late.
   */
  public static final long HEAVY_GATHER_MS = 12_000;

  /** A job with this many workers does not miss one that finishes its rehearsal first. */
  public static final int MANY_WORKERS = 16;

  /**
   * Records are routed as if to at least so many lanes, so that the code is compiled for a real
   * shuffle.
   */
  public static final int LEAST_LANES = 8;

  /** The batches that a warm-up goes through again and again. */
  public static final int SAMPLE_BATCHES = 32;

  /** Partitions are taken until a batch has about this many records. */
  public static final long SAMPLE_RECORDS = 10_000;

  /** The most that a sample reads, since each costs a fetch. */
  public static final int SAMPLE_PARTITIONS = 16;

  /**
   * An upgrade waits this long for workers to load the new code, and then goes on without the slow
   * ones.
   */
  public static final long PRELOAD_LIMIT_MS = 8000;

  /** An upgrade that has not come by then has been given up. */
  public static final long PRELOAD_KEPT_MS = 60_000;

  /**
   * In an upgrade of a running job, the time for the workers' holds to be confirmed. As much again
   * is left for the record and its news.
   */
  public static final long UPGRADE_STEP_MS = 600;

  /** Added to {@link #UPGRADE_STEP_MS} for each worker, since each is asked. */
  public static final long UPGRADE_STEP_MS_A_WORKER = 1;

  /** The request for a hold is repeated within that time, in case it was lost. */
  public static final long UPGRADE_RESEND_MS = 200;

  /**
   * The earlier revisions that a running job may have. Workers keep each one's code loaded until a
   * checkpoint has passed it.
   */
  public static final int MAX_PREDECESSORS = 4;

  /** An upgrade is tried on the input of so many recent batches, if they have enough. */
  public static final int TRIAL_FIRST_BATCHES = 8;

  /** With fewer records than this, the search goes further back. */
  public static final long TRIAL_WANTED_RECORDS = 200;

  /** The search goes back no more batches than this, since the job may have been idle for long. */
  public static final int TRIAL_MAX_BATCHES = 4096;

  /** The trial runs on a coordinator, so its input is bounded in records. */
  public static final int TRIAL_MAX_RECORDS = 20_000;

  /** The most bytes of a trial's input. */
  public static final long TRIAL_MAX_BYTES = 32 << 20;

  /** The user waits for the trial, so it ends after this. */
  public static final long TRIAL_LIMIT_NANOS = 3_000_000_000L;

  /**
   * The parameters' files get this long to come from the store. The largest needs a few seconds.
   */
  public static final long TRIAL_FILES_MS = 15_000;

  /** The trial's batches grow up to this size. Its time is checked only between them. */
  public static final int TRIAL_STEP_RECORDS = 1024;

  /**
   * A change is tried on all stages unasked only up to this much checkpoint for each worker, since
   * loading it takes time from the job.
   */
  public static final long TRIAL_STATE_BYTES_A_WORKER = 64 << 20;

  /** Such a trial is given up after this, and the change is made untried. */
  public static final long TRIAL_PATIENCE_MS = 30_000;

  /** Likewise one that was asked for. */
  public static final long ASKED_TRIAL_PATIENCE_MS = 180_000;

  /** A change hangs if its batches take this long, beside {@link #TRIAL_SLOWDOWN}. */
  public static final long TRIAL_HANG_MS = 15_000;

  /** How many times longer than before they may take too, since new code is cold. */
  public static final int TRIAL_SLOWDOWN = 10;

  /** So few records say nothing of how many are rejected. */
  public static final long TRIAL_FEW_RECORDS = 10;

  /**
   * How long a new file waits for all workers to open it. One that takes longer opens it when a
   * batch needs it.
   */
  public static final long FILE_PATIENCE_MS = 30_000;

  private WarmUpTuning() {}
}

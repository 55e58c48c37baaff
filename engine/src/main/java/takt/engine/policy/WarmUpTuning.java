package takt.engine.policy;

/** How new code is tried and compiled before batches depend on it. */
public final class WarmUpTuning {
  /** Partitions are taken until a batch has about this many records. */
  public static final long SAMPLE_RECORDS = 10_000;

  /** The most that a sample reads, since each costs a fetch. */
  public static final int SAMPLE_PARTITIONS = 16;

  /** So many are read first, to estimate the size of a batch. */
  public static final int PROBED_PARTITIONS = 4;

  /** An upgrade is tried on the input of so many recent batches, if they have enough. */
  public static final int TRIAL_FIRST_BATCHES = 8;

  /** With fewer records than this, the search goes further back. */
  public static final long TRIAL_WANTED_RECORDS = 200;

  /** It ends here, since the job may have been idle for long. */
  public static final int TRIAL_MAX_BATCHES = 4096;

  /** The trial runs on a coordinator, so its input is bounded in records. */
  public static final int TRIAL_MAX_RECORDS = 20_000;

  /** It is bounded in bytes too. */
  public static final long TRIAL_MAX_BYTES = 32 << 20;

  /** The user waits for the trial, so it ends after this. */
  public static final long TRIAL_LIMIT_NANOS = 3_000_000_000L;

  /** The trial's batches grow up to this size. Its time is checked only between them. */
  public static final int TRIAL_STEP_RECORDS = 1024;

  /** So few records say nothing of how many are rejected. */
  public static final long TRIAL_FEW_RECORDS = 10;

  /**
   * How long a new file waits for all workers to open it. One that takes longer opens it when a
   * batch needs it.
   */
  public static final long FILE_PATIENCE_MS = 30_000;

  private WarmUpTuning() {}
}

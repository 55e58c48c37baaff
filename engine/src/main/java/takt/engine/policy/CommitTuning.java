package takt.engine.policy;

/** How far batches run ahead of their commit, and how the log is written. */
public final class CommitTuning {
  /**
   * The fewest batches that may be under way. A commit that is a second late then stops no worker
   * at 100 ms.
   */
  public static final int MIN_WINDOW = 12;

  /** The most, since each holds memory until it is committed. */
  public static final int MAX_WINDOW = 256;

  /** A checkpoint is taken at the far end of the window, so a wide one may hold little work. */
  public static final long WINDOW_WORK_MS = 300;

  /** Past this much in batches that are not yet committed or confirmed, no more are started. */
  public static final long OPEN_BYTES_A_LANE = 64 << 20;

  /**
   * Batches that the lanes may have begun and not finished. More would only push records out of the
   * cache.
   */
  public static final int LIVE_OVERLAP = 8;

  /** The same while their frames travel together. */
  public static final int CONVOY_OVERLAP = MIN_WINDOW;

  /**
   * Runs of empty batches that are announced and not committed. All travel in each piece of news.
   */
  public static final int MAX_LEAPS_AHEAD = 4;

  /** The time that an automatic group spans. Each costs the coordinator a message a worker. */
  public static final long GROUP_MS = 5000;

  /** Plans reach this far, which is well over what a takeover lasts. */
  public static final long PLANNED_AHEAD_MS = 10_000;

  /** The speed of a job without a schedule, until its first group has been measured. */
  public static final double FIRST_GUESS_BATCHES_A_MS = 0.2;

  /** Manifests share a write up to this size. A larger one goes alone. */
  public static final int ENTRY_BYTES = 256 << 10;

  /** At this many tail entries, commits wait for sealing. */
  public static final int MAX_TAIL = 1024;

  /**
   * Rows up to this size go into the manifest of a job that one worker computes. A block would cost
   * it more than all its other work.
   */
  public static final int MANIFEST_ROW_BYTES = 2048;

  /** So many entries are moved from the metastore into a block, which keeps the metastore small. */
  public static final int SEAL_ENTRIES = 64;

  /** Large entries are moved sooner, at this size. */
  public static final int SEAL_BYTES = 256 << 10;

  /** At so many pages of one level some are folded, since every commit rewrites their list. */
  public static final int FOLD_AT = 48;

  /** How many pages become one of the next level. */
  public static final int FOLD = 16;

  /** A write that has waited this long is reported at once, and not with the next heartbeat. */
  public static final long STALL_REPORT_MS = 500;

  /** How often a paused job, which makes no commits, looks for output that has expired. */
  public static final long PAUSED_EXPIRY_MS = 1000;

  /** Of the promised 400 ms, a record's own batch takes 100, and the reader needs some too. */
  public static final long ALLOWED_DELAY_MS = 250;

  /**
   * recent delay = max(latest delay, this x recent delay), at each batch. One of 3 s is forgotten
   * after 6 s.
   */
  public static final double DELAY_DECAY = 0.95;

  /** Repair slows down while the oldest uncommitted batch has been due for this long. */
  public static final long REPAIR_BEHIND_MS = 40;

  /**
   * Among so many places for a batch's rows, a worker looks for one with another holder in its own
   * attempt.
   */
  public static final int SHELVES_TRIED = 4;

  private CommitTuning() {}
}

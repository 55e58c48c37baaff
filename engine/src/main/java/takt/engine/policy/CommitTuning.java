package takt.engine.policy;

/** How far batches run ahead of their commit, and how the log is written. */
public final class CommitTuning {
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

  /** So many entries are moved from the metastore into a block, which keeps the metastore small. */
  public static final int SEAL_ENTRIES = 64;

  /** Large entries are moved sooner, at this size. */
  public static final int SEAL_BYTES = 256 << 10;

  /** At so many pages of one level some are folded, since every commit rewrites their list. */
  public static final int FOLD_AT = 48;

  /** How many pages become one of the next level. */
  public static final int FOLD = 16;

  /** Of the promised 400 ms, a record's own batch takes 100, and the reader needs some too. */
  public static final long ALLOWED_DELAY_MS = 250;

  /**
   * recent delay = max(latest delay, this x recent delay), at each batch. One of 3 s is forgotten
   * after 6 s.
   */
  public static final double DELAY_DECAY = 0.95;

  private CommitTuning() {}
}

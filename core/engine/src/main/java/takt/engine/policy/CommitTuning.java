package takt.engine.policy;

/** How far batches run ahead of their commit, and how the log is written. */
public final class CommitTuning {
  /**
   * How many batches workers may run beyond the last commit, unless they are so long or so heavy
   * that a checkpoint at their end would be late.
   */
  public static final int MIN_WINDOW = 12;

  /** Slow writes widen the window up to this. Only light batches widen it further. */
  public static final int MAX_WINDOW = 256;

  /**
   * The most work of the busiest lanes that a widened window may hold, since a checkpoint is taken
   * only at its far end.
   */
  public static final long WINDOW_WORK_MS = 1000;

  /**
   * Only the first batch of a window may close later than this from now. A commit that is a second
   * late then stops no worker.
   */
  public static final long WINDOW_AHEAD_MS = 1200;

  /** This much lineage counts as a microsecond of work, since it takes longer to commit. */
  public static final long LINEAGE_BYTES_A_MICRO = 16;

  /**
   * A batch that is run counts as at least this much work, which is about what its commit costs.
   */
  public static final long LEAST_BATCH_MICROS = 50;

  /** A finished batch range widens the window by at most this many times its own length. */
  public static final int WINDOW_GROWTH = 3;

  /** The most batches that one commit passes over, which keeps frames' keys from overflowing. */
  public static final long LONGEST_LEAP = 1L << 32;

  /**
   * Past this much in batches that are not yet committed or confirmed, no more are read. Later
   * stages stop at twice as much.
   */
  public static final long OPEN_BYTES_A_LANE = 64 << 20;

  /** A heap that is not this many times the bytes of all lanes lowers them. */
  public static final int HEAP_TO_OPEN_BYTES = 8;

  /**
   * Reading also stops once the owner of a hot key would hold this part of a heap in shuffle
   * buffers from all workers. Later stages stop at twice as much.
   */
  public static final int HEAP_TO_HOT_BYTES = 4;

  /** What a batch counts as beside its shuffle buffers and rows. */
  public static final long BARE_BATCH_BYTES = 4 << 10;

  /**
   * A lane's task takes on no further batch after this long. That is several times what a shuffle
   * costs a worker among hundreds, and other stages wait no longer for the lane.
   */
  public static final long TASK_MS = 50;

  /** Nor after so many batches, so that the loop takes in its results within milliseconds. */
  public static final int TASK_BATCHES = 512;

  /** Nor once it has made this part of {@link #OPEN_BYTES_A_LANE}. */
  public static final int TASKS_IN_MEMORY = 16;

  /**
   * A lane's stage is at most so many full tasks ahead of the last stage. More would only push
   * records out of the cache.
   */
  public static final int TASKS_AHEAD = 8;

  /**
   * The time that a group of batches spans unless the user sets its size. Each costs the
   * coordinator a message a worker.
   */
  public static final long BATCH_GROUP_MS = 5000;

  /** Plans reach this far, which is well over what a takeover lasts. */
  public static final long PLANNED_AHEAD_MS = 10_000;

  /**
   * The assumed speed of a job without a schedule, until its first group of batches has been
   * measured.
   */
  public static final double FIRST_GUESS_BATCHES_A_MS = 0.2;

  /** Manifests share a write up to this size. A larger one goes alone. */
  public static final int ENTRY_BYTES = 256 << 10;

  /**
   * That size is judged by an upper bound, which for the tiny manifests of sparse history is about
   * five times the truth. So a write that has this many may go on to a bound of {@link
   * #ENTRY_BYTES_OF_MANY}, which any metastore takes. See journal/decisions/sparse-backtests.md.
   */
  public static final int MANY_MANIFESTS = 512;

  public static final int ENTRY_BYTES_OF_MANY = 3 * ENTRY_BYTES;

  /** At this many tail entries, commits wait for sealing. */
  public static final int MAX_TAIL = 1024;

  /** At this many, entries are joined. A seal that is merely slow seldom lets so many pile up. */
  public static final int PACK_AT = 512;

  /** The most entries that become one. */
  public static final int PACK = 128;

  /**
   * Commits also wait at this size. A manifest with a model and its rows needs no second disk,
   * while sealing does, so the metastore would otherwise take in hundreds of megabytes.
   */
  public static final long MAX_TAIL_BYTES = 8 << 20;

  /**
   * The active jobs get equal shares of this, if those are smaller. A lost host makes all of them
   * wait at once, and a member has a heap of 1 GiB and several snapshots on a disk of as much.
   */
  public static final long ALL_TAILS_BYTES = 64 << 20;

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

  /**
   * A write that has waited this long is reported at once, and not with the next heartbeat. A lag
   * is reported this often.
   */
  public static final long STALL_REPORT_MS = 500;

  /** How often a job looks for output that has expired, and for anchors that it can do without. */
  public static final long EXPIRY_MS = 1000;

  /**
   * A batch is late if it is committed longer than this after its close. Of the promised 400 ms, a
   * record's own batch takes 100, and the reader needs some too.
   */
  public static final long ALLOWED_DELAY_MS = 250;

  /**
   * recent delay = max(latest delay, this x recent delay), at each batch. One of 3 s is forgotten
   * after 6 s.
   */
  public static final double DELAY_DECAY = 0.95;

  /** Repair has its full pace while batches are committed this soon after their close. */
  public static final long AMPLE_MS = 40;

  /**
   * It has its least from this delay on, plus what the interval has beyond 100 ms. That leaves a
   * batch as much again for a fault.
   */
  public static final long TIGHT_MS = 160;

  /** That is 2 MB a second of blocks, and 4 of state. */
  public static final double LEAST_REPAIR_SHARE = 0.05;

  /** Repair counts as held back while batches leave it less than this share. */
  public static final double HELD_BACK_SHARE = 0.5;

  /** From half of this time on, the pace of repair that is held back rises, until all of it. */
  public static final long REPAIR_PATIENCE_MS = 30_000;

  /** It then has this share on full cores too. That is 6 MB a second of blocks, and 12 of state. */
  public static final double ASSURED_REPAIR_SHARE = 0.15;

  /** Of the CPU time that a worker has left, repair never counts on this much. */
  public static final int KEPT_MILLICORES = 300;

  /** About what repair takes of a rented core at its full pace. */
  public static final int REPAIR_MILLICORES = 600;

  /** A member with no partner in step leaves most of the blocks' repair to their other holders. */
  public static final double LONE_REPAIR_SHARE = 0.25;

  /**
   * How many shelves a worker tries for a batch's rows, to find one with a second holder in its own
   * attempt.
   */
  public static final int SHELVES_TRIED = 4;

  /** A lull ends this long before the next close, since what is begun in it has to end too. */
  public static final long LULL_MARGIN_MS = 15;

  private CommitTuning() {}
}

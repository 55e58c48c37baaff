package takt.engine.policy;

/** How an attempt gathers its workers, and rebuilds what they lack. */
public final class RecoveryTuning {
  /**
   * How long a job that runs nowhere waits if as many workers are missing as are ready. The wait is
   * in proportion to missing / ready.
   */
  public static final long GATHER_MS = 3000;

  /**
   * Added to the wait, for each ready worker, while others are loading. The slowest of many is
   * slower, and the attempt that would add it later costs more.
   */
  public static final long LOAD_MS_A_WORKER = 12;

  /** A job starts after this on whatever workers it has. */
  public static final long LONGEST_WAIT_MS = 20_000;

  /** Time for a first attempt to be planned and set up. */
  public static final long LEAD_MS = 1200;

  /** Added to {@link #LEAD_MS} for each worker, since each is sent its own start. */
  public static final long LEAD_MS_A_WORKER = 5;

  /** A new leader has this long to take over a running attempt. Then it starts another. */
  public static final long ADOPT_MS = 1000;

  /**
   * A new parameter waits this long for a rebuild, which should end within the promised 10 s.
   * Values that came more often than a rebuild takes would otherwise keep it from ever ending. The
   * wait doubles each time that it has been too short.
   */
  public static final long REBUILD_SPARED_MS = 10_000;

  /** The pause before an attempt that could not read its source is tried again. */
  public static final long RETRY_SOURCE_MS = 1000;

  /**
   * A batch range ends at this many records for each lane. That is tens of milliseconds of work,
   * beside which its shuffles cost little.
   */
  public static final long BATCH_RANGE_RECORDS_A_LANE = 16_000;

  /**
   * A batch range has at most so many. Iterations share one too, since the lineage has each model.
   */
  public static final int BATCH_RANGE_BATCHES = 64;

  /**
   * If no larger share of the key groups is rebuilt, all of those are spread, also from workers
   * that are up. It is also what the others' load may grow by.
   */
  public static final double SPREAD_SHARE = 1.0 / 16;

  /** Batch ranges that may be under way, unless they take too much memory. */
  public static final int BATCH_RANGES_OPEN = 8;

  /**
   * The chunks that are fetched at once for each lane: enough to keep it busy while the next are on
   * their way.
   */
  public static final int FETCHES_A_LANE = 6;

  /**
   * Kept shuffle buffers that are smaller than this on average are copied into one buffer, since
   * each buffer costs memory of its own.
   */
  public static final int JOIN_BELOW_MEAN_BYTES = 2048;

  /** How long a block must stay missing, since a worker may be slow to answer. */
  public static final long LOST_AFTER_MS = 1000;

  /** When nothing is left, replays that failed are tried again: the input may have come back. */
  public static final long FALLBACK_RETRY_MS = 30_000;

  /**
   * The most memory that the lineage of a rebuild may take on the coordinator while the starts are
   * written.
   */
  public static final long MAX_LINEAGE_BYTES = 400 << 20;

  /**
   * The limit on batches × workers in a fallback. Writing the starts takes about 4 microseconds for
   * each, on the loop that must also renew the leader's lease.
   */
  public static final long MAX_FALLBACK_POINTS = 200_000;

  /** How long a fallback replays before its speed is used to estimate its end. */
  public static final long REPLAY_JUDGED_MS = 1000;

  /** A fallback begins anew on more workers only if that saves this much time. */
  public static final long WIDENING_GAIN_MS = 2000;

  /**
   * The ended attempts whose uncommitted blocks are still named for removal. The list travels in
   * every start.
   */
  public static final int SPENT_KEPT = 8;

  /** A heartbeat names so many missing blocks, which is enough to see a loss and keeps it small. */
  public static final int MISSING_BLOCKS_NAMED = 3;

  /**
   * Followers carry on through a recovery, but not once the job has gone on without this worker.
   */
  public static final long LEFT_OUT_MS = 5_000;

  private RecoveryTuning() {}
}

package takt.engine.policy;

/** When checkpoints are taken, and how fast they are written. */
public final class CheckpointTuning {
  /** A checkpoint is spread over at most three quarters of this, however rare they are. */
  public static final long LONGEST_PLANNED_MS = 20_000;

  /**
   * The shortest life of a checkpoint. Its 4/7 are a gap of 5 s before a delta. With less,
   * checkpoints would cost more than they save.
   */
  public static final long MIN_LIFE_MS = 8750;

  /** The shortest life where kept shuffle buffers would not last that long. */
  public static final long MIN_LIFE_WITHOUT_ROOM_MS = 3000;

  /**
   * The busiest lanes' work that may lie between one checkpoint's start and the time when the next
   * counts. Cold, and beside live work, a replay takes twice that.
   */
  public static final long WORK_MICROS = 1_000_000;

  /**
   * The allowed work where the user has set the time between checkpoints. It keeps a rebuild inside
   * the promised 10 s.
   */
  public static final long MOST_WORK_MICROS = 4_000_000;

  /** An order runs ahead of its batch by this part of the time between checkpoints at most. */
  public static final int LEADS_A_GAP = 4;

  /** A checkpoint is due once a recovery would hold this much lineage, however light the work. */
  public static final long DUE_LINEAGE_BYTES = 64 << 20;

  /** At this much, batches wait until it counts. A coordinator has a heap of 2 GiB. */
  public static final long MOST_LINEAGE_BYTES = 2 * DUE_LINEAGE_BYTES;

  /** It is also due after so many manifests, since the leader's loop goes through them all. */
  public static final int DUE_MANIFESTS = 50_000;

  /** A job that is this far behind needs its cores more than an early checkpoint. */
  public static final long BACKLOG_MS = 500;

  /** How long a backlog may put a checkpoint off. A backlog that lasts needs checkpoints most. */
  public static final long POSTPONED_MS = 5000;

  /** A piece is rewritten at least this often, since the older checkpoint holds back the input. */
  public static final long OLDER_KEPT_MS = 300_000;

  /** After a host has returned, its holders are left this long to copy what they have missed. */
  public static final long REGAINED_HOST_MS = 300_000;

  /** They are then asked about this many blocks at a time, which is one message to each. */
  public static final int AWAITED_COPIES = 512;

  /** A batch's work is a moving average, in which the newest has 1 / this of the weight. */
  public static final int SMOOTHED_BATCHES = 16;

  /**
   * With pairs, checkpoints end at multiples of this power of two, so that the second committer
   * knows where they may end. It is less where so many batches would make a checkpoint late.
   */
  public static final int PAIRED_ALIGNMENT = 16;

  /** An iterative job's replay can take a checkpoint at points that were run this far apart. */
  public static final long SAVABLE_MS = 500;

  /** The most deltas in a row. A recovery has to load them all. */
  public static final int MAX_DELTAS = 7;

  /**
   * A state is rewritten in pieces of this size a lane, which take it about half a second, or of
   * half the memory that its worker has for state if that is less.
   */
  public static final long PIECE_BYTES_A_LANE = 64 << 20;

  /** A state of which this many fit in a piece costs next to nothing to rewrite. */
  public static final int SMALL_STATES_A_PIECE = 64;

  /** A checkpoint slows down while the oldest uncommitted batch has been due for this long. */
  public static final long GIVE_WAY_BEHIND_MS = 160;

  /**
   * A checkpoint begins this many times slower than planned, and quickens while batches are on
   * time.
   */
  public static final double FIRST_SLOWDOWN = 4;

  /** The same where kept shuffle buffers may overflow, after which any loss rebuilds all state. */
  public static final double FIRST_SLOWDOWN_WITHOUT_ROOM = 2;

  /** The pace that it returns to falls to about a third for each such time that it is behind. */
  public static final long SLOWING_MS = 100;

  /** Afterwards it triples again in about this time. */
  public static final long QUICKENING_MS = 8000;

  /**
   * How much longer than planned a checkpoint may take, to give way to a backlog or a recovery.
   * After that it is written flat out, since each batch adds to what a loss would replay.
   */
  public static final long GRACE_MS = 8000;

  /** A member that has just lost its partner has at least this much of that grace left. */
  public static final long LONE_GRACE_MS = GRACE_MS / 2;

  /** How often an overdue checkpoint makes sure that the output which it waits for still exists. */
  public static final long SEEK_OUTPUT_MS = 2000;

  /** Chunks that may be on their way to their holders before the next slice waits. */
  public static final long OPEN_BYTES_A_LANE = 2 << 20;

  /** For its pace, a guess at a delta's size counts as much as having written this share of it. */
  public static final double GUESS_WEIGHT = 0.1;

  /** The slowest pace, so that a small checkpoint is not drawn out. */
  public static final long MIN_BYTES_A_MS = 300;

  /** A slice takes one more step for each time that the checkpoint is this far behind its pace. */
  public static final long LAG_MS_A_STEP = 100;

  /** The most steps in a slice, since a slice keeps its lane from the next batch. */
  public static final long MAX_STEPS = 12;

  /** An overdue slice ends at this size, however many steps it may take. */
  public static final long MAX_SLICE_BYTES = 16 << 20;

  /** A slice that is due waits this long for a lull, and then goes beside the batches. */
  public static final long LULL_PATIENCE_MS = 400;

  /** How soon a checkpoint that has to wait looks again. */
  public static final long POLL_MS = 50;

  private CheckpointTuning() {}
}

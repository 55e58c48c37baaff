package takt.engine.policy;

/** When checkpoints are taken, and how fast they are written. */
public final class CheckpointTuning {
  /**
   * How much longer than planned a checkpoint may take, to give way to a backlog or a recovery.
   * After that it is written flat out, since each batch adds to what a loss would replay.
   */
  public static final long GRACE_MS = 8000;

  /** Chunks that may be on their way to their holders before the next slice waits. */
  public static final long OPEN_BYTES_A_LANE = 2 << 20;

  /** The slowest pace, so that a small checkpoint is not drawn out. */
  public static final long MIN_BYTES_A_MS = 300;

  /** A slice takes one more step for each time that the checkpoint is this far behind its pace. */
  public static final long LAG_MS_A_STEP = 100;

  /** A slice keeps its lane from the next batch, so it takes no more steps. */
  public static final long MAX_STEPS = 12;

  /** An overdue slice ends at this size, however many steps it may take. */
  public static final long MAX_SLICE_BYTES = 16 << 20;

  /** How soon a checkpoint that has to wait looks again. */
  public static final long POLL_MS = 50;

  private CheckpointTuning() {}
}

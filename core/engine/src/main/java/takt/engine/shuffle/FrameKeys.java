package takt.engine.shuffle;

/**
 * Names the points at which frames are exchanged. Keys sort by batch, then in the order of a
 * batch's life.
 */
public final class FrameKeys {
  /** The committer's latest news, of which only the newest matters. */
  static final long NEWS = -1;

  /** Checkpoints outlast their batch's commit, so their keys lie above all batches'. */
  static final long FIRST_CHECKPOINT = 1L << 62;

  private static final int POINTS = 1 << 16;

  private FrameKeys() {}

  /** Moved key groups, before the first batch that runs. */
  public static long handover(long batch) {
    return batch * POINTS;
  }

  /** The carry that this batch waits for. */
  public static long carry(long batch) {
    return batch * POINTS + 1;
  }

  /** The first hop of a shuffle into a stage, or into its second round. */
  public static long shuffle(long batch, int stage, boolean secondRound) {
    return batch * POINTS + ShuffleGrid.MAX_HOPS * (2L * stage + (secondRound ? 1 : 0));
  }

  /** A worker's receipt for a batch range that begins with this batch. */
  public static long receiptFrom(int rank, long batch) {
    return batch * POINTS + POINTS / 2 + rank;
  }

  public static long partial(long batch) {
    return receipt(batch) - 1;
  }

  static long batchOf(long key) {
    return key / POINTS;
  }

  /** A batch's last key. */
  public static long receipt(long batch) {
    return batch * POINTS + POINTS - 1;
  }

  public static long checkpoint(long batch) {
    return FIRST_CHECKPOINT + batch;
  }
}

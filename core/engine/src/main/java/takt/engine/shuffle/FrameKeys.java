package takt.engine.shuffle;

/**
 * Names the points at which frames are exchanged. Keys sort by batch, then in the order of a
 * batch's life.
 */
public final class FrameKeys {
  /** The committer's latest news, of which only the newest matters. */
  public static final long NEWS = -1;

  /** A message to a place's members, which is not kept. */
  static final long PARTNER = -2;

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

  /** Which point of its batch's life a key names. */
  static int pointOf(long key) {
    return (int) (key % POINTS);
  }

  /** The same point of the last of so many batches, if there are any. */
  static long lastOf(long key, long batches) {
    return key + Math.max(0, batches - 1) * POINTS;
  }

  static boolean isOfBatch(long key) {
    return key >= 0 && key < FIRST_CHECKPOINT;
  }

  /** Whether its frames are of a shuffle or a handover, and so may be large. */
  static boolean hasRecords(long key) {
    return isOfBatch(key) && pointOf(key) < POINTS / 2 && key != carry(batchOf(key));
  }

  /** The batch whose code makes a key's frames, or -1 if none does. */
  static long madeIn(long key) {
    long batch = batchOf(key);
    if (!isOfBatch(key) || key == handover(batch)) {
      return -1;
    }
    return key == carry(batch) ? batch - 1 : batch;
  }

  /** A batch's last key. */
  public static long receipt(long batch) {
    return batch * POINTS + POINTS - 1;
  }

  public static long checkpoint(long batch) {
    return FIRST_CHECKPOINT + batch;
  }
}

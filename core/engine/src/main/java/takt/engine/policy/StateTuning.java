package takt.engine.policy;

/** What state may take of a worker's memory and disk. */
public final class StateTuning {
  /**
   * The part of a heap's room for state that entries may fill before some go to disk. The rest is
   * for the places that evicted entries leave.
   */
  public static final double MEMORY_SHARE = 0.8;

  /**
   * A heap's room for state is this share of it, less {@link #OTHER_HEAP_BYTES}. The rest is for
   * the young generation.
   */
  public static final double HEAP_SHARE = 0.85;

  /** What a worker holds without state, and the margin within which its heap counts as full. */
  public static final long OTHER_HEAP_BYTES = 120 << 20;

  /** The least room, if that is under half of the heap. */
  public static final long LEAST_ROOM_BYTES = 20 << 20;

  /** State leaves this share of a disk to blocks, without which nothing is committed. */
  public static final double SPARED_DISK_SHARE = 0.1;

  /** That is enough on any disk. */
  public static final long MOST_SPARED_BYTES = 4L << 30;

  /** The disk's room is looked at after so many bytes. */
  public static final long UNMEASURED_BYTES = 4 << 20;

  /**
   * A handover is held in memory at both ends. A worker whose state does not fit there gives at
   * most this much in one, and has more rebuilt from the checkpoint.
   */
  public static final long MOST_HANDED_OVER_BYTES = 64 << 20;

  /**
   * A lane waits this long for what it has borrowed, and {@link #SLOWEST_READ_MS} for each read.
   * Then its state counts as lost, so that the job can fall back on an older checkpoint.
   */
  public static final long BORROWED_PATIENCE_MS = 4000;

  /** The time of a spinning disk, so that many reads at once do not seem to hang. */
  public static final long SLOWEST_READ_MS = 10;

  /** The pause before borrowed chunks are copied, and after one could not be. */
  public static final long COPY_PAUSE_MS = 1000;

  private StateTuning() {}

  /**
   * Clients' reads of keys get this much of a lane, in {@linkplain takt.runtime.KeyEntries#work
   * look-ups} of about 0.2 µs: a tenth of its time.
   */
  public static final int READ_WORK_A_MS = 500;

  /** About 1 ms, after which a batch may have the lane again. */
  public static final int READ_WORK_A_TASK = 5_000;

  /** What any read counts as, since it wakes the lane and may wait for the disk. */
  public static final int LEAST_READ_WORK = 250;

  /** For each lane. */
  public static final int MAX_WAITING_READS = 1_000;
}

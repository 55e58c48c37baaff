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

  private StateTuning() {}
}

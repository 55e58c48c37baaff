package takt.store;

import takt.base.Fence;
import takt.store.placement.Shelves;

/**
 * A block's name. Two different blocks have the same name only if both are substitutes for one
 * block, or if the metastore was put back from a copy between them.
 *
 * @param shelf decides, with the roster, which workers hold the copies; see {@link
 *     takt.store.placement.Shelves}
 * @param index tells apart blocks that are alike in all else
 */
public record BlockId(long job, Fence fence, Kind kind, long batch, int shelf, int index) {
  /**
   * Set in the index of a chunk that a new owner can borrow. That is only a hint: without it the
   * chunk is loaded.
   */
  public static final int BORROWABLE = 1 << 30;

  /** The index of a paired attempt's output has this bit, and then its place and its seat. */
  private static final int OF_MEMBER = 1 << 30;

  private static final int SEAT_BITS = 15;
  private static final int SEAT_MASK = (1 << SEAT_BITS) - 1;

  /** What a block holds. Each kind has a trim mark of its own. */
  public enum Kind {
    OUTPUT,
    CHECKPOINT,
    LINEAGE,
    CODE
  }

  /** Whether this is the id of a job's dry run, whose blocks are confirmed and never kept. */
  public static boolean isDry(long job) {
    return job < 0;
  }

  public static int indexOfMember(int place, int seat) {
    return OF_MEMBER | place << SEAT_BITS | seat;
  }

  /** The seat of the worker that made this block of output, which is no substitute. */
  public int maker() {
    return index >= OF_MEMBER ? index & SEAT_MASK : index;
  }

  /** Likewise the place whose rows it has. Without pairs that is the seat. */
  public int place() {
    return index >= OF_MEMBER ? index >> SEAT_BITS & SEAT_MASK : index;
  }

  /** Whether it is a part of a checkpoint's state, and not its index. */
  public boolean isChunk() {
    return kind == Kind.CHECKPOINT && index >= 0;
  }

  public boolean isBorrowable() {
    return isChunk() && (index & BORROWABLE) != 0;
  }

  public boolean isSubstitute() {
    return kind == Kind.OUTPUT && index < 0;
  }

  BlockId withIndex(int other) {
    return new BlockId(job, fence, kind, batch, shelf, other);
  }

  /** See {@link BlockRef#mirror}. */
  public BlockId mirror() {
    return new BlockId(job, fence, kind, batch, Shelves.otherSide(shelf), index);
  }
}

package takt.engine.protocol;

import java.util.List;
import takt.base.Fence;
import takt.base.Message;
import takt.runtime.ShuffleBuffer;

/**
 * The messages that copy key groups to their next lanes while batches run, so that the move itself
 * carries only the latest changes. Any may be lost, which costs only time.
 */
public final class CopyAhead {
  private CopyAhead() {}

  /**
   * @param lane its index on that worker
   */
  public record Target(int group, int seat, int lane) {}

  /**
   * Has a worker keep copies of some of its key groups up to date, for as long as it is repeated.
   *
   * @param number tells it from the attempt's other orders
   */
  @Message(tag = 116)
  public record Order(long epoch, long job, Fence fence, long number, List<Target> targets) {}

  /**
   * What committed batches have changed in a key group.
   *
   * @param sinceBatch the batch that the copy must have reached, or -1 if this is all the state
   * @param reached what the copy then is
   */
  @Message(tag = 117)
  public record Piece(
      long job, Fence fence, long sinceBatch, Copy reached, List<ShuffleBuffer> chunks) {}

  /** A piece has been loaded. */
  @Message(tag = 118)
  public record Loaded(long job, Fence fence, Copy reached) {}

  /** Tells the leader that all copies of an order are nearly up to date. */
  @Message(tag = 119)
  public record Ready(long job, Fence fence, long number, int seat) {}

  /**
   * A key group's state in a lane that does not run it.
   *
   * @param throughBatch it has all changes up to this batch, and may have some later committed ones
   */
  public record Copy(int group, int lane, long throughBatch) {}
}

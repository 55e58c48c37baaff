package takt.store;

import takt.base.Fence;

/**
 * Says for which of 64 consecutive batches one attempt's output was committed. No manifest will
 * ever name another attempt's output of those batches.
 *
 * @param window the first batch, divided by 64
 * @param batches a bit for each, the first lowest
 */
public record Winners(Fence fence, long window, long batches) {
  public static Winners of(Fence fence, long batch) {
    return new Winners(fence, windowOf(batch), 1L << (batch % Long.SIZE));
  }

  public static long windowOf(long batch) {
    return batch / Long.SIZE;
  }

  /** Whether both are about the same attempt and batches, so that they can be {@link #joined}. */
  public boolean isLike(Winners other) {
    return window == other.window && fence.equals(other.fence);
  }

  public Winners joined(Winners other) {
    return new Winners(fence, window, batches | other.batches);
  }

  public boolean beats(BlockId id) {
    return !fence.equals(id.fence()) && (batches & of(fence, id.batch()).batches) != 0;
  }
}

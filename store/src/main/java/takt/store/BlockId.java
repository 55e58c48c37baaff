package takt.store;

import takt.base.Fence;

/**
 * A block's name. No two different blocks ever get the same one.
 *
 * @param shelf decides, with the roster, which workers hold the copies; a checkpoint's shelf is its
 *     key group
 * @param index tells apart blocks that are alike in all else
 */
public record BlockId(long job, Fence fence, Kind kind, long batch, int shelf, int index) {
  /** What a block holds. Each kind has a floor of its own. */
  public enum Kind {
    OUTPUT,
    CHECKPOINT,
    LINEAGE,
    CODE
  }
}

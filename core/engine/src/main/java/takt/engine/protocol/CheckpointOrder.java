package takt.engine.protocol;

import takt.base.Wire;
import takt.engine.log.CheckpointShards;
import takt.runtime.codec.Hashes;

/**
 * Orders the checkpoint after a batch. That batch is at the far end of the window, or the window is
 * still shut, so no worker has started a later one when it hears this. Once that batch is
 * committed, the order may outlast its attempt.
 *
 * @param sinceBatch the layer to build on, or -1
 * @param rewritten the checkpoint shards that are saved whole
 * @param atMs when it was given, by the cluster's clock
 * @param rosterVersion of the roster under which it was given
 * @param spreadMs the time to spread its writes over; 0 for no pauses
 * @param side that of the checkpoint shards up to the end of {@code rewritten}. The rest stay on
 *     the other.
 */
public record CheckpointOrder(
    long batch,
    long sinceBatch,
    CheckpointShards rewritten,
    long atMs,
    long rosterVersion,
    long spreadMs,
    int side) {
  public long sinceBatchOf(int group) {
    return rewritten.has(group) ? -1 : sinceBatch;
  }

  /** Tells apart two committers' orders for one batch. Never 0. */
  public long hash() {
    byte[] bytes = Wire.encode(this);
    return Hashes.of(0, bytes, 0, bytes.length) | 1;
  }

  public int sideOf(int group) {
    return CheckpointShards.of(group) < rewritten.end() ? side : 1 - side;
  }
}

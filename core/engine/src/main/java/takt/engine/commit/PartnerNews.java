package takt.engine.commit;

import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.Message;
import takt.store.BlockRef;

/**
 * What a member tells its partner about storing and committing. Any may be lost: the partner then
 * does the work itself, or asks again.
 *
 * @param stored a block of output that the sender has made durable
 * @param commits what the sender's committer has announced
 * @param awaitsCopiesThrough the batch of a checkpoint that waits for the receiver's output to have
 *     all its copies, or {@link #NONE}
 * @param hasCopiesThrough the answer to that, or {@link #NONE}
 */
@Message(tag = 631)
public record PartnerNews(
    long job,
    Fence fence,
    int seat,
    @Nullable Stored stored,
    @Nullable CommitNews commits,
    long awaitsCopiesThrough,
    long hasCopiesThrough) {
  public static final long NONE = Long.MIN_VALUE;

  /**
   * @param digest of its rows and of the cuts that they were made from, which decide their order.
   *     The partner names it only for rows with the same.
   * @param tookMs from the put until it was durable
   */
  public record Stored(BlockRef block, long digest, long tookMs) {}
}

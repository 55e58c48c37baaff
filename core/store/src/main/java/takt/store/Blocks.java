package takt.store;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import takt.base.Roster;

/**
 * Writes and reads blocks wherever their copies are. Any node or client has one. Used on the loop;
 * callbacks come later, on the loop.
 */
public interface Blocks {
  /** Tells of a newer roster. Requests under way move to the new holders. */
  void use(Roster roster);

  /**
   * Stores a block, and keeps trying until it has all its copies or is cancelled. Takes over the
   * caller's reference to the bytes. A block that {@link TrimMarks} let go before it is durable is
   * {@linkplain Put#ifDropped dropped}; one that they let go later counts as copied.
   *
   * @param durable called once the block is fsynced on two holders, on two hosts if its holders
   *     span two; on one if one copy was asked for, or the cluster has only one worker. Lineage,
   *     code and imported state also wait while the roster {@linkplain Roster#lacksSecondHost lacks
   *     a second host}
   * @param copied called after that, once it is fsynced on all its holders
   */
  Put put(BlockId id, ByteBuf bytes, Consumer<BlockRef> durable, Runnable copied);

  /**
   * Calls back once repair has brought a block of output, or a substitute, to all its holders, or
   * {@link TrimMarks} have let it go.
   */
  Request awaitCopies(BlockRef output, Runnable copied);

  /**
   * Fetches a block from any worker that has a matching copy, and keeps trying until one does or it
   * is cancelled. The callback must release the bytes. Output that has no copy in reach is asked to
   * be made again, and the bytes are then those of its {@link BlockRef#substitute}.
   */
  Request get(BlockRef ref, Consumer<ByteBuf> found);

  /**
   * Like {@link #get}, for at most so many bytes from an offset, and nobody holds the whole block.
   * The callback is told which block they are of: this one or a substitute. The caller must check
   * them against that one's checksum. Needs the roster's level 5.
   */
  Request getSlice(BlockRef ref, int offset, int sliceBytes, BiConsumer<BlockRef, ByteBuf> found);

  /**
   * Like {@link #get}, for parts of many blocks that are no output, with one message to each
   * holder. A block's checksum does not cover its parts, so the caller must check them.
   */
  Request getParts(List<BlockPart> parts, Consumer<List<byte[]>> found);

  /**
   * Finds out whether each of some blocks has a sound copy with one of its holders, who reads it.
   * The answer may be false just because holders are down, or copies are on their way to them.
   *
   * @param isWanted once this says false, the check ends without an answer
   */
  void check(List<BlockRef> refs, BooleanSupplier isWanted, Consumer<Boolean> allSound);

  /**
   * Has every worker read its copy of a block of output, or of a substitute, so that no more slices
   * come from a damaged one. Calls back once all have answered, or have had seconds to.
   */
  void doubt(BlockRef output, Runnable done);

  /**
   * Gives those of some blocks that no worker that answers can serve, and that {@link TrimMarks}
   * have not let go. Unlike {@link #check} it reads nothing, and also finds copies that are not
   * with their holders.
   */
  void search(List<BlockRef> refs, Consumer<List<BlockRef>> lacking);

  /**
   * Says that a reader has all of a job's committed output, and waits for more. Until soon after
   * this is cancelled, workers push the job's output here as they store it, and a {@link #get} of
   * such a block needs no fetch.
   */
  default Request expect(long job) {
    return expect(job, seat -> true);
  }

  /** Like {@link #expect(long)}, for the output of some workers. */
  default Request expect(long job, IntPredicate seats) {
    return Request.NONE;
  }

  /**
   * Tells of each block of a job that is pushed here. It may never be committed, and counts only if
   * a manifest names this very reference. The bytes are shared, and must not be changed.
   */
  default Request onPush(long job, BiConsumer<BlockRef, byte[]> listener) {
    return Request.NONE;
  }

  /** For a few seconds, a {@link #get} finds a job's output in memory if it was just put here. */
  default void keepOwnOutput(long job) {}

  /**
   * The blocks that {@link #get} still waits for, after asking every worker in reach. Output comes
   * last.
   */
  List<BlockId> missing();

  /** What was last heard of the making of missing output, as a sentence for users; or empty. */
  default String recomputing(BlockId block) {
    return "";
  }

  /**
   * The seats of holders that puts wait for, and that have not answered on any path for seconds.
   */
  int[] silentHolders();

  /** The workers that hold a shelf's copies under the current roster, best first. */
  int[] holders(int shelf);

  /**
   * A shelf whose first holder is this seat. Successive turns spread the other copies over its
   * neighbours.
   */
  int shelfOf(int seat, long turn);

  /** A call that is under way. */
  interface Request {
    Request NONE = () -> {};

    /** No callback comes after this. */
    void cancel();
  }

  /** A put that is under way. */
  interface Put extends Request {
    /** Sets what is called, in place of the put's callbacks, if its block is dropped. */
    void ifDropped(Runnable dropped);
  }
}

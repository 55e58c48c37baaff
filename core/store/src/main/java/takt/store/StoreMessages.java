package takt.store;

import io.netty.buffer.ByteBuf;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.base.Added;
import takt.base.Message;

/**
 * What block clients and servers say to each other.
 *
 * <p>A ticket is a number that the asker never uses again. It stands for a question to one
 * incarnation of one worker, so an answer can never be credited to a later one. A question that
 * leads to a confirmation names the worker, because another may have taken over its address.
 */
public final class StoreMessages {
  private StoreMessages() {}

  /** What a server has of a block. */
  public enum Status {
    /** It is fsynced here. */
    STORED,
    /** It is on its way to the disk. */
    WRITING,
    /** It is not here: send it. */
    ABSENT,
    /** It is not here, and cannot be taken now. */
    REFUSED,
    /** Nobody needs it any more. */
    TRIMMED
  }

  @Message(tag = 30)
  public record Put(String worker, long ticket, BlockRef ref, ByteBuf bytes) {}

  /** Asks what became of puts. */
  @Message(tag = 31)
  public record Ask(String worker, long[] tickets, List<BlockRef> refs) {}

  /** Answers an {@link Ask} if {@code asked}, and otherwise some {@link Put}s. */
  @Message(tag = 32)
  public record Receipts(boolean asked, long[] tickets, List<Status> statuses) {}

  /**
   * Answered by {@link Fetched} or {@link NotHere}.
   *
   * @param sliceBytes unless it is 0, at most so many bytes from the offset are wanted, unchecked
   */
  @Message(tag = 33)
  public record Fetch(long ticket, BlockRef ref, @Added(5) int offset, @Added(5) int sliceBytes) {}

  @Message(tag = 34)
  public record Fetched(long ticket, @Nullable BlockRef substitute, ByteBuf bytes) {}

  @Message(tag = 35)
  public record NotHere(long ticket) {}

  /** Answered by {@link FetchedParts}. */
  @Message(tag = 690)
  public record FetchParts(long ticket, List<BlockPart> parts) {}

  /** Has the parts that were found, end to end. Nothing has checked them. */
  @Message(tag = 691)
  public record FetchedParts(long ticket, BitSet found, ByteBuf bytes) {}

  /**
   * Asks for a job's new output, for a few seconds.
   *
   * @param receivedBytes the {@code sentBytes} of the last push that came, or 0
   */
  @Message(tag = 36)
  public record Follow(long job, long receivedBytes) {}

  /** Answers a push that is no longer wanted. */
  @Message(tag = 37)
  public record Unfollow(long job) {}

  /**
   * Output that may never be committed.
   *
   * @param sentBytes a running count of the job's pushes to this follower
   */
  @Message(tag = 38)
  public record Pushed(BlockId id, long sentBytes, ByteBuf bytes) {}

  /** Answered by {@link Here}. Of the workers that lack the block, only its holders say so. */
  @Message(tag = 39)
  public record Seek(long ticket, BlockRef ref) {}

  @Message(tag = 40)
  public record Here(long ticket) {}

  /** Has a holder read some blocks. Answered by {@link Checked}. */
  @Message(tag = 520)
  public record Check(long ticket, List<BlockRef> refs) {}

  /** Names the blocks, by their index in the {@link Check}, of which a sound copy was read. */
  @Message(tag = 521)
  public record Checked(long ticket, BitSet sound) {}

  /** Has a worker look some blocks up. Answered by {@link Searched}. */
  @Message(tag = 536)
  public record Search(long ticket, List<BlockRef> refs) {}

  /**
   * Names the blocks, by their index in the {@link Search}, that the worker can serve, or knows to
   * be trimmed.
   */
  @Message(tag = 537)
  public record Searched(long ticket, BitSet found) {}

  /** Tells a reader that its fetches wait their turn, so that it asks nobody else for a while. */
  @Message(tag = 151)
  public record Queued() {
    public static final long GOOD_FOR_MS = 500;
  }

  /**
   * Tells a holder of blocks that it should have.
   *
   * @param generation changes whenever the sender may have lost a block that it had confirmed
   */
  @Message(tag = 41)
  public record Offer(
      String worker, long ticket, String from, long generation, List<BlockRef> refs) {}

  /**
   * Answers an {@link Offer}.
   *
   * @param trimMarks those by which some of the blocks are trimmed
   */
  @Message(tag = 42)
  public record Reply(
      String from,
      long ticket,
      long generation,
      long rosterVersion,
      List<Status> statuses,
      List<TrimMarks> trimMarks) {}

  /** Blocks that a {@link Reply} asked for. The next offer finds out whether they were stored. */
  @Message(tag = 43)
  public record Copies(List<Block> blocks) {}

  public record Block(BlockRef ref, ByteBuf bytes) {}
}

package takt.engine.shuffle;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import takt.base.Added;
import takt.base.Fence;
import takt.base.Message;
import takt.engine.policy.ShuffleTuning;

/**
 * The messages that carry a frame whose shuffle buffers are too large to be sent at once. An {@link
 * Offer} travels in its place, and the receiver pulls the pieces. Any of them may be lost or
 * repeated.
 */
public sealed interface LargeFrame {
  long job();

  Fence fence();

  /**
   * All of a frame but its shuffle buffers' bytes, which are cut into pieces as if laid end to end.
   */
  @Message(tag = 20)
  record Offer(ShuffleFrame head, int[] lanes, int[] sizesBytes, int pieceBytes)
      implements LargeFrame {
    /** Hears of a batch range of one shuffle buffer. */
    interface Slices {
      void accept(int shuffleBuffer, int offset, int length);
    }

    /**
     * @param windowBytes how much of it may be under way at once
     */
    static Offer of(ShuffleFrame frame, int windowBytes) {
      return new Offer(
          frame.with(false, List.of()),
          frame.shuffleBuffers().stream().mapToInt(shuffleBuffer -> shuffleBuffer.lane()).toArray(),
          frame.shuffleBuffers().stream()
              .mapToInt(shuffleBuffer -> shuffleBuffer.bytes().readableBytes())
              .toArray(),
          windowBytes / ShuffleTuning.PIECES_UNDER_WAY);
    }

    @Override
    public long job() {
      return head.job();
    }

    @Override
    public Fence fence() {
      return head.fence();
    }

    int pieces() {
      long totalBytes = 0;
      for (int size : sizesBytes) {
        totalBytes += size;
      }
      return Math.toIntExact((totalBytes + pieceBytes - 1) / pieceBytes);
    }

    void forEachSlice(int piece, Slices slices) {
      long from = (long) piece * pieceBytes;
      long to = from + pieceBytes;
      long start = 0;
      for (int shuffleBuffer = 0;
          shuffleBuffer < sizesBytes.length && start < to;
          shuffleBuffer++) {
        long first = Math.max(from, start);
        long end = Math.min(to, start + sizesBytes[shuffleBuffer]);
        if (first < end) {
          slices.accept(shuffleBuffer, (int) (first - start), (int) (end - first));
        }
        start += sizesBytes[shuffleBuffer];
      }
    }

    /** A piece of the frame that is offered. It shares the shuffle buffers' bytes. */
    Piece cut(ShuffleFrame frame, int index) {
      List<ByteBuf> slices = new ArrayList<>();
      forEachSlice(
          index,
          (shuffleBuffer, offset, length) -> {
            ByteBuf bytes = frame.shuffleBuffers().get(shuffleBuffer).bytes();
            slices.add(bytes.slice(bytes.readerIndex() + offset, length));
          });
      return new Piece(
          job(),
          fence(),
          head.key(),
          head.sender(),
          index,
          slices,
          head.receiver(),
          head.seat(),
          head.sentAtMs());
    }
  }

  /** Asks for one piece. */
  @Message(tag = 21)
  record Pull(long job, Fence fence, long key, int asker, int index) implements LargeFrame {}

  /**
   * Answers a {@link Pull}, with a slice of each shuffle buffer that has bytes in the piece.
   *
   * @param receiver as in its {@link ShuffleFrame}, like the next two
   * @param sentAtMs 0 before version 6
   */
  @Message(tag = 22)
  record Piece(
      long job,
      Fence fence,
      long key,
      int sender,
      int index,
      List<ByteBuf> slices,
      @Added(5) int receiver,
      @Added(6) int seat,
      @Added(6) long sentAtMs)
      implements LargeFrame {
    /** A place's members, and a member's processes, have other bytes under the same key. */
    boolean isOf(ShuffleFrame head) {
      return key == head.key()
          && sender == head.sender()
          && seat == head.seat()
          && (sentAtMs == 0 || sentAtMs == head.sentAtMs());
    }
  }
}

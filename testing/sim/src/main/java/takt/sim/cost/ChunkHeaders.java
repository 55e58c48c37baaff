package takt.sim.cost;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Takes the headers off chunks of state while they are outside a lane. A simulated chunk has only a
 * few keys, so its header is most of it. Whatever multiplies bytes by the scale would multiply that
 * too: the network, the limits on frames, and a checkpoint's pace.
 *
 * <p>A header is what a chunk's start shares with an earlier chunk, so this knows no format.
 */
final class ChunkHeaders {
  /** The version and the kind, which the engine may look at. */
  private static final int KEPT_BYTES = 2;

  /** What a short chunk has beside its keys: those, two that name the header, and a checksum. */
  static final int FIXED_BYTES = KEPT_BYTES + 2 + Integer.BYTES;

  private static final int LEAST_BYTES = 16;
  private static final int MOST_BYTES = 255;

  private final List<byte[]> starts = new ArrayList<>();

  /** Releases the whole chunk. */
  ByteBuf shorten(ByteBuf chunk) {
    byte[] bytes = ByteBufUtil.getBytes(chunk);
    int index = 0;
    while (index < starts.size() && shared(starts.get(index), bytes) < LEAST_BYTES) {
      index++;
    }
    if (index == starts.size()) {
      starts.add(Arrays.copyOf(bytes, Math.min(bytes.length, MOST_BYTES)));
    }
    int length = shared(starts.get(index), bytes);
    ByteBuf shortened = chunk.alloc().heapBuffer(KEPT_BYTES + 2 + bytes.length - length);
    chunk.release();
    return shortened
        .writeBytes(bytes, 0, KEPT_BYTES)
        .writeByte(index)
        .writeByte(length)
        .writeBytes(bytes, length, bytes.length - length);
  }

  /** Gives a copy, which need not be released. */
  ByteBuf restore(ByteBuf shortened) {
    ByteBuf in = shortened.duplicate().skipBytes(KEPT_BYTES);
    byte[] start = starts.get(in.readUnsignedByte());
    return Unpooled.copiedBuffer(
        Arrays.copyOf(start, in.readUnsignedByte()), ByteBufUtil.getBytes(in));
  }

  private static int shared(byte[] start, byte[] chunk) {
    int differsAt = Arrays.mismatch(start, chunk);
    return differsAt < 0 ? start.length : differsAt;
  }
}

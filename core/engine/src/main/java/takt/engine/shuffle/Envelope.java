package takt.engine.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;
import takt.base.DamagedException;

/**
 * Many small shuffle buffers in one buffer. Each leaves out the first bytes that it has in common
 * with the one before, so a layout that all of a sender's shuffle buffers start with is sent once.
 *
 * <pre>
 * int32     the size of all its shuffle buffers
 * for each  varint lane; varint batch less the shuffle's; varint size + 1, or 0 for a loose shuffle buffer;
 *           unless loose: varint bytes in common; the other bytes
 * </pre>
 *
 * A <em>loose</em> shuffle buffer's bytes are not in the envelope.
 */
final class Envelope {
  /** Larger shuffle buffers are cheaper to pass on than to copy. */
  static final int LARGEST_SHUFFLE_BUFFER_BYTES = 2047;

  private static final int FULL_BYTES = 128 << 10;
  private static final int MOST_ENTRY_BYTES = LARGEST_SHUFFLE_BUFFER_BYTES + 32;

  private Envelope() {}

  /** Fills one envelope after another. */
  static final class Writer {
    private final byte[] last = new byte[LARGEST_SHUFFLE_BUFFER_BYTES];
    private int lastSize;
    private byte[] bytes = {};
    private int size;
    private int shuffleBufferBytes;

    void addLoose(int lane, long ahead) {
      begin(lane, ahead, 0);
    }

    void add(int lane, long ahead, byte[] shuffleBuffer, int length) {
      begin(lane, ahead, length + 1);
      int mismatch = Arrays.mismatch(last, 0, lastSize, shuffleBuffer, 0, length);
      int common = mismatch < 0 ? length : mismatch;
      put(common);
      System.arraycopy(shuffleBuffer, common, bytes, size, length - common);
      System.arraycopy(shuffleBuffer, common, last, common, length - common);
      lastSize = length;
      size += length - common;
      shuffleBufferBytes += length;
    }

    private void begin(int lane, long ahead, int raisedSize) {
      if (bytes.length < size + MOST_ENTRY_BYTES) {
        bytes = Arrays.copyOf(bytes, Math.min(FULL_BYTES, 2 * size) + MOST_ENTRY_BYTES);
      }
      put(lane);
      put(ahead);
      put(raisedSize);
    }

    private void put(long number) {
      long rest = number;
      for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
        bytes[size++] = (byte) (rest | 0x80);
      }
      bytes[size++] = (byte) rest;
    }

    boolean isEmpty() {
      return size == 0;
    }

    boolean isFull() {
      return Math.max(size, shuffleBufferBytes) >= FULL_BYTES;
    }

    /** Gives the envelope, which the caller owns, and starts the next. */
    ByteBuf seal(ByteBufAllocator allocator) {
      ByteBuf envelope = allocator.buffer(Integer.BYTES + size);
      envelope.writeInt(shuffleBufferBytes).writeBytes(bytes, 0, size);
      lastSize = 0;
      size = 0;
      shuffleBufferBytes = 0;
      return envelope;
    }
  }

  /** Shows the shuffle buffers of one envelope after another. */
  static final class Reader {
    // The current shuffle buffer. The size is -1 for a loose one.
    final byte[] shuffleBuffer = new byte[LARGEST_SHUFFLE_BUFFER_BYTES];
    int size;
    int lane;
    long ahead;

    private byte[] bytes = {};
    private int at;
    private int end;

    /** Returns the size of all its shuffle buffers. */
    int open(ByteBuf envelope) {
      at = 0;
      end = envelope.readableBytes() - Integer.BYTES;
      require(end > 0 && end <= FULL_BYTES + MOST_ENTRY_BYTES);
      if (bytes.length < end) {
        bytes = new byte[end + end / 2];
      }
      envelope.getBytes(envelope.readerIndex() + Integer.BYTES, bytes, 0, end);
      int shuffleBufferBytes = envelope.getInt(envelope.readerIndex());
      require(shuffleBufferBytes >= 0 && shuffleBufferBytes <= FULL_BYTES + MOST_ENTRY_BYTES);
      return shuffleBufferBytes;
    }

    boolean next() {
      if (at == end) {
        return false;
      }
      lane = (int) take();
      ahead = take();
      size = (int) take() - 1;
      require(lane >= 0 && size >= -1 && size <= LARGEST_SHUFFLE_BUFFER_BYTES);
      if (size >= 0) {
        int common = (int) take();
        require(common >= 0 && common <= size && size - common <= end - at);
        System.arraycopy(bytes, at, shuffleBuffer, common, size - common);
        at += size - common;
      }
      return true;
    }

    private long take() {
      long number = 0;
      for (int shift = 0; ; shift += 7) {
        require(at < end);
        byte next = bytes[at++];
        number |= (next & 0x7fL) << shift;
        if (next >= 0) {
          return number;
        }
      }
    }
  }

  static void require(boolean holds) {
    if (!holds) {
      throw new DamagedException("a frame's shuffle buffers do not fit their list");
    }
  }
}

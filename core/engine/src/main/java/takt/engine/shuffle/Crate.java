package takt.engine.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;
import takt.base.DamagedException;

/**
 * Many small parcels in one buffer. Each leaves out the first bytes that it has in common with the
 * one before, so a layout that all of a sender's parcels start with is sent once.
 *
 * <pre>
 * int32     the size of all its parcels
 * for each  varint lane; varint batch less the shuffle's; varint size + 1, or 0 for a loose parcel;
 *           unless loose: varint bytes in common; the other bytes
 * </pre>
 *
 * A <em>loose</em> parcel's bytes are not in the crate.
 */
final class Crate {
  /** Larger parcels are cheaper to pass on than to copy. */
  static final int LARGEST_PARCEL_BYTES = 2047;

  private static final int FULL_BYTES = 128 << 10;
  private static final int MOST_ENTRY_BYTES = LARGEST_PARCEL_BYTES + 32;

  private Crate() {}

  /** Fills one crate after another. */
  static final class Writer {
    private final byte[] last = new byte[LARGEST_PARCEL_BYTES];
    private int lastSize;
    private byte[] bytes = {};
    private int size;
    private int parcelBytes;

    void addLoose(int lane, long ahead) {
      begin(lane, ahead, 0);
    }

    void add(int lane, long ahead, byte[] parcel, int length) {
      begin(lane, ahead, length + 1);
      int mismatch = Arrays.mismatch(last, 0, lastSize, parcel, 0, length);
      int common = mismatch < 0 ? length : mismatch;
      put(common);
      System.arraycopy(parcel, common, bytes, size, length - common);
      System.arraycopy(parcel, common, last, common, length - common);
      lastSize = length;
      size += length - common;
      parcelBytes += length;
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
      return Math.max(size, parcelBytes) >= FULL_BYTES;
    }

    /** Gives the crate, which the caller owns, and starts the next. */
    ByteBuf seal(ByteBufAllocator allocator) {
      ByteBuf crate = allocator.buffer(Integer.BYTES + size);
      crate.writeInt(parcelBytes).writeBytes(bytes, 0, size);
      lastSize = 0;
      size = 0;
      parcelBytes = 0;
      return crate;
    }
  }

  /** Shows the parcels of one crate after another. */
  static final class Reader {
    // The current parcel. The size is -1 for a loose one.
    final byte[] parcel = new byte[LARGEST_PARCEL_BYTES];
    int size;
    int lane;
    long ahead;

    private byte[] bytes = {};
    private int at;
    private int end;

    /** Returns the size of all its parcels. */
    int open(ByteBuf crate) {
      at = 0;
      end = crate.readableBytes() - Integer.BYTES;
      require(end > 0 && end <= FULL_BYTES + MOST_ENTRY_BYTES);
      if (bytes.length < end) {
        bytes = new byte[end + end / 2];
      }
      crate.getBytes(crate.readerIndex() + Integer.BYTES, bytes, 0, end);
      int parcelBytes = crate.getInt(crate.readerIndex());
      require(parcelBytes >= 0 && parcelBytes <= FULL_BYTES + MOST_ENTRY_BYTES);
      return parcelBytes;
    }

    boolean next() {
      if (at == end) {
        return false;
      }
      lane = (int) take();
      ahead = take();
      size = (int) take() - 1;
      require(lane >= 0 && size >= -1 && size <= LARGEST_PARCEL_BYTES);
      if (size >= 0) {
        int common = (int) take();
        require(common >= 0 && common <= size && size - common <= end - at);
        System.arraycopy(bytes, at, parcel, common, size - common);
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
      throw new DamagedException("a frame's parcels do not fit their list");
    }
  }
}

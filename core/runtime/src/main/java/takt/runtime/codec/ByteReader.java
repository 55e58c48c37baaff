package takt.runtime.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import takt.runtime.DamagedDataException;

/** Reads what {@link ByteWriter} wrote, and trusts none of it. */
public final class ByteReader {
  /** Lets a reader load a whole word wherever a value starts. */
  private static final int PADDING_BYTES = 16;

  private final String what;
  byte[] bytes = new byte[PADDING_BYTES];
  int at;
  private int limit;

  /**
   * @param what names the data in errors
   */
  public ByteReader(String what) {
    this.what = what;
  }

  /** Starts on a copy of some of a buffer's bytes. */
  public ByteReader load(ByteBuf from, int index, int length) {
    if (bytes.length < length + PADDING_BYTES) {
      bytes = new byte[length + PADDING_BYTES];
    }
    from.getBytes(index, bytes, 0, length);
    at = 0;
    limit = length;
    return this;
  }

  public int remaining() {
    return limit - at;
  }

  public DamagedDataException damaged(String problem) {
    return new DamagedDataException("Damaged " + what + ": " + problem + ", at byte " + at);
  }

  /** Passes over bytes, and returns where they start. */
  public int skip(int count) {
    if (count > remaining()) {
      throw damaged("the data ends early");
    }
    at += count;
    return at - count;
  }

  public int getByte() {
    return bytes[skip(1)] & 0xFF;
  }

  public long getLow(int count) {
    long word = (long) ByteWriter.LONGS.get(bytes, skip(count));
    return count == Long.BYTES ? word : word & ((1L << (8 * count)) - 1);
  }

  public long getUnsigned() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = getByte();
      value |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw damaged("a number does not end");
  }

  public long getSigned() {
    long value = getUnsigned();
    return (value >>> 1) ^ -(value & 1);
  }

  public int getCount(int max) {
    long count = getUnsigned();
    if (count < 0 || count > max) {
      throw damaged("a count of " + count + " where at most " + max + " fits");
    }
    return (int) count;
  }

  public byte[] getBytes() {
    int start = skip(getCount(remaining()));
    return Arrays.copyOfRange(bytes, start, at);
  }

  public String getText() {
    return new String(getBytes(), UTF_8);
  }
}

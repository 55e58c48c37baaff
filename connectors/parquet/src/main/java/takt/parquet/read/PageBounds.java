package takt.parquet.read;

import static takt.parquet.read.BadFileException.damagedUnless;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;

/**
 * Checks the counts inside a page for which the library makes arrays unseen, so that a few bad
 * bytes cannot fill a worker's heap. It also takes missing bits for zeros, which would be values
 * that nobody wrote.
 *
 * @param values how many the page has, nulls included
 */
record PageBounds(ColumnDescriptor column, int values) {
  private static final int MAX_UNPACKED_VALUES = 16 << 20;

  /** Writers pad their last run, some to 256 values. */
  private static final int PADDING_VALUES = 1024;

  private static final int MAX_BLOCK_VALUES = 1 << 16;

  void checkFirstVersion(byte[] page, Encoding repetitions, Encoding definitions, Encoding data) {
    ByteBuffer in = ByteBuffer.wrap(page).order(ByteOrder.LITTLE_ENDIAN);
    passLevels(in, repetitions, column.getMaxRepetitionLevel());
    passLevels(in, definitions, column.getMaxDefinitionLevel());
    checkValues(in, data);
  }

  void checkSecondVersion(byte[] page, int repetitions, int levels, byte[] data, Encoding coded) {
    checkLevels(ByteBuffer.wrap(page, 0, repetitions), column.getMaxRepetitionLevel());
    checkLevels(
        ByteBuffer.wrap(page, repetitions, levels - repetitions), column.getMaxDefinitionLevel());
    checkValues(ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN), coded);
  }

  @SuppressWarnings("deprecation") // Old files have it.
  private void passLevels(ByteBuffer in, Encoding encoding, int highest) {
    if (highest > 0 && encoding == Encoding.BIT_PACKED) {
      take(in, ((long) values * BytesUtils.getWidthFromMaxInt(highest) + 7) / 8);
    } else if (highest > 0) {
      damagedUnless(encoding == Encoding.RLE, "a page's levels have an unknown encoding");
      checkLevels(take(in, in.getInt()), highest);
    } else {
      damagedUnless(
          encoding == Encoding.RLE || encoding == Encoding.BIT_PACKED,
          "a page's levels have an unknown encoding");
    }
  }

  private void checkLevels(ByteBuffer in, int highest) {
    if (highest > 0) {
      checkRuns(in, BytesUtils.getWidthFromMaxInt(highest));
    }
  }

  private void checkValues(ByteBuffer in, Encoding encoding) {
    if (!in.hasRemaining()) {
      return;
    }
    if (encoding.usesDictionary()) {
      int bits = in.get();
      damagedUnless(bits >= 0 && bits <= Integer.SIZE, "a page's values have too many bits");
      checkRuns(in, bits);
    } else if (encoding == Encoding.RLE) {
      checkRuns(take(in, in.getInt()), 1);
    } else if (encoding == Encoding.DELTA_BINARY_PACKED
        || encoding == Encoding.DELTA_LENGTH_BYTE_ARRAY) {
      passDeltas(in);
    } else if (encoding == Encoding.DELTA_BYTE_ARRAY) {
      passDeltas(in);
      passDeltas(in);
    }
  }

  private void checkRuns(ByteBuffer in, int bits) {
    for (long count = 0; in.hasRemaining() && count < values; ) {
      long header = varint(in);
      boolean isPacked = (header & 1) == 1;
      long length = (header >>> 1) * (isPacked ? Byte.SIZE : 1);
      damagedUnless(header >>> 32 == 0 && length > 0, "a page has an empty or endless run");
      if (isPacked) {
        requireRoom(length);
        // A writer may leave out the padding of the last run's last eight values.
        long bytes = length / Byte.SIZE * bits;
        damagedUnless(bytes - in.remaining() < Math.max(1, bits), "a page's run is cut short");
        take(in, Math.min(bytes, in.remaining()));
      } else {
        take(in, (bits + 7) / 8);
      }
      count += length;
    }
  }

  private void passDeltas(ByteBuffer in) {
    long block = varint(in);
    long parts = varint(in);
    long total = varint(in);
    damagedUnless(
        block > 0 && block <= MAX_BLOCK_VALUES && parts > 0 && parts <= block && total >= 0,
        "a page's deltas have a bad header");
    requireRoom(total);
    varint(in);
    for (long left = total - 1; left > 0; ) {
      varint(in);
      for (ByteBuffer widths = take(in, parts); widths.hasRemaining() && left > 0; ) {
        take(in, block / parts * Byte.toUnsignedInt(widths.get()) / Byte.SIZE);
        left -= block / parts;
      }
    }
  }

  private void requireRoom(long count) {
    damagedUnless(count <= (long) values + PADDING_VALUES, "a page has more values than it says");
    if (count > MAX_UNPACKED_VALUES) {
      throw new BadFileException(
          "has a page of over 16 million values; write it with smaller row groups");
    }
  }

  private static ByteBuffer take(ByteBuffer in, long length) {
    damagedUnless(length >= 0 && length <= in.remaining(), "a page ends too early");
    ByteBuffer part = in.slice(in.position(), (int) length);
    in.position(in.position() + (int) length);
    return part;
  }

  private static long varint(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      damagedUnless(in.hasRemaining() && shift < Long.SIZE, "a page ends too early");
      byte next = in.get();
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}

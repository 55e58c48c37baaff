package takt.runtime.shuffle;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Collections;
import java.util.List;

/**
 * The bytes of a shuffle buffer of {@linkplain Envelope records}. Shuffle buffers cross sockets and
 * are kept until the next checkpoint, so they leave out what is the same in all their records.
 *
 * <p>A shuffle buffer is one or more <em>buffer segments</em>, each followed by its size in bytes.
 * What differs from lane to lane comes last, so that a frame can leave out the first bytes of all
 * but one. A buffer segment is:
 *
 * <pre>
 * plain:   int32 the number of words, above the flags; the words
 * columns: the same int32; int8 words in a record;
 *          for each of them int8 width (0 to 8 bytes, or AS_KEY), int8 shift, int64 first word;
 *          for each of them and each record, width bytes of (word ^ first word) >>> shift
 * bits:    int8 flags; int8 words in a record;
 *          for each of them int4 fields, int4 bytes in the base (or 15, as the key),
 *            for each field int8 shift and int8 width in bits, and the base;
 *          for each field and each record, its bits; int16 the number of records
 * </pre>
 *
 * A size is an int16 with its top bit set, or else an int32. All is little-endian. Shuffle buffers
 * are never stored.
 */
final class ShuffleBufferFormat {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  static final int IN_COLUMNS = 1;

  /** No record's partition and offset are below those of the one before it. */
  static final int IN_ORDER = 2;

  static final int IN_BITS = 4;
  static final int FLAG_BITS = 3;
  static final int MAX_COLUMNS = 127;

  /**
   * Equal words take no bytes, so only this bounds the memory that a buffer segment can ask for.
   */
  static final int MAX_COLUMN_WORDS = 1 << 18;

  /** The column of a record's key, unless it has a path. A key is mostly in the value too. */
  static final int KEY = Envelope.HEADER_WORDS;

  static final int AS_KEY = 9;

  private ShuffleBufferFormat() {}

  /** Where a column's width, shift and first word lie. */
  static int columnHeader(int column) {
    return Integer.BYTES + 1 + (2 + Long.BYTES) * column;
  }

  static long mask(int widthBytes) {
    return widthBytes == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * widthBytes);
  }

  /**
   * Writes a buffer segment's size after it, and returns where that ends. It may write a word past
   * that.
   */
  static int putSize(byte[] out, int start, int end) {
    int size = end - start;
    boolean isShort = size <= Short.MAX_VALUE;
    LONGS.set(out, end, (long) (isShort ? size | Short.MIN_VALUE : size));
    return end + (isShort ? Short.BYTES : Integer.BYTES);
  }

  /** Adds views of a shuffle buffer's buffer segments to a list. */
  static void addBufferSegments(ByteBuf shuffleBuffer, List<ByteBuf> into) {
    int first = into.size();
    int start = shuffleBuffer.readerIndex();
    int end = shuffleBuffer.writerIndex();
    do {
      int size = -1;
      if (end - start >= Integer.BYTES) {
        int last = shuffleBuffer.getIntLE(end - Integer.BYTES);
        size = last < 0 ? (last >> Short.SIZE) & Short.MAX_VALUE : last;
        end -= last < 0 ? Short.BYTES : Integer.BYTES;
      }
      if (size < 0 || size > end - start) {
        throw Envelope.damaged("a buffer segment's size is impossible");
      }
      end -= size;
      into.add(shuffleBuffer.slice(end, size));
    } while (end > start);
    if (into.size() > first + 1) {
      Collections.reverse(into.subList(first, into.size()));
    }
  }
}

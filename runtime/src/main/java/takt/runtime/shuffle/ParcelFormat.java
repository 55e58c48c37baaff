package takt.runtime.shuffle;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import takt.runtime.codec.Words;

/**
 * Turns {@linkplain Envelope records} into a parcel's bytes, and back. Parcels cross sockets and
 * are kept until the next checkpoint, so they leave out what is the same in all their records.
 *
 * <pre>
 * int32   twice the number of words, plus one if they are in columns
 * plain:   the words
 * columns: int8 words in a record; then for each of them
 *          int8 width (0 to 8 bytes, or AS_KEY and nothing more), int8 shift, int64 common bits,
 *          and for each record, width bytes of its word from the bit shift on
 * </pre>
 *
 * All is little-endian. Parcels are never stored. An instance belongs to one thread.
 */
final class ParcelFormat {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** With fewer records, the columns' headers cost more than they save. */
  private static final int MIN_COLUMN_RECORDS = 6;

  private static final int MAX_COLUMNS = 127;

  /** Equal words take no bytes, so only this bounds the memory that a parcel can ask for. */
  private static final int MAX_COLUMN_WORDS = 1 << 18;

  private static final int COLUMN_HEADER_BYTES = 2 + Long.BYTES;

  /** The column of a record's key, unless it has a path. A key is mostly in the value too. */
  private static final int KEY = Envelope.HEADER_WORDS;

  private static final int AS_KEY = 9;
  private static final int KEPT_BYTES = 4 << 20;

  private byte[] bytes = {};
  private int size;

  /** The number of words that a parcel holds. */
  static int words(ByteBuf parcel) {
    if (parcel.readableBytes() < Integer.BYTES) {
      throw Envelope.damaged("it has no header");
    }
    int header = parcel.getIntLE(parcel.readerIndex());
    int words = header >>> 1;
    require(words <= ((header & 1) == 0 ? parcel.readableBytes() / Long.BYTES : MAX_COLUMN_WORDS));
    return words;
  }

  /** Starts anew, with room for parcels that hold so much in all. */
  void begin(int words, int parcels) {
    size = 0;
    // Columns add under a third to what they pack, and a write may reach a word past its end.
    reserve(Math.toIntExact(11L * words + 16L * (parcels + 1)));
  }

  /**
   * Appends a parcel of the records that start at {@code starts[from]} to {@code starts[to - 1]}.
   *
   * @param length the words in each of them, or zero if they may differ
   * @return the bytes written since {@link #begin}
   */
  int write(long[] words, int[] starts, int from, int to, int length) {
    int head = size;
    size += Integer.BYTES;
    int header;
    boolean fits = length > 0 && length <= MAX_COLUMNS && length * (to - from) <= MAX_COLUMN_WORDS;
    if (!fits || to - from < MIN_COLUMN_RECORDS) {
      header = 2 * writePlain(words, starts, from, to);
    } else {
      bytes[size++] = (byte) length;
      for (int column = 0; column < length; column++) {
        writeColumn(words, starts, from, to, column);
      }
      header = 2 * length * (to - from) + 1;
    }
    for (int i = 0; i < Integer.BYTES; i++) {
      bytes[head + i] = (byte) (header >>> (Byte.SIZE * i));
    }
    return size;
  }

  private int writePlain(long[] words, int[] starts, int from, int to) {
    byte[] out = bytes;
    int at = size;
    for (int i = from; i < to; i++) {
      int end = starts[i] + Envelope.words(words[starts[i] + 1]);
      for (int word = starts[i]; word < end; word++, at += Long.BYTES) {
        LONGS.set(out, at, words[word]);
      }
    }
    int count = (at - size) / Long.BYTES;
    size = at;
    return count;
  }

  private void writeColumn(long[] words, int[] starts, int from, int to, int column) {
    byte[] out = bytes;
    if (column > KEY && repeatsKey(words, starts, from, to, column)) {
      out[size++] = AS_KEY;
      return;
    }
    long first = words[starts[from] + column];
    long varying = 0;
    for (int i = from; i < to; i++) {
      varying |= words[starts[i] + column] ^ first;
    }
    int shift = Long.numberOfTrailingZeros(varying) % Long.SIZE;
    int width = (Long.SIZE - Long.numberOfLeadingZeros(varying >>> shift) + 7) / Byte.SIZE;
    out[size] = (byte) width;
    out[size + 1] = (byte) shift;
    LONGS.set(out, size + 2, first & ~varying);
    int at = size + COLUMN_HEADER_BYTES;
    for (int i = from; i < to && width > 0; i++, at += width) {
      LONGS.set(out, at, words[starts[i] + column] >>> shift);
    }
    size = at;
  }

  private static boolean repeatsKey(long[] words, int[] starts, int from, int to, int column) {
    int i = from;
    while (i < to && words[starts[i] + column] == words[starts[i] + KEY]) {
      i++;
    }
    return i == to;
  }

  /** Copies all that was written since {@link #begin}. */
  void copyTo(ByteBuf target) {
    target.writeBytes(bytes, 0, size);
  }

  /** Appends a parcel's records, which the caller must check. */
  void read(ByteBuf parcel, Words into) {
    int count = words(parcel);
    size = parcel.readableBytes();
    reserve(size + Long.BYTES);
    parcel.getBytes(parcel.readerIndex(), bytes, 0, size);
    if ((bytes[0] & 1) == 0) {
      readPlain(count, into);
    } else {
      readColumns(count, into);
    }
  }

  private void readPlain(int count, Words into) {
    require(size == Integer.BYTES + (long) Long.BYTES * count);
    int start = into.extend(count);
    long[] words = into.array;
    for (int i = 0; i < count; i++) {
      words[start + i] = (long) LONGS.get(bytes, Integer.BYTES + Long.BYTES * i);
    }
  }

  private void readColumns(int count, Words into) {
    int at = Integer.BYTES;
    int length = bytes[at++];
    require(at <= size && length > KEY && count % length == 0);
    int start = into.extend(count);
    for (int column = 0; column < length; column++) {
      require(at < size);
      if (bytes[at] == AS_KEY && column > KEY) {
        copyKey(into.array, start, count / length, length, column);
        at++;
      } else {
        at = readColumn(at, into.array, start + column, count / length, length);
      }
    }
    require(at == size);
  }

  private static void copyKey(long[] words, int start, int records, int length, int column) {
    for (int i = 0; i < records; i++) {
      words[start + i * length + column] = words[start + i * length + KEY];
    }
  }

  private int readColumn(int head, long[] words, int first, int records, int length) {
    byte[] in = bytes;
    int width = in[head];
    int at = head + COLUMN_HEADER_BYTES;
    require(width >= 0 && width <= Long.BYTES && at + (long) width * records <= size);
    int shift = in[head + 1];
    long common = (long) LONGS.get(in, head + 2);
    long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * width);
    for (int i = 0, word = first; i < records; i++, word += length, at += width) {
      words[word] = common | ((long) LONGS.get(in, at) & mask) << shift;
    }
    return at;
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw Envelope.damaged("its size does not fit its header");
    }
  }

  private void reserve(int needed) {
    if (bytes.length < needed || bytes.length > Math.max(KEPT_BYTES, 8L * needed)) {
      bytes = new byte[(int) Math.min(Integer.MAX_VALUE - 8, needed + needed / 4L)];
    }
  }
}

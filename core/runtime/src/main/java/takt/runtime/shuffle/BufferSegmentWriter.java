package takt.runtime.shuffle;

import static takt.runtime.shuffle.ShuffleBufferFormat.KEY;
import static takt.runtime.shuffle.ShuffleBufferFormat.LONGS;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Writes buffer segments in the {@link ShuffleBufferFormat}, one after another. For one thread. */
final class BufferSegmentWriter {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** With fewer records, the columns' headers cost more than they save. */
  private static final int MIN_COLUMN_RECORDS = 6;

  private static final int KEPT_BYTES = 4 << 20;

  /**
   * For each column, the bits that have varied in any buffer segment since {@link #begin}. The next
   * buffer segment's mostly lie among them, and then one pass over its column is enough.
   */
  private final long[] varied = new long[ShuffleBufferFormat.MAX_COLUMNS];

  // What all buffer segments of the present pile start with.
  private final BitLayout layout = new BitLayout();
  private final byte[] head =
      new byte[BitLayout.MOST_BYTES_A_WORD * (ShuffleBufferFormat.MAX_COLUMNS + 1)];
  private int headSize;

  private byte[] bytes = {};
  private int size;
  private int length;
  private boolean inOrder;

  /**
   * Makes room for more buffer segments, which hold so much in all.
   *
   * @param length the words in each record, or zero if they may differ
   * @param inOrder see {@link ShuffleBufferFormat#IN_ORDER}
   */
  void begin(int words, int bufferSegments, int length, boolean inOrder) {
    this.length = length <= ShuffleBufferFormat.MAX_COLUMNS ? length : 0;
    this.inOrder = inOrder;
    Arrays.fill(varied, 0, this.length, 0);
    // Columns add under a third to what they pack, and a write may reach a word past its end.
    reserve(11L * words + 16L * (bufferSegments + 1));
  }

  /**
   * Like {@link #begin}, for buffer segments of a pile's records that {@link #writeBits} writes.
   */
  void beginBits(Pile pile, int bufferSegments) {
    layout.fit(pile.words.array, pile.words.size, pile.length);
    head[0] =
        (byte) (ShuffleBufferFormat.IN_BITS | (pile.inOrder ? ShuffleBufferFormat.IN_ORDER : 0));
    headSize = layout.write(head, 1);
    reserve(layout.bytesOf(pile.count) + (headSize + 8L) * bufferSegments + Long.BYTES);
  }

  void writeBits(long[] words, int[] starts, int from, int to) {
    System.arraycopy(head, 0, bytes, size, headSize);
    layout.tightPack(words, starts, from, to, bytes, size + headSize);
    int end = size + headSize + (int) layout.bytesOf(to - from);
    INTS.set(bytes, end, to - from);
    size = ShuffleBufferFormat.putSize(bytes, size, end + Short.BYTES);
  }

  private void reserve(long more) {
    long needed = size + more;
    if (bytes.length < needed) {
      bytes = Arrays.copyOf(bytes, Math.toIntExact(needed + needed / 4));
    }
  }

  /**
   * Appends a buffer segment of the records that start at {@code starts[from]} to {@code starts[to
   * - 1]}.
   */
  void write(long[] words, int[] starts, int from, int to) {
    int start = size;
    int count = length * (to - from);
    int flags = inOrder ? ShuffleBufferFormat.IN_ORDER : 0;
    if (count == 0
        || count > ShuffleBufferFormat.MAX_COLUMN_WORDS
        || to - from < MIN_COLUMN_RECORDS) {
      size += Integer.BYTES;
      count = writePlain(words, starts, from, to);
    } else {
      flags |= ShuffleBufferFormat.IN_COLUMNS;
      bytes[start + Integer.BYTES] = (byte) length;
      size += ShuffleBufferFormat.columnHeader(length);
      for (int column = 0; column < length; column++) {
        writeColumn(
            words, starts, from, to, column, start + ShuffleBufferFormat.columnHeader(column));
      }
    }
    INTS.set(bytes, start, count << ShuffleBufferFormat.FLAG_BITS | flags);
    size = ShuffleBufferFormat.putSize(bytes, start, size);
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

  private void writeColumn(long[] words, int[] starts, int from, int to, int column, int head) {
    long first = words[starts[from] + column];
    LONGS.set(bytes, head + 2, first);
    if (column > KEY && tightRepeatsKey(words, starts, from, to, column)) {
      bytes[head] = ShuffleBufferFormat.AS_KEY;
      bytes[head + 1] = 0;
      return;
    }
    int shift;
    int width;
    do {
      shift = Long.numberOfTrailingZeros(varied[column]) % Long.SIZE;
      width = (Long.SIZE - Long.numberOfLeadingZeros(varied[column] >>> shift) + 7) / Byte.SIZE;
      if (width == Long.BYTES) {
        shift = 0;
        tightPutWhole(words, starts, from, to, column);
      } else if (width == 0) {
        varied[column] = tightVarying(words, starts, from, to, column);
      } else {
        varied[column] |= tightPut(words, starts, from, to, column, shift, width);
      }
    } while ((varied[column] & ~(ShuffleBufferFormat.mask(width) << shift)) != 0);
    bytes[head] = (byte) width;
    bytes[head + 1] = (byte) shift;
    size += width * (to - from);
  }

  private static long tightVarying(long[] words, int[] starts, int from, int to, int column) {
    long first = words[starts[from] + column];
    long varying = 0;
    for (int i = from; i < to; i++) {
      varying |= words[starts[i] + column] ^ first;
    }
    return varying;
  }

  private void tightPutWhole(long[] words, int[] starts, int from, int to, int column) {
    byte[] out = bytes;
    long first = words[starts[from] + column];
    for (int i = from, at = size; i < to; i++, at += Long.BYTES) {
      LONGS.set(out, at, words[starts[i] + column] ^ first);
    }
  }

  /** Writes a column past {@link #size}, and returns the bits that vary in it. */
  private long tightPut(
      long[] words, int[] starts, int from, int to, int column, int shift, int width) {
    byte[] out = bytes;
    long first = words[starts[from] + column];
    long varying = 0;
    for (int i = from, at = size; i < to; i++, at += width) {
      long change = words[starts[i] + column] ^ first;
      varying |= change;
      LONGS.set(out, at, change >>> shift);
    }
    return varying;
  }

  private static boolean tightRepeatsKey(long[] words, int[] starts, int from, int to, int column) {
    int i = from;
    while (i < to && words[starts[i] + column] == words[starts[i] + KEY]) {
      i++;
    }
    return i == to;
  }

  int size() {
    return size;
  }

  /** Copies what was written between two of its {@linkplain #size sizes}. */
  void copy(int start, int end, ByteBuf target) {
    target.writeBytes(bytes, start, end - start);
  }

  /** Forgets all buffer segments, and lets go of a large array that they left mostly idle. */
  void clear() {
    if (bytes.length > Math.max(KEPT_BYTES, 32L * size)) {
      bytes = new byte[0];
    }
    size = 0;
  }
}

package takt.runtime.shuffle;

import static takt.runtime.shuffle.ShuffleBufferFormat.KEY;
import static takt.runtime.shuffle.ShuffleBufferFormat.LONGS;
import static takt.runtime.shuffle.ShuffleBufferFormat.MAX_COLUMNS;

/**
 * Which bits vary among records of one length, and what the others are. A buffer segment
 * {@linkplain ShuffleBufferFormat in bits} has it once, and then only the <em>fields</em> that
 * vary.
 */
final class BitLayout {
  /**
   * So that one unaligned word holds a field, wherever in a byte it starts. Beyond it, a field is
   * its whole word.
   */
  private static final int WIDEST = 56;

  /** Fewer equal bits than this do not pay for a second field. */
  private static final int LEAST_HOLE = 6;

  private static final int MOST_FIELDS = 3;

  /** In a word's first byte, in place of the size of its base. */
  private static final int AS_KEY = 15;

  static final int MOST_BYTES_A_WORD = 1 + 2 * MOST_FIELDS + Long.BYTES;

  // For each word.
  private final long[] bases = new long[MAX_COLUMNS];
  private final boolean[] asKey = new boolean[MAX_COLUMNS];
  private final int[] firstFields = new int[MAX_COLUMNS + 1];

  // For each field. A place is the sum of the widths before it.
  private final byte[] shifts = new byte[MOST_FIELDS * MAX_COLUMNS];
  private final int[] places = new int[MOST_FIELDS * MAX_COLUMNS + 1];

  private int length;
  private int fields;

  /** The words in a record. */
  int length() {
    return length;
  }

  /** The bytes that the fields of so many records take. */
  long bytesOf(int records) {
    return ((long) places[fields] * records + 7) / Byte.SIZE;
  }

  /** Becomes the layout of records that lie end to end. */
  void fit(long[] words, int size, int itsLength) {
    length = itsLength;
    fields = 0;
    for (int column = 0; column < length; column++) {
      asKey[column] = column > KEY && tightRepeatsKey(words, size, column);
      long varying = asKey[column] ? 0 : tightVarying(words, size, column);
      bases[column] = asKey[column] ? 0 : words[column] & ~cover(varying);
      firstFields[column + 1] = fields;
    }
  }

  private boolean tightRepeatsKey(long[] words, int size, int column) {
    int at = 0;
    while (at < size && words[at + column] == words[at + KEY]) {
      at += length;
    }
    return at == size;
  }

  private long tightVarying(long[] words, int size, int column) {
    long first = words[column];
    long varying = 0;
    for (int at = column, stride = length; at < size; at += stride) {
      varying |= words[at] ^ first;
    }
    return varying;
  }

  /** Adds fields for a word's varying bits, and returns all the bits that they cover. */
  private long cover(long varying) {
    long covered = 0;
    for (int left = MOST_FIELDS; (varying & ~covered) != 0; left--) {
      int shift = Long.numberOfTrailingZeros(varying & ~covered);
      long bits = varying >>> shift;
      int width = Long.SIZE - Long.numberOfLeadingZeros(bits);
      if (left > 1) {
        long near = bits;
        for (int i = 1; i < LEAST_HOLE; i++) {
          near |= bits >>> i;
        }
        width = Long.numberOfTrailingZeros(~near);
      }
      if (width > WIDEST) {
        fields -= MOST_FIELDS - left;
        addField(0, Long.SIZE);
        return -1;
      }
      addField(shift, width);
      covered |= mask(width) << shift;
    }
    return covered;
  }

  private void addField(int shift, int width) {
    shifts[fields] = (byte) shift;
    places[fields + 1] = places[fields] + width;
    fields++;
  }

  private int width(int field) {
    return places[field + 1] - places[field];
  }

  private static long mask(int width) {
    return (1L << width) - 1;
  }

  /** Returns where it ends. It may write a word past that. */
  int write(byte[] out, int start) {
    int at = start;
    out[at++] = (byte) length;
    for (int column = 0; column < length; column++) {
      int baseBytes = (Long.SIZE - Long.numberOfLeadingZeros(bases[column]) + 7) / Byte.SIZE;
      int count = firstFields[column + 1] - firstFields[column];
      out[at++] = (byte) (count << 4 | (asKey[column] ? AS_KEY : baseBytes));
      for (int field = firstFields[column]; field < firstFields[column + 1]; field++) {
        out[at++] = shifts[field];
        out[at++] = (byte) width(field);
      }
      LONGS.set(out, at, bases[column]);
      at += baseBytes;
    }
    return at;
  }

  /** Undoes {@link #write}. The array must go on for a word past the end. */
  int read(byte[] in, int start, int end) {
    int at = start;
    length = in[at++];
    fields = 0;
    require(length > KEY);
    for (int column = 0; column < length; column++) {
      int count = in[at] >> 4;
      asKey[column] = in[at] == AS_KEY && column > KEY;
      int baseBytes = asKey[column] ? 0 : in[at] & 15;
      at++;
      require(count >= 0 && count <= MOST_FIELDS && baseBytes <= Long.BYTES);
      require(at + 2 * count + baseBytes <= end);
      for (int i = 0; i < count; i++, at += 2) {
        require(in[at + 1] == Long.SIZE || (in[at + 1] > 0 && in[at + 1] <= WIDEST));
        addField(in[at], in[at + 1]);
      }
      bases[column] = (long) LONGS.get(in, at) & ShuffleBufferFormat.mask(baseBytes);
      firstFields[column + 1] = fields;
      at += baseBytes;
    }
    return at;
  }

  /** Writes the fields of the records that start at {@code starts[from]} up to {@code to}. */
  void tightPack(long[] words, int[] starts, int from, int to, byte[] out, int start) {
    int at = start;
    long pending = 0;
    int used = 0;
    for (int column = 0; column < length; column++) {
      for (int field = firstFields[column]; field < firstFields[column + 1]; field++) {
        int shift = shifts[field];
        int width = width(field);
        if (width == Long.SIZE) {
          for (int i = from; i < to; i++, at += Long.BYTES) {
            long word = words[starts[i] + column];
            LONGS.set(out, at, pending | word << used);
            pending = word >>> 1 >>> (Long.SIZE - 1 - used);
          }
          continue;
        }
        long mask = mask(width);
        for (int i = from; i < to; i++) {
          pending |= (words[starts[i] + column] >>> shift & mask) << used;
          used += width;
          LONGS.set(out, at, pending);
          at += used >>> 3;
          pending >>>= used & ~7;
          used &= 7;
        }
      }
    }
    out[at] = (byte) pending;
  }

  /**
   * Reads the first words of some of a buffer segment's records.
   *
   * @param start where the fields of all its {@code total} records start
   */
  void tightUnpack(
      byte[] in, int start, int total, int from, int count, int columns, long[] words, int into) {
    int stride = length;
    for (int column = 0; column < columns; column++) {
      int field = firstFields[column];
      long base = bases[column];
      if (field == firstFields[column + 1]) {
        boolean copies = asKey[column];
        for (int i = 0, at = into; i < count; i++, at += stride) {
          words[at + column] = copies ? words[at + KEY] : base;
        }
      }
      for (long kept = 0; field < firstFields[column + 1]; field++, kept = -1) {
        int shift = shifts[field];
        int width = width(field);
        long mask = mask(width);
        int bit = Byte.SIZE * start + places[field] * total + width * from;
        if (width == Long.SIZE) {
          unpackWhole(in, bit, count, words, into + column);
          continue;
        }
        for (int i = 0, at = into + column; i < count; i++, at += stride, bit += width) {
          long value = (long) LONGS.get(in, bit >>> 3) >>> (bit & 7) & mask;
          words[at] = (words[at] & kept) | base | value << shift;
        }
      }
    }
  }

  private void unpackWhole(byte[] in, int bit, int count, long[] words, int into) {
    int skipped = bit & 7;
    int stride = length;
    for (int i = 0, at = bit >>> 3; i < count; i++, at += Long.BYTES) {
      long top = (long) in[at + Long.BYTES] << 1 << (Long.SIZE - 1 - skipped);
      words[into + i * stride] = (long) LONGS.get(in, at) >>> skipped | top;
    }
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw Envelope.damaged("its layout is impossible");
    }
  }
}

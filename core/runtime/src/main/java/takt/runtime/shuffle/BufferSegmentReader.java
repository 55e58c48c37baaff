package takt.runtime.shuffle;

import static takt.runtime.shuffle.ShuffleBufferFormat.KEY;
import static takt.runtime.shuffle.ShuffleBufferFormat.LONGS;
import static takt.runtime.shuffle.ShuffleBufferFormat.columnHeader;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Words;

/**
 * Reads one buffer segment at a time in the {@link ShuffleBufferFormat}: all at once, or in parts
 * if it is in order. The caller must check the records that it gets. For one thread.
 */
final class BufferSegmentReader {
  private static final int KEPT_BYTES = 512 << 10;

  private byte[] bytes = {};

  /** The words in each record, or zero if the buffer segment is plain. */
  private int length;

  /** These two count records unless the buffer segment is plain, and then words. */
  private int next;

  private int end;

  /** Zero unless the buffer segment is in bits. */
  private int fieldsAt;

  private @Nullable BitLayout layout;
  private final long[] origin = new long[Envelope.HEADER_WORDS];

  /** The number of words that a buffer segment holds. */
  static int words(ByteBuf bufferSegment) {
    if (bufferSegment.readableBytes() < Integer.BYTES) {
      throw Envelope.damaged("it has no header");
    }
    if (has(bufferSegment, ShuffleBufferFormat.IN_BITS)) {
      int records = bufferSegment.getUnsignedShortLE(bufferSegment.writerIndex() - Short.BYTES);
      int words = records * bufferSegment.getByte(bufferSegment.readerIndex() + 1);
      require(words > KEY && words <= Pile.FULL_WORDS);
      return words;
    }
    int words = header(bufferSegment) >>> ShuffleBufferFormat.FLAG_BITS;
    require(
        has(bufferSegment, ShuffleBufferFormat.IN_COLUMNS)
            ? words <= ShuffleBufferFormat.MAX_COLUMN_WORDS
                && bufferSegment.readableBytes() > columnHeader(KEY)
            : bufferSegment.readableBytes() == Integer.BYTES + (long) Long.BYTES * words);
    require(words > KEY);
    return words;
  }

  /** For a buffer segment that has passed {@link #words}, like the next. */
  static boolean isInOrder(ByteBuf bufferSegment) {
    return has(bufferSegment, ShuffleBufferFormat.IN_ORDER);
  }

  /** It may open the buffer segment. */
  Origin firstOrigin(ByteBuf bufferSegment) {
    if (has(bufferSegment, ShuffleBufferFormat.IN_BITS)) {
      open(bufferSegment);
      return nextOrigin();
    }
    return Origin.of(firstWord(bufferSegment, 0), firstWord(bufferSegment, 1));
  }

  private static long firstWord(ByteBuf bufferSegment, int word) {
    boolean columns = has(bufferSegment, ShuffleBufferFormat.IN_COLUMNS);
    int at = columns ? columnHeader(word) + 2 : Integer.BYTES + Long.BYTES * word;
    return bufferSegment.getLongLE(bufferSegment.readerIndex() + at);
  }

  private static boolean has(ByteBuf bufferSegment, int flag) {
    return (header(bufferSegment) & flag) != 0;
  }

  private static int header(ByteBuf bufferSegment) {
    return bufferSegment.getIntLE(bufferSegment.readerIndex());
  }

  /** Turns to the start of a buffer segment, and copies it. */
  void open(ByteBuf bufferSegment) {
    int words = words(bufferSegment);
    int size = bufferSegment.readableBytes();
    // The last word of a column, or the header of a record that is cut short, lies past the end.
    if (bytes.length < size + Long.BYTES || bytes.length > Math.max(KEPT_BYTES, 8L * size)) {
      bytes = new byte[Math.addExact(size, size / 4 + Long.BYTES)];
    }
    bufferSegment.getBytes(bufferSegment.readerIndex(), bytes, 0, size);
    next = 0;
    end = words;
    length = 0;
    fieldsAt = 0;
    if ((bytes[0] & ShuffleBufferFormat.IN_BITS) != 0) {
      fieldsAt = layout().read(bytes, 1, size);
      length = layout().length();
      end = words / length;
      require(size == fieldsAt + layout().bytesOf(end) + Short.BYTES);
    } else if ((bytes[0] & ShuffleBufferFormat.IN_COLUMNS) != 0) {
      length = bytes[Integer.BYTES];
      require(length > KEY && words % length == 0 && columnHeader(length) <= size);
      end = words / length;
      int recordBytes = 0;
      for (int column = 0; column < length; column++) {
        int width = bytes[columnHeader(column)];
        boolean asKey = width == ShuffleBufferFormat.AS_KEY && column > KEY;
        require(asKey || (width >= 0 && width <= Long.BYTES));
        recordBytes += asKey ? 0 : width;
      }
      require(size == columnHeader(length) + recordBytes * end);
    }
  }

  private BitLayout layout() {
    if (layout == null) {
      layout = new BitLayout();
    }
    return layout;
  }

  boolean hasMore() {
    return next < end;
  }

  Origin nextOrigin() {
    return Origin.of(word(next, 0), word(next, 1));
  }

  /** Appends all records that are left. */
  void read(Words into) {
    readTo(end, into);
  }

  /** Appends the next record, and those after it that lie below a bound. */
  void readBelow(Origin bound, Words into) {
    readTo(length == 0 ? walkTo(bound) : searchFor(bound), into);
  }

  private int walkTo(Origin bound) {
    int at = next;
    do {
      int words = Envelope.words(word(at, 1));
      require(words > KEY && words <= end - at);
      at += words;
    } while (at < end && isBelow(at, bound));
    return at;
  }

  private int searchFor(Origin bound) {
    int low = isBelow(end - 1, bound) ? end : next + 1;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isBelow(middle, bound)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean isBelow(int place, Origin bound) {
    return bound.isAbove(Envelope.partition(word(place, 1)), word(place, 0));
  }

  /** One of the first two words of the record at a place. */
  private long word(int place, int column) {
    if (length == 0) {
      return (long) LONGS.get(bytes, Integer.BYTES + Long.BYTES * (place + column));
    }
    if (fieldsAt > 0) {
      layout().tightUnpack(bytes, fieldsAt, end, place, 1, column + 1, origin, 0);
      return origin[column];
    }
    int head = columnHeader(column);
    int at = columnHeader(length) + column * end * bytes[columnHeader(0)] + place * bytes[head];
    long change = (long) LONGS.get(bytes, at) & ShuffleBufferFormat.mask(bytes[head]);
    return (long) LONGS.get(bytes, head + 2) ^ (change << bytes[head + 1]);
  }

  private void readTo(int stop, Words into) {
    int count = stop - next;
    int start = into.extend(count * Math.max(1, length));
    if (length == 0) {
      readPlain(into.array, start, count);
    } else if (fieldsAt > 0) {
      layout().tightUnpack(bytes, fieldsAt, end, next, count, length, into.array, start);
    } else {
      readColumns(into, start, count);
    }
    next = stop;
  }

  private void readColumns(Words into, int start, int count) {
    for (int column = 0, at = columnHeader(length); column < length; column++) {
      int width = bytes[columnHeader(column)];
      if (width == ShuffleBufferFormat.AS_KEY) {
        tightCopyKey(into.array, start, count, column);
      } else {
        readColumn(columnHeader(column), at + next * width, into.array, start + column, count);
        at += end * width;
      }
    }
  }

  private void readPlain(long[] words, int start, int count) {
    byte[] in = bytes;
    int at = Integer.BYTES + Long.BYTES * next;
    for (int i = 0; i < count; i++) {
      words[start + i] = (long) LONGS.get(in, at + Long.BYTES * i);
    }
  }

  private void tightCopyKey(long[] words, int start, int records, int column) {
    for (int i = 0, at = start, stride = length; i < records; i++, at += stride) {
      words[at + column] = words[at + KEY];
    }
  }

  private void readColumn(int head, int from, long[] words, int start, int records) {
    long first = (long) LONGS.get(bytes, head + 2);
    if (bytes[head] == 0) {
      tightFill(first, words, start, records);
    } else if (bytes[head] == Long.BYTES) {
      tightReadWhole(first, from, words, start, records);
    } else {
      tightReadNarrow(head, from, words, start, records);
    }
  }

  private void tightFill(long first, long[] words, int start, int records) {
    for (int i = 0, word = start, stride = length; i < records; i++, word += stride) {
      words[word] = first;
    }
  }

  private void tightReadWhole(long first, int from, long[] words, int start, int records) {
    byte[] in = bytes;
    for (int i = 0, word = start, stride = length; i < records; i++, word += stride) {
      words[word] = first ^ (long) LONGS.get(in, from + Long.BYTES * i);
    }
  }

  private void tightReadNarrow(int head, int from, long[] words, int start, int records) {
    byte[] in = bytes;
    int width = in[head];
    int shift = in[head + 1];
    long first = (long) LONGS.get(in, head + 2);
    long mask = ShuffleBufferFormat.mask(width);
    int stride = length;
    for (int i = 0, at = from, word = start; i < records; i++, word += stride, at += width) {
      words[word] = first ^ (((long) LONGS.get(in, at) & mask) << shift);
    }
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw Envelope.damaged("its size does not fit its header");
    }
  }
}

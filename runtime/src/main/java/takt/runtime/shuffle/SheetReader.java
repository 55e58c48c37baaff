package takt.runtime.shuffle;

import static takt.runtime.shuffle.ParcelFormat.KEY;
import static takt.runtime.shuffle.ParcelFormat.LONGS;
import static takt.runtime.shuffle.ParcelFormat.columnHeader;

import io.netty.buffer.ByteBuf;
import takt.runtime.codec.Words;

/**
 * Reads one sheet at a time in the {@link ParcelFormat}: all at once, or in parts if it is in
 * order. The caller must check the records that it gets. For one thread.
 */
final class SheetReader {
  private static final int KEPT_BYTES = 512 << 10;

  private byte[] bytes = {};

  /** The words in each record, or zero if the sheet is plain. */
  private int length;

  /** These two count records if the sheet has columns, and else words. */
  private int next;

  private int end;

  /** The number of words that a sheet holds. */
  static int words(ByteBuf sheet) {
    if (sheet.readableBytes() < Integer.BYTES) {
      throw Envelope.damaged("it has no header");
    }
    int words = header(sheet) >>> ParcelFormat.FLAG_BITS;
    require(
        has(sheet, ParcelFormat.IN_COLUMNS)
            ? words <= ParcelFormat.MAX_COLUMN_WORDS && sheet.readableBytes() > columnHeader(KEY)
            : sheet.readableBytes() == Integer.BYTES + (long) Long.BYTES * words);
    require(words > KEY);
    return words;
  }

  /** For a sheet that has passed {@link #words}, like the next. */
  static boolean isInOrder(ByteBuf sheet) {
    return has(sheet, ParcelFormat.IN_ORDER);
  }

  static Origin firstOrigin(ByteBuf sheet) {
    return Origin.of(firstWord(sheet, 0), firstWord(sheet, 1));
  }

  private static long firstWord(ByteBuf sheet, int word) {
    boolean columns = has(sheet, ParcelFormat.IN_COLUMNS);
    int at = columns ? columnHeader(word) + 2 : Integer.BYTES + Long.BYTES * word;
    return sheet.getLongLE(sheet.readerIndex() + at);
  }

  private static boolean has(ByteBuf sheet, int flag) {
    return (header(sheet) & flag) != 0;
  }

  private static int header(ByteBuf sheet) {
    return sheet.getIntLE(sheet.readerIndex());
  }

  /** Turns to the start of a sheet, and copies it. */
  void open(ByteBuf sheet) {
    int words = words(sheet);
    int size = sheet.readableBytes();
    // The last word of a column, or the header of a record that is cut short, lies past the end.
    if (bytes.length < size + Long.BYTES || bytes.length > Math.max(KEPT_BYTES, 8L * size)) {
      bytes = new byte[Math.addExact(size, size / 4 + Long.BYTES)];
    }
    sheet.getBytes(sheet.readerIndex(), bytes, 0, size);
    next = 0;
    end = words;
    length = 0;
    if ((bytes[0] & ParcelFormat.IN_COLUMNS) != 0) {
      length = bytes[Integer.BYTES];
      require(length > KEY && words % length == 0 && columnHeader(length) <= size);
      end = words / length;
      int recordBytes = 0;
      for (int column = 0; column < length; column++) {
        int width = bytes[columnHeader(column)];
        boolean asKey = width == ParcelFormat.AS_KEY && column > KEY;
        require(asKey || (width >= 0 && width <= Long.BYTES));
        recordBytes += asKey ? 0 : width;
      }
      require(size == columnHeader(length) + recordBytes * end);
    }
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
    int head = columnHeader(column);
    int at = columnHeader(length) + column * end * bytes[columnHeader(0)] + place * bytes[head];
    long change = (long) LONGS.get(bytes, at) & ParcelFormat.mask(bytes[head]);
    return (long) LONGS.get(bytes, head + 2) ^ (change << bytes[head + 1]);
  }

  private void readTo(int stop, Words into) {
    int count = stop - next;
    int start = into.extend(count * Math.max(1, length));
    if (length == 0) {
      readPlain(into.array, start, count);
    }
    for (int column = 0, at = columnHeader(length); column < length; column++) {
      int width = bytes[columnHeader(column)];
      if (width == ParcelFormat.AS_KEY) {
        tightCopyKey(into.array, start, count, column);
      } else {
        readColumn(columnHeader(column), at + next * width, into.array, start + column, count);
        at += end * width;
      }
    }
    next = stop;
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
    long mask = ParcelFormat.mask(width);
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

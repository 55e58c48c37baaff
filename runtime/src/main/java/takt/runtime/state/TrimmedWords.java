package takt.runtime.state;

import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.Words;

/** Words without their leading zero bytes: for every two, a byte with their lengths, then them. */
final class TrimmedWords {
  private TrimmedWords() {}

  /** Writes their number, and then the words from {@link Words#at} on. */
  static void write(Words words, ByteWriter out) {
    long[] array = words.array;
    int end = words.size;
    out.putUnsigned(end - words.at);
    for (int i = words.at; i < end; i += 2) {
      long second = i + 1 < end ? array[i + 1] : 0;
      out.putByte(significantBytes(array[i]) | significantBytes(second) << 4);
      out.putLow(array[i], significantBytes(array[i]));
      out.putLow(second, significantBytes(second));
    }
  }

  private static int significantBytes(long word) {
    return Long.BYTES - Long.numberOfLeadingZeros(word) / 8;
  }

  /** Replaces the words in {@code into}. */
  static void read(ByteReader in, Words into) {
    int count = in.getCount((int) Math.min(2L * in.remaining(), 1 << 30));
    into.clear();
    into.extend(count + 1);
    long[] array = into.array;
    for (int i = 0; i < count; i += 2) {
      int sizes = in.getByte();
      if ((sizes & 15) > Long.BYTES || sizes >>> 4 > Long.BYTES) {
        throw in.damaged("a word has more than eight bytes");
      }
      array[i] = in.getLow(sizes & 15);
      array[i + 1] = in.getLow(sizes >>> 4);
    }
    into.size = count;
  }
}

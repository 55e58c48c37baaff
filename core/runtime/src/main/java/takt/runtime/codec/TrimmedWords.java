package takt.runtime.codec;

import java.util.stream.LongStream;

/** Words without their leading zero bytes: for every two, a byte with their lengths, then them. */
public final class TrimmedWords {
  /** By the number of bytes. */
  private static final long[] MASKS =
      LongStream.iterate(0, mask -> mask << 8 | 0xFF).limit(16).toArray();

  private TrimmedWords() {}

  /** Writes their number, and then the words from {@link Words#at} on. */
  public static void write(Words words, ByteWriter out) {
    long[] array = words.array;
    int end = words.size;
    out.putUnsigned(end - words.at);
    out.ensure(Math.toIntExact(9L * (end - words.at + 2)));
    byte[] bytes = out.bytes;
    int size = out.size;
    for (int i = words.at; i < end; i += 2) {
      long second = i + 1 < end ? array[i + 1] : 0;
      int firstBytes = significantBytes(array[i]);
      int secondBytes = significantBytes(second);
      bytes[size] = (byte) (firstBytes | secondBytes << 4);
      ByteWriter.LONGS.set(bytes, size + 1, array[i]);
      ByteWriter.LONGS.set(bytes, size + 1 + firstBytes, second);
      size += 1 + firstBytes + secondBytes;
    }
    out.size = size;
  }

  private static int significantBytes(long word) {
    return Long.BYTES - Long.numberOfLeadingZeros(word) / 8;
  }

  /** Replaces the words in {@code into}. */
  public static void read(ByteReader in, Words into) {
    int count = in.getCount((int) Math.min(2L * in.remaining(), 1 << 30));
    into.clear();
    into.extend(count + 1);
    long[] array = into.array;
    byte[] bytes = in.bytes;
    int at = in.at;
    int end = at + in.remaining();
    int i = 0;
    for (; i < count && at < end; i += 2) {
      int firstBytes = bytes[at] & 15;
      int secondBytes = bytes[at] >>> 4 & 15;
      if (Math.max(firstBytes, secondBytes) > Long.BYTES) {
        throw in.damaged("a word has more than eight bytes");
      }
      array[i] = (long) ByteWriter.LONGS.get(bytes, at + 1) & MASKS[firstBytes];
      array[i + 1] = (long) ByteWriter.LONGS.get(bytes, at + 1 + firstBytes) & MASKS[secondBytes];
      at += 1 + firstBytes + secondBytes;
    }
    in.skip(at - in.at + (i < count ? 1 : 0));
    into.size = count;
  }

  /** Passes over what {@link #read} would read. */
  public static void skip(ByteReader in) {
    for (int left = in.getCount(1 << 30); left > 0; left -= 2) {
      int sizes = in.getByte();
      in.skip((sizes & 15) + (sizes >>> 4));
    }
  }
}

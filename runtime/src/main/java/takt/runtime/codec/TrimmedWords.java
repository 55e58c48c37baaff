package takt.runtime.codec;

/** Words without their leading zero bytes: for every two, a byte with their lengths, then them. */
public final class TrimmedWords {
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

package takt.runtime.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/**
 * Encodes a string as four bytes, which hold twice its length plus one if it is wide, and then its
 * chars: one byte each, or two in a wide string. Unlike UTF-8, this keeps every Java string intact.
 */
final class TextCodec extends Codec {
  static final TextCodec INSTANCE = new TextCodec();
  private static final int HEADER_BYTES = 4;
  private static final int SHORT_WORDS = 3;
  private static final long EACH_BYTE = 0x0101010101010101L;

  /** A string copies its bytes in any case. */
  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[8 * SHORT_WORDS]);

  private TextCodec() {
    super(new Type.Text());
  }

  private static int words(long chars, int bytesPerChar) {
    return (int) ((HEADER_BYTES + chars * bytesPerChar + 7) / 8);
  }

  @Override
  public void write(Object value, Words out) {
    String text = (String) value;
    int start = out.size;
    // A char that does not fit in a byte becomes a question mark.
    if (packNarrow(text.getBytes(ISO_8859_1), out) && isWide(text)) {
      out.size = start;
      packWide(text, out);
    }
  }

  /** Returns whether there may be a question mark among the bytes. */
  private static boolean packNarrow(byte[] chars, Words out) {
    int words = words(chars.length, 1);
    int at = out.extend(words);
    long[] array = out.array;
    long word = eight(chars, 0) << (8 * HEADER_BYTES);
    long marks = questionMarks(word);
    array[at] = word | 2L * chars.length;
    for (int i = 1; i < words; i++) {
      word = eight(chars, 8 * i - HEADER_BYTES);
      marks |= questionMarks(word);
      array[at + i] = word;
    }
    return marks != 0;
  }

  /** The bytes from one on, with zeros past the end. */
  private static long eight(byte[] bytes, int start) {
    if (bytes.length >= Long.BYTES) {
      int from = Math.min(start, bytes.length - Long.BYTES);
      return (long) ByteWriter.LONGS.get(bytes, from) >>> (8 * (start - from));
    }
    long word = 0;
    for (int i = bytes.length - 1; i >= start; i--) {
      word = word << 8 | (bytes[i] & 0xFF);
    }
    return word;
  }

  /** Zero unless one of a word's bytes is one. */
  private static long questionMarks(long word) {
    long zeroed = word ^ ('?' * EACH_BYTE);
    return (zeroed - EACH_BYTE) & ~zeroed & (EACH_BYTE << 7);
  }

  private static boolean isWide(String text) {
    int all = 0;
    for (int i = 0; i < text.length(); i++) {
      all |= text.charAt(i);
    }
    return all > 0xFF;
  }

  private static void packWide(String text, Words out) {
    int at = out.addZeros(words(text.length(), 2));
    long[] array = out.array;
    array[at] = 2L * text.length() + 1;
    for (int i = 0; i < text.length(); i++) {
      array[at + (i + 2) / 4] |= (long) text.charAt(i) << (16 * (i + 2));
    }
  }

  static void skip(Words in) {
    in.take(wordsOf(in.next()) - 1);
  }

  /** The words of the string that starts with this one. */
  static int wordsOf(long header) {
    return words((int) header >>> 1, 1 + ((int) header & 1));
  }

  @Override
  public String read(Words in) {
    long header = in.next();
    int length = (int) header >>> 1;
    boolean wide = (header & 1) != 0;
    int words = words(length, wide ? 2 : 1);
    int start = in.take(words - 1) - 1;
    long[] array = in.array;
    if (wide) {
      char[] chars = new char[length];
      for (int i = 0; i < length; i++) {
        chars[i] = (char) (array[start + (i + 2) / 4] >>> (16 * (i + 2)));
      }
      return new String(chars);
    }
    if (words <= SHORT_WORDS) {
      // A size that the compiler knows spares it a loop.
      byte[] bytes = SCRATCH.get();
      for (int i = 0; i < SHORT_WORDS; i++) {
        ByteWriter.LONGS.set(bytes, 8 * i, array[start + Math.min(i, words - 1)]);
      }
      return narrow(bytes, length);
    }
    byte[] bytes = new byte[8 * words];
    for (int i = 0; i < words; i++) {
      ByteWriter.LONGS.set(bytes, 8 * i, array[start + i]);
    }
    return narrow(bytes, length);
  }

  /** The constructor that takes a charset is too large to be inlined, and does the same. */
  @SuppressWarnings("deprecation")
  private static String narrow(byte[] bytes, int length) {
    return new String(bytes, 0, HEADER_BYTES, length);
  }
}

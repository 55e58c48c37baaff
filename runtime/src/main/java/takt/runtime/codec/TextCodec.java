package takt.runtime.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/**
 * Encodes a string as four bytes, which hold twice its length plus one if it is wide, and then its
 * chars: one byte each, or two in a wide string. Unlike UTF-8, this keeps every Java string intact.
 */
final class TextCodec extends Codec {
  static final TextCodec INSTANCE = new TextCodec();
  private static final int HEADER_BYTES = 4;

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
    if (pack(text, Byte.SIZE, out) > 0xFF) {
      out.size = start;
      pack(text, Character.SIZE, out);
    }
  }

  /** Returns all the chars' bits together. */
  private static int pack(String text, int bits, Words out) {
    int length = text.length();
    int at = out.extend(words(length, bits / 8));
    long[] array = out.array;
    long word = 2L * length + bits / Character.SIZE;
    int used = 8 * HEADER_BYTES;
    int seen = 0;
    for (int i = 0; i < length; i++) {
      if (used == Long.SIZE) {
        array[at++] = word;
        word = 0;
        used = 0;
      }
      char next = text.charAt(i);
      seen |= next;
      word |= (long) next << used;
      used += bits;
    }
    array[at] = word;
    return seen;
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
    byte[] bytes = new byte[8 * words];
    for (int i = 0; i < words; i++) {
      ByteWriter.LONGS.set(bytes, 8 * i, array[start + i]);
    }
    return new String(bytes, HEADER_BYTES, length, ISO_8859_1);
  }
}

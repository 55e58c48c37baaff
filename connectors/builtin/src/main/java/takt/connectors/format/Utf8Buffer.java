package takt.connectors.format;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;

/** Decodes one record at a time to text, strictly, in a buffer that it reuses. */
final class Utf8Buffer {
  private final CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
  private CharBuffer chars = CharBuffer.allocate(256);

  /** The text, in an array from index 0 to the limit. Valid until the next call. */
  CharBuffer decode(byte[] bytes, int start, int length) throws DecodeException {
    if (chars.capacity() < length) {
      chars = CharBuffer.allocate(Math.max(length, 2 * chars.capacity()));
    }
    ByteBuffer in = ByteBuffer.wrap(bytes, start, length);
    if (decoder.reset().decode(in, chars.clear(), true).isError()) {
      throw new DecodeException("not UTF-8 at byte " + (in.position() - start));
    }
    return chars.flip();
  }
}

package takt.parquet.read;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** One record in Avro's encoding, in an array that can be handed over as it is. */
final class AvroOutput {
  private static final int MAX_BYTES = 16 << 20;

  byte[] bytes = new byte[256];
  int size;

  void putWhole(long value) {
    reserve(10);
    long left = (value << 1) ^ (value >> 63);
    for (; left >>> 7 != 0; left >>>= 7) {
      bytes[size++] = (byte) (left | 0x80);
    }
    bytes[size++] = (byte) left;
  }

  /** The lowest bytes of a number, the least one first. */
  void putFixed(long bits, int count) {
    reserve(count);
    for (int i = 0; i < count; i++) {
      bytes[size++] = (byte) (bits >>> (Byte.SIZE * i));
    }
  }

  void putBytes(byte[] value) {
    putBytes(ByteBuffer.wrap(value));
  }

  void putBytes(ByteBuffer value) {
    int length = value.remaining();
    putWhole(length);
    reserve(length);
    value.get(bytes, size, length);
    size += length;
  }

  private void reserve(int count) {
    if (count > bytes.length - size) {
      if (count > MAX_BYTES - size) {
        throw new BadFileException("has a row of over 16 MiB");
      }
      bytes = Arrays.copyOf(bytes, Math.min(MAX_BYTES, 2 * (size + count)));
    }
  }
}

package takt.runtime.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A growing array of bytes, which {@link ByteReader} reads. Numbers are little-endian. */
public final class ByteWriter {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int KEPT_BYTES = 2 << 20;

  byte[] bytes = new byte[256];
  int size;

  public int size() {
    return size;
  }

  public int capacity() {
    return bytes.length;
  }

  /** Empties the array, and lets go of it if it grew large. */
  public void clear() {
    size = 0;
    if (bytes.length > KEPT_BYTES) {
      bytes = new byte[256];
    }
  }

  void ensure(int more) {
    if (more > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, more), bytes.length * 2));
    }
  }

  public void putByte(int value) {
    ensure(1);
    bytes[size++] = (byte) value;
  }

  /** Writes a word's lowest {@code count} bytes. */
  public void putLow(long value, int count) {
    ensure(Long.BYTES);
    LONGS.set(bytes, size, value);
    size += count;
  }

  /** Fills in four bytes that were written before. */
  public void setInt(int at, int value) {
    for (int i = 0; i < Integer.BYTES; i++) {
      bytes[at + i] = (byte) (value >>> (8 * i));
    }
  }

  /** Writes seven bits a byte, lowest first. */
  public void putUnsigned(long value) {
    ensure(10);
    while ((value & ~0x7FL) != 0) {
      bytes[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    bytes[size++] = (byte) value;
  }

  public void putSigned(long value) {
    putUnsigned((value << 1) ^ (value >> 63));
  }

  /** Writes a length, then the bytes. */
  public void putBytes(byte[] value) {
    putUnsigned(value.length);
    putAll(value);
  }

  public void putAll(byte[] value) {
    ensure(value.length);
    System.arraycopy(value, 0, bytes, size, value.length);
    size += value.length;
  }

  public void putText(String value) {
    putBytes(value.getBytes(UTF_8));
  }

  /** Gives away what was written, and starts again. */
  public ByteBuf take(ByteBufAllocator allocator) {
    ByteBuf result =
        size == 0 ? Unpooled.EMPTY_BUFFER : allocator.buffer(size).writeBytes(bytes, 0, size);
    clear();
    return result;
  }

  public long crc32c() {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, size);
    return checksum.getValue();
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }
}

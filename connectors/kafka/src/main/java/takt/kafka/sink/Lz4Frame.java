package takt.kafka.sink;

import java.io.OutputStream;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/**
 * Writes the same frame as Kafka's own lz4 stream, but with buffers that its thread keeps. Kafka's
 * takes 128 KiB of new ones for each record batch, however small (journal/decisions/json-path.md).
 * A thread has one open at a time.
 */
final class Lz4Frame extends OutputStream {
  private static final int BLOCK_BYTES = 64 << 10;

  /** The magic number, flags for independent blocks of that size, and the flags' checksum. */
  private static final byte[] HEADER = {0x04, 0x22, 0x4D, 0x18, 0x60, 0x40, (byte) 0x82};

  private static final int UNCOMPRESSED = 1 << 31;
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final ThreadLocal<byte[]> BLOCK =
      ThreadLocal.withInitial(() -> new byte[BLOCK_BYTES]);
  private static final ThreadLocal<byte[]> COMPRESSED =
      ThreadLocal.withInitial(() -> new byte[COMPRESSOR.maxCompressedLength(BLOCK_BYTES)]);

  private final ByteBufferOutputStream out;
  private final byte[] block = BLOCK.get();
  private int used;

  Lz4Frame(ByteBufferOutputStream out) {
    this.out = out;
    out.write(HEADER, 0, HEADER.length);
  }

  @Override
  public void write(int next) {
    write(new byte[] {(byte) next}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int start, int length) {
    for (int done = 0; done < length; ) {
      int part = Math.min(length - done, BLOCK_BYTES - used);
      System.arraycopy(bytes, start + done, block, used, part);
      used += part;
      done += part;
      if (used == BLOCK_BYTES) {
        writeBlock();
      }
    }
  }

  @Override
  public void close() {
    if (used > 0) {
      writeBlock();
    }
    writeLength(0);
  }

  private void writeBlock() {
    byte[] compressed = COMPRESSED.get();
    int length = COMPRESSOR.compress(block, 0, used, compressed, 0);
    boolean gains = length < used;
    writeLength(gains ? length : used | UNCOMPRESSED);
    out.write(gains ? compressed : block, 0, gains ? length : used);
    used = 0;
  }

  private void writeLength(int length) {
    out.write(ByteBuffer.allocate(Integer.BYTES).putInt(Integer.reverseBytes(length)).flip());
  }
}

package takt.store;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/**
 * CRC-32 of buffers, which it leaves as they are. It must not be CRC-32C: checkpoint chunks and
 * stored records end in their own CRC-32C, and all such bytes have the same CRC-32C.
 */
public final class Checksum {
  private Checksum() {}

  public static int of(ByteBuf bytes) {
    return of(bytes, bytes.readerIndex(), bytes.readableBytes());
  }

  public static int of(ByteBuf bytes, int from, int length) {
    CRC32 crc = new CRC32();
    if (length > 0) {
      for (ByteBuffer part : bytes.nioBuffers(from, length)) {
        crc.update(part);
      }
    }
    return (int) crc.getValue();
  }

  public static boolean matches(BlockRef ref, ByteBuf bytes) {
    return bytes.readableBytes() == ref.sizeBytes() && of(bytes) == ref.checksum();
  }
}

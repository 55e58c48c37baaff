package takt.store;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** CRC-32C of buffers, which it leaves as they are. */
final class Checksum {
  private Checksum() {}

  static int of(ByteBuf bytes) {
    return of(bytes, bytes.readerIndex(), bytes.readableBytes());
  }

  static int of(ByteBuf bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    if (length > 0) {
      for (ByteBuffer part : bytes.nioBuffers(from, length)) {
        crc.update(part);
      }
    }
    return (int) crc.getValue();
  }

  static boolean matches(BlockRef ref, ByteBuf bytes) {
    return bytes.readableBytes() == ref.sizeBytes() && of(bytes) == ref.checksum();
  }
}

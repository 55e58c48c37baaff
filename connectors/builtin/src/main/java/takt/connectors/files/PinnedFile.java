package takt.connectors.files;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * A file as it was at submit.
 *
 * @param name its path within the folder
 * @param checksum the content's CRC-32C, or {@link #NO_CHECKSUM} if an earlier release took none
 */
public record PinnedFile(
    String name, long sizeBytes, long modifiedMs, long checksum, FileLayout layout) {
  static final long NO_CHECKSUM = -1;

  private static final int READ_BYTES = 128 << 10;

  PinnedFile as(FileLayout other) {
    return new PinnedFile(name, sizeBytes, modifiedMs, checksum, other);
  }

  /** A large file takes minutes, so it is read through a channel, which an interrupt ends. */
  static long checksumOf(Path file) throws IOException {
    CRC32C crc = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
    try (FileChannel channel = FileChannel.open(file)) {
      while (channel.read(buffer.clear()) >= 0) {
        crc.update(buffer.flip());
      }
    }
    return crc.getValue();
  }
}

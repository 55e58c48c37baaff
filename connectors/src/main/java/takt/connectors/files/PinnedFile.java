package takt.connectors.files;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * A file as it was at submit.
 *
 * @param name its path within the folder
 * @param checksum the content's CRC-32C, or {@link #NO_CHECKSUM}
 */
record PinnedFile(String name, long sizeBytes, long modifiedMs, long checksum, FileLayout layout) {
  static final long NO_CHECKSUM = -1;

  PinnedFile as(FileLayout other) {
    return new PinnedFile(name, sizeBytes, modifiedMs, checksum, other);
  }

  static long checksumOf(Path file) throws IOException {
    CRC32C crc = new CRC32C();
    try (InputStream in = new CheckedInputStream(Files.newInputStream(file), crc)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    return crc.getValue();
  }
}

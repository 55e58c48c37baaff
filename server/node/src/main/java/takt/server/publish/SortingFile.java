package takt.server.publish;

import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.IOException;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import takt.base.Disk;
import takt.engine.publish.Publishing;
import takt.runtime.RowSorter;

/**
 * Holds the sorted runs of a batch that does not fit a shard's memory. It is made when it is first
 * needed and deleted as soon as it is open, so it goes with the process. Blocks.
 */
final class SortingFile implements RowSorter.Shelf, Closeable {
  private final Disk disk;
  private Disk.@Nullable File file;
  private long sizeBytes;

  SortingFile(Disk disk) {
    this.disk = disk;
  }

  @Override
  public RowSorter.Shelved put(byte[] bytes) throws IOException {
    Disk.File open = open();
    long position = sizeBytes;
    int length = bytes.length;
    long checksum = checksum(bytes);
    open.append(Unpooled.wrappedBuffer(bytes));
    sizeBytes += length;
    return () -> {
      byte[] read = new byte[length];
      open.read(position, length, Unpooled.wrappedBuffer(read).clear());
      if (checksum(read) != checksum) {
        throw new IOException("the disk has damaged rows that were put there to be sorted");
      }
      return read;
    };
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private Disk.File open() throws IOException {
    if (file == null) {
      String name = Publishing.SORTING_PREFIX + UUID.randomUUID();
      file = disk.open(name);
      disk.delete(name);
    }
    return file;
  }

  private static long checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return crc.getValue();
  }
}

package takt.platform;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import takt.base.Disk;
import takt.base.DiskSpace;

/**
 * A disk that is a folder. It counts as full while a twentieth of its file system is still free, so
 * that logs, and a metastore member on the same one, can go on.
 */
final class FolderDisk implements Disk {
  private static final long MOST_SPARE_BYTES = 256 << 20;
  private static final long MEASURE_EVERY_BYTES = 1 << 20;

  private final Path folder;
  private final ParallelReads parallelReads = new ParallelReads();

  FolderDisk(Path folder) throws IOException {
    this.folder = PrivateFiles.createFolder(folder);
  }

  @Override
  public List<String> list() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public File open(String name) throws IOException {
    return new OpenFile(name, FileChannel.open(path(name), CREATE, READ, WRITE));
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(path(name));
  }

  @Override
  public DiskSpace space() {
    long totalBytes = folder.toFile().getTotalSpace();
    long spareBytes = Math.min(MOST_SPARE_BYTES, totalBytes / 20);
    return new DiskSpace(Math.max(0, folder.toFile().getUsableSpace() - spareBytes), totalBytes);
  }

  @Override
  public void readAll(List<Read> reads) throws IOException {
    parallelReads.run(reads);
  }

  private Path path(String name) {
    if (name.isEmpty() || name.contains("/") || name.equals("..")) {
      throw new IllegalArgumentException("'" + name + "' is not a plain file name");
    }
    return folder.resolve(name);
  }

  private final class OpenFile implements File {
    private final String name;
    private final FileChannel channel;

    /** Starts false for an old file too: the process that made it may never have synced. */
    private volatile boolean nameDurable;

    private long unmeasuredBytes = MEASURE_EVERY_BYTES;

    OpenFile(String name, FileChannel channel) throws IOException {
      this.name = name;
      this.channel = channel.position(channel.size());
    }

    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public void append(ByteBuf bytes) throws IOException {
      unmeasuredBytes += bytes.readableBytes();
      if (unmeasuredBytes >= MEASURE_EVERY_BYTES) {
        if (space().freeBytes() < bytes.readableBytes()) {
          throw new IOException("the disk of " + folder + " is nearly full");
        }
        unmeasuredBytes = 0;
      }
      ByteBuffer[] parts = bytes.nioBuffers();
      for (long left = bytes.readableBytes(); left > 0; ) {
        left -= channel.write(parts);
      }
    }

    @Override
    public void read(long position, int length, ByteBuf into) throws IOException {
      for (int done = 0; done < length; ) {
        int count = into.writeBytes(channel, position + done, length - done);
        if (count < 0) {
          throw new EOFException(
              "%s ends at %d, before %d".formatted(name, position + done, position + length));
        }
        done += count;
      }
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
      if (!nameDurable) {
        PrivateFiles.sync(folder);
        nameDurable = true;
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}

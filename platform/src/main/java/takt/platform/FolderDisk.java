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

/** A disk that is a folder. */
final class FolderDisk implements Disk {
  private final Path folder;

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
  public long freeBytes() {
    return folder.toFile().getUsableSpace();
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

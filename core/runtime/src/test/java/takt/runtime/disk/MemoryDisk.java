package takt.runtime.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A disk that counts its work, and can be filled or damaged. */
public final class MemoryDisk implements StateDisk {
  private final Map<Long, ByteBuf> files = new TreeMap<>();
  private long lastFile;
  public boolean isFull;
  public long rounds;
  public long reads;
  public long writtenBytes;

  public long sizeBytes() {
    return files.values().stream().mapToLong(ByteBuf::writerIndex).sum();
  }

  /** Flips one bit in each range of this many bytes. */
  public void damageEvery(int bytes) {
    for (ByteBuf file : files.values()) {
      for (int at = bytes / 2; at < file.writerIndex(); at += bytes) {
        file.setByte(at, file.getByte(at) ^ 4);
      }
    }
  }

  @Override
  public long create() {
    files.put(++lastFile, Unpooled.buffer());
    return lastFile;
  }

  @Override
  public void append(long file, ByteBuf bytes) throws IOException {
    int length = isFull ? bytes.readableBytes() / 2 : bytes.readableBytes();
    files.get(file).writeBytes(bytes, bytes.readerIndex(), length);
    if (isFull) {
      throw new IOException("No space left on device");
    }
    writtenBytes += length;
  }

  @Override
  public void read(List<Read> all) {
    rounds++;
    reads += all.size();
    for (Read read : all) {
      read.into().writeBytes(files.get(read.file()), (int) read.position(), read.length());
    }
  }

  @Override
  public void delete(long file) {
    files.remove(file);
  }
}

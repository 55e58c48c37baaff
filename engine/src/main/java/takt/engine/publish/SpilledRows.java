package takt.engine.publish;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs.Entry;
import takt.base.Disk;

/**
 * A run of rows in a file that no later process reads. The file is a row of pages, each with its
 * length and checksum before it. Blocks.
 */
final class SpilledRows implements SortedRun {
  private static final int PAGE_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Disk.File file;
  private final long sizeBytes;
  private final int level;
  private final Runnable release;
  private ByteBuf page = Unpooled.EMPTY_BUFFER;
  private long position;

  /**
   * @param level how often its rows have been merged
   */
  SpilledRows(Disk.File file, long sizeBytes, int level, Runnable release) {
    this.file = file;
    this.sizeBytes = sizeBytes;
    this.level = level;
    this.release = release;
  }

  /** Returns the file's size. */
  static long write(SortedRun rows, Disk.File to) throws IOException {
    long sizeBytes = 0;
    for (SortedRow row = rows.next(); row != null; ) {
      ByteBuf page = Unpooled.wrappedBuffer(new byte[PAGE_BYTES + (int) row.sizeBytes()]);
      page.writerIndex(HEADER_BYTES);
      for (; row != null && row.sizeBytes() <= page.writableBytes(); row = rows.next()) {
        RowOrder rank = row.rank();
        page.writeInt(rank.log()).writeInt(rank.output()).writeLong(rank.part());
        page.writeLong(rank.partition()).writeLong(rank.offset());
        page.writeLong(row.copies()).writeLong(row.entry().batch());
        put(page, rank.rest());
        put(page, row.entry().key());
        put(page, row.entry().value());
      }
      int length = page.writerIndex() - HEADER_BYTES;
      page.setInt(0, length).setInt(Integer.BYTES, checksum(page.slice(HEADER_BYTES, length)));
      to.append(page);
      sizeBytes += page.readableBytes();
    }
    return sizeBytes;
  }

  int level() {
    return level;
  }

  /** Reads the same rows from their start, and leaves the file to this one. */
  SpilledRows copy() {
    return new SpilledRows(file, sizeBytes, level, () -> {});
  }

  @Override
  public @Nullable SortedRow next() throws IOException {
    if (!page.isReadable()) {
      if (position == sizeBytes) {
        return null;
      }
      ByteBuf header = read(HEADER_BYTES);
      page = read(header.readInt());
      if (header.readInt() != checksum(page)) {
        throw damaged();
      }
    }
    int log = page.readInt();
    int output = page.readInt();
    long part = page.readLong();
    long partition = page.readLong();
    long offset = page.readLong();
    long copies = page.readLong();
    long batch = page.readLong();
    RowOrder rank =
        new RowOrder(log, part, partition, offset, Objects.requireNonNull(take()), output);
    return new SortedRow(rank, new Entry(take(), Objects.requireNonNull(take()), batch), copies);
  }

  @Override
  public void close() {
    release.run();
  }

  private ByteBuf read(int length) throws IOException {
    if (length <= 0 || length > sizeBytes - position) {
      throw damaged();
    }
    ByteBuf bytes = Unpooled.wrappedBuffer(new byte[length]).clear();
    file.read(position, length, bytes);
    position += length;
    return bytes;
  }

  private byte @Nullable [] take() {
    int length = page.readInt();
    if (length < 0) {
      return null;
    }
    byte[] bytes = new byte[length];
    page.readBytes(bytes);
    return bytes;
  }

  private static void put(ByteBuf page, byte @Nullable [] bytes) {
    page.writeInt(bytes == null ? -1 : bytes.length);
    if (bytes != null) {
      page.writeBytes(bytes);
    }
  }

  private static int checksum(ByteBuf bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.nioBuffer());
    return (int) crc.getValue();
  }

  private static IOException damaged() {
    return new IOException("the disk has damaged rows that were put there to be sorted");
  }
}

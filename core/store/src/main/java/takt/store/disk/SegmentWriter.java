package takt.store.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Disk;
import takt.store.StoreMessages.Block;

/** Appends records to one new segment file. Used on one strand, and never again after a failure. */
final class SegmentWriter {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);

  /** Smaller blocks are gathered with their headers, so that many take only a few writes. */
  private static final int GATHER_BYTES = 16 << 10;

  /** Room for more than this is checked first: a failed write would fill the disk with waste. */
  private static final int CHECK_ROOM_BYTES = 1 << 20;

  private final SegmentFiles files;
  private final ByteBufAllocator allocator;
  private final String name;
  private final int pieceBytes;
  private Disk.@Nullable File file;
  private int position;
  private int unsyncedBytes;

  /**
   * @param pieceBytes the most that one fsync has to write
   */
  SegmentWriter(SegmentFiles files, ByteBufAllocator allocator, String name, int pieceBytes) {
    this.files = files;
    this.allocator = allocator;
    this.name = name;
    this.pieceBytes = pieceBytes;
  }

  /** On return the blocks are fsynced, one record after another. */
  void append(List<Block> blocks) throws IOException {
    long sizeBytes = blocks.stream().mapToLong(block -> block.ref().sizeBytes()).sum();
    if (sizeBytes > CHECK_ROOM_BYTES && sizeBytes > files.space().freeBytes()) {
      throw new IOException("no room for " + sizeBytes + " bytes");
    }
    Disk.File out = file == null ? files.open(name) : file;
    file = out;
    // A buffer that grew by doubling would take up to three times the room, and copy its bytes
    // again.
    long wantedBytes = blocks.stream().mapToLong(SegmentWriter::gatheredBytes).sum();
    int room = (int) Math.min(wantedBytes, SegmentFormat.HEADER_BYTES + GATHER_BYTES);
    ByteBuf gathered = allocator.ioBuffer(room, room);
    try {
      for (Block block : blocks) {
        if (gathered.writableBytes() < gatheredBytes(block)) {
          write(out, gathered);
          gathered.clear();
        }
        ByteBuf bytes = block.bytes().slice();
        SegmentFormat.writeHeader(block.ref(), position, gathered);
        position += SegmentFormat.HEADER_BYTES + bytes.readableBytes();
        if (bytes.readableBytes() < GATHER_BYTES) {
          gathered.writeBytes(bytes);
        }
        if (bytes.isReadable()) {
          write(out, gathered);
          gathered.clear();
          write(out, bytes);
        }
      }
      write(out, gathered);
    } finally {
      gathered.release();
    }
    sync(out);
  }

  private static int gatheredBytes(Block block) {
    int sizeBytes = block.bytes().readableBytes();
    return SegmentFormat.HEADER_BYTES + (sizeBytes < GATHER_BYTES ? sizeBytes : 0);
  }

  void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      LOG.debug("Cannot close {}, whose blocks are fsynced already", name, e);
    }
  }

  private void write(Disk.File out, ByteBuf bytes) throws IOException {
    while (bytes.isReadable()) {
      if (unsyncedBytes == pieceBytes) {
        sync(out);
      }
      int length = Math.min(bytes.readableBytes(), pieceBytes - unsyncedBytes);
      out.append(bytes.readSlice(length));
      unsyncedBytes += length;
    }
  }

  private void sync(Disk.File out) throws IOException {
    out.sync();
    unsyncedBytes = 0;
  }
}

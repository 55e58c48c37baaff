package takt.store.disk;

import io.netty.buffer.ByteBuf;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Checksum;

/**
 * A segment file is a row of records, each this big-endian header and then the block's bytes.
 *
 * <pre>
 *  0 magic  4 version  5 kind  6 job  14 epoch  22 attempt  30 batch  38 shelf  42 index
 * 46 size  50 the block's CRC-32  54 CRC-32 of bytes 0 to 53, xor the header's position
 * </pre>
 *
 * The position keeps a record that lies inside a block from being taken for one of the file's own.
 */
final class SegmentFormat {
  static final int HEADER_BYTES = 58;

  private static final int MAGIC = 0x544B424C; // "TKBL"
  private static final int VERSION = 1;
  private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;
  private static final BlockId.Kind[] KINDS = BlockId.Kind.values();

  private SegmentFormat() {}

  static void writeHeader(BlockRef ref, int position, ByteBuf out) {
    BlockId id = ref.id();
    int start = out.writerIndex();
    out.writeInt(MAGIC).writeByte(VERSION).writeByte(id.kind().ordinal()).writeLong(id.job());
    out.writeLong(id.fence().epoch()).writeLong(id.fence().attempt()).writeLong(id.batch());
    out.writeInt(id.shelf()).writeInt(id.index()).writeInt(ref.sizeBytes());
    out.writeInt(ref.checksum());
    out.writeInt(Checksum.of(out, start, CHECKED_BYTES) ^ position);
  }

  /**
   * Reports every intact block of a file, with the position of its bytes. Damage costs only the
   * records that it touches.
   *
   * @throws IllegalStateException at a record of a later release, which must not pass for damage
   */
  static void scan(String name, ByteBuf file, ObjIntConsumer<BlockRef> found) {
    int end = file.writerIndex();
    int position = 0;
    while (position <= end - HEADER_BYTES) {
      BlockRef ref = readHeader(name, file, position, position);
      int start = position + HEADER_BYTES;
      if (ref == null || ref.sizeBytes() < 0 || ref.sizeBytes() > end - start) {
        position++;
        continue;
      }
      if (Checksum.of(file, start, ref.sizeBytes()) == ref.checksum()) {
        found.accept(ref, start);
      }
      position = start + ref.sizeBytes();
    }
  }

  /** The header at an index of a buffer, which was read from a position; null if it is damaged. */
  static @Nullable BlockRef readHeader(String name, ByteBuf file, int at, int position) {
    if (file.getInt(at) != MAGIC
        || file.getInt(at + CHECKED_BYTES) != (Checksum.of(file, at, CHECKED_BYTES) ^ position)) {
      return null;
    }
    ByteBuf in = file.slice(at, HEADER_BYTES).skipBytes(Integer.BYTES);
    int version = in.readUnsignedByte();
    int kind = in.readUnsignedByte();
    if (version != VERSION || kind >= KINDS.length) {
      throw new IllegalStateException(
          ("%s has a block of format version %d and kind %d, and this release reads version %d;"
                  + " run the release that wrote it, or a later one")
              .formatted(name, version, kind, VERSION));
    }
    long job = in.readLong();
    Fence fence = new Fence(in.readLong(), in.readLong());
    BlockId id = new BlockId(job, fence, KINDS[kind], in.readLong(), in.readInt(), in.readInt());
    return new BlockRef(id, in.readInt(), in.readInt());
  }
}

package takt.engine.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;

/** Many buffers in one. Each is a key (int64), a length (int32), and that many bytes. */
public final class BufferSeries {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private BufferSeries() {}

  /** An empty series with room for so many buffers, of so many bytes in all. */
  public static ByteBuf allocate(ByteBufAllocator allocator, int count, long sizeBytes) {
    return allocator.buffer(Math.toIntExact(sizeBytes + (long) HEADER_BYTES * count));
  }

  /** Appends a copy of the bytes, without moving or releasing their buffer. */
  public static void append(ByteBuf series, long key, ByteBuf bytes) {
    series.writeLong(key).writeInt(bytes.readableBytes());
    series.writeBytes(bytes, bytes.readerIndex(), bytes.readableBytes());
  }

  /** Gives slices that are valid as long as the series is. */
  public static void forEach(
      ByteBuf series, LongPredicate wanted, ObjLongConsumer<ByteBuf> visitor) {
    for (ByteBuf in = series.duplicate(); in.isReadable(); ) {
      long key = in.readLong();
      int length = in.readInt();
      if (wanted.test(key)) {
        visitor.accept(in.readSlice(length), key);
      } else {
        in.skipBytes(length);
      }
    }
  }
}

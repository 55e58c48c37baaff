package takt.runtime.shuffle;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/**
 * The bytes of a parcel of {@linkplain Envelope records}. Parcels cross sockets and are kept until
 * the next checkpoint, so they leave out what is the same in all their records.
 *
 * <p>A parcel is one or more <em>sheets</em>, each led by its size in bytes as an int32. A sheet
 * is:
 *
 * <pre>
 * int32    the number of words, above the flags IN_ORDER and IN_COLUMNS
 * plain:   the words
 * columns: int8 words in a record;
 *          for each of them int8 width (0 to 8 bytes, or AS_KEY), int8 shift, int64 first word;
 *          for each of them and each record, width bytes of (word ^ first word) >>> shift
 * </pre>
 *
 * All is little-endian. Parcels are never stored.
 */
final class ParcelFormat {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  static final int IN_COLUMNS = 1;

  /** No record's partition and offset are below those of the one before it. */
  static final int IN_ORDER = 2;

  static final int FLAG_BITS = 2;
  static final int MAX_COLUMNS = 127;

  /** Equal words take no bytes, so only this bounds the memory that a sheet can ask for. */
  static final int MAX_COLUMN_WORDS = 1 << 18;

  /** The column of a record's key, unless it has a path. A key is mostly in the value too. */
  static final int KEY = Envelope.HEADER_WORDS;

  static final int AS_KEY = 9;

  private ParcelFormat() {}

  /** Where a column's width, shift and first word lie. */
  static int columnHeader(int column) {
    return Integer.BYTES + 1 + (2 + Long.BYTES) * column;
  }

  static long mask(int widthBytes) {
    return widthBytes == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * widthBytes);
  }

  /** Adds views of a parcel's sheets to a list. */
  static void addSheets(ByteBuf parcel, List<ByteBuf> into) {
    int at = parcel.readerIndex();
    do {
      int room = parcel.writerIndex() - at - Integer.BYTES;
      int size = room < 0 ? -1 : parcel.getIntLE(at);
      if (size < 0 || size > room) {
        throw Envelope.damaged("a sheet's size is impossible");
      }
      into.add(parcel.slice(at + Integer.BYTES, size));
      at += Integer.BYTES + size;
    } while (at < parcel.writerIndex());
  }
}

package takt.runtime.shuffle;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The bytes of a parcel of {@linkplain Envelope records}. Parcels cross sockets and are kept until
 * the next checkpoint, so they leave out what is the same in all their records.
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

  /** Equal words take no bytes, so only this bounds the memory that a parcel can ask for. */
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

  /** Gives an array of at least this size, and lets go of a large one that is mostly idle. */
  static byte[] room(byte[] bytes, int needed, int keptBytes) {
    boolean fits = bytes.length >= needed && bytes.length <= Math.max(keptBytes, 8L * needed);
    return fits ? bytes : new byte[(int) Math.min(Integer.MAX_VALUE - 8, needed + needed / 4L)];
  }
}

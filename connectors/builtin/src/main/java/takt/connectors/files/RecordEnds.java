package takt.connectors.files;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Where the record that starts at a byte ends. Each method looks at the bytes before {@code limit};
 * {@code last} says that it will get to see no more.
 */
final class RecordEnds {
  static final int NEED_MORE = -1;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;

  private RecordEnds() {}

  static boolean isLineEnd(byte next) {
    return next == '\n' || next == '\r';
  }

  static int ofLine(byte[] bytes, int start, int limit, boolean last) {
    for (int at = start; (at = firstUpTo('\r', bytes, at, limit)) < limit; at++) {
      if (isLineEnd(bytes[at])) {
        return at;
      }
    }
    return last ? limit : NEED_MORE;
  }

  /**
   * A line end inside a quoted field does not end a record. A quote that is not properly closed
   * spoils only its own line, instead of swallowing the good records after it.
   */
  static int ofCsv(byte[] bytes, int start, int limit, boolean last, char delimiter) {
    for (int at = start; (at = firstUpTo('"', bytes, at, limit)) < limit; at++) {
      if (isLineEnd(bytes[at])) {
        return at;
      }
      if (bytes[at] == '"' && startsField(bytes, start, at, delimiter)) {
        int after = afterQuoted(bytes, at, limit, delimiter);
        if (after >= limit && !last) {
          return NEED_MORE;
        }
        boolean closed =
            after == limit
                || (after < limit && (bytes[after] == delimiter || isLineEnd(bytes[after])));
        if (!closed) {
          return ofLine(bytes, start, limit, last);
        }
        at = after - 1;
      }
    }
    return last ? limit : NEED_MORE;
  }

  /** The place of the first ASCII byte that is at most {@code highest}, or else the limit. */
  private static int firstUpTo(char highest, byte[] bytes, int start, int limit) {
    int at = start;
    for (; at + Long.BYTES <= limit; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at);
      // A borrow can only mark bytes after the first that is low.
      long low = (word - EACH_BYTE * (highest + 1)) & ~word & (EACH_BYTE << 7);
      if (low != 0) {
        return at + Long.numberOfTrailingZeros(low) / Byte.SIZE;
      }
    }
    while (at < limit && (bytes[at] < 0 || bytes[at] > highest)) {
      at++;
    }
    return at;
  }

  private static boolean startsField(byte[] bytes, int start, int quote, char delimiter) {
    int at = quote;
    while (at > start && isPadding(bytes[at - 1], delimiter)) {
      at--;
    }
    return at == start || bytes[at - 1] == delimiter;
  }

  /** The place after the closing quote and its padding; past the limit if none is in sight. */
  private static int afterQuoted(byte[] bytes, int quote, int limit, char delimiter) {
    int at = quote + 1;
    while (at < limit && (bytes[at] != '"' || (at + 1 < limit && bytes[at + 1] == '"'))) {
      at += bytes[at] == '"' ? 2 : 1;
    }
    at++;
    while (at < limit && isPadding(bytes[at], delimiter)) {
      at++;
    }
    return at;
  }

  static boolean isPadding(byte next, char delimiter) {
    return next >= 0 && next <= ' ' && next != delimiter && !isLineEnd(next);
  }
}

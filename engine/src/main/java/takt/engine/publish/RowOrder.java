package takt.engine.publish;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import takt.api.connector.Rows;
import takt.api.connector.SinkContext.Column;

/**
 * Orders the rows of a batch by their content: by their origin if they have one, and else by their
 * columns. A batch that one release has half published may be finished by the next, so neither the
 * order nor the hash may ever change.
 *
 * @param columns bytes that sort as the columns' values do
 */
record RowOrder(int log, long partition, long offset, byte[] columns)
    implements Comparable<RowOrder> {
  static final byte[] NO_COLUMNS = {};

  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  /** Neighbouring offsets stay together, since they compress better. */
  static long hash(long partition, long offset, byte[] columns) {
    long hash = (partition * GOLDEN + (offset >> 8)) * GOLDEN;
    for (byte each : columns) {
      hash = (hash ^ each) * GOLDEN;
    }
    return hash >>> 32;
  }

  /**
   * Encodes a row's columns as bytes that sort as their values do. Nulls come first. A text ends
   * with 0, and each of its bytes is raised by one, which cannot overflow since UTF-8 has no 255.
   */
  static byte[] spell(List<Column> columns, Rows row) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (int i = 0; i < Math.min(columns.size(), row.columns()); i++) {
      out.write(row.isNull(i) ? 0 : 1);
      if (row.isNull(i)) {
        continue;
      }
      switch (columns.get(i).type()) {
        case INTEGER -> write(out, row.getLong(i) ^ Long.MIN_VALUE);
        case DOUBLE -> {
          long bits = Double.doubleToLongBits(row.getDouble(i));
          write(out, bits < 0 ? ~bits : bits ^ Long.MIN_VALUE);
        }
        case BOOLEAN -> out.write(row.getBoolean(i) ? 1 : 0);
        case TEXT, JSON -> {
          byte[] text = Arrays.copyOf(row.getUtf8(i), row.getUtf8(i).length + 1);
          for (int at = 0; at < text.length - 1; at++) {
            text[at]++;
          }
          out.writeBytes(text);
        }
      }
    }
    return out.toByteArray();
  }

  @Override
  public int compareTo(RowOrder other) {
    if (log != other.log) {
      return Integer.compare(log, other.log);
    }
    if (partition != other.partition) {
      return Long.compare(partition, other.partition);
    }
    return offset != other.offset
        ? Long.compare(offset, other.offset)
        : Arrays.compareUnsigned(columns, other.columns);
  }

  private static void write(ByteArrayOutputStream out, long value) {
    out.writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }
}

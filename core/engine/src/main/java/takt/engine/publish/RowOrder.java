package takt.engine.publish;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs.Entry;
import takt.api.connector.Rows;
import takt.api.connector.SinkContext.Column;
import takt.api.connector.SinkContext.Output;
import takt.runtime.RowReader;
import takt.runtime.rows.Places;

/**
 * Orders the rows of a batch: by their {@link Places}, or if they ran before semantics V4, by their
 * content. That is their origin if they show one, and else their columns. A batch that one release
 * has half published may be finished by the next, so neither the orders nor the hashes may ever
 * change.
 *
 * @param rest bytes that sort as the path does, or the columns' values
 * @param output decides between equal places, in a log that takes several outputs
 * @param entry decides between equal contents; null for a place
 */
record RowOrder(
    int log, long part, long partition, long offset, byte[] rest, int output, @Nullable Entry entry)
    implements Comparable<RowOrder> {
  static final byte[] NO_BYTES = {};
  static final Comparator<Entry> BY_BYTES =
      Comparator.nullsFirst(
          Comparator.<Entry, byte[]>comparing(Entry::value, Arrays::compareUnsigned)
              .thenComparing((one, other) -> Arrays.compareUnsigned(one.key(), other.key()))
              .thenComparing(entry -> entry.headers().toString()));
  private static final int OBJECT_BYTES = 128;

  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  static RowOrder byPlace(int log, int output, Places places, int row) {
    return new RowOrder(
        log,
        places.part(),
        places.partition(row),
        places.offset(row),
        path(places, row),
        output,
        null);
  }

  static RowOrder byContent(int log, Output shape, Rows row) {
    return shape.hasOrigin()
        ? new RowOrder(log, 0, row.getLong(1), row.getLong(2), NO_BYTES, 0, null)
        : new RowOrder(log, 0, 0, 0, spell(shape.columns(), row), 0, null);
  }

  RowOrder with(Entry encoded) {
    return new RowOrder(log, part, partition, offset, rest, output, encoded);
  }

  /** Whether all rows of this rank are alike in every byte. */
  boolean isOfContent() {
    return entry != null;
  }

  long sizeBytes() {
    return (long) OBJECT_BYTES + rest.length + (entry == null ? 0 : entry.value().length);
  }

  /** The hash of a row that is ranked {@link #byContent}. */
  long hash() {
    return hash(partition, offset, rest);
  }

  /**
   * Needs only what the lane that makes the row knows, and what the batch's digest covers. A hidden
   * place is not, and {@link ListingCheck} takes equal digests for rows that lie in equal logs. The
   * origins of timers and windows would spread nothing, since all of one time show the same.
   */
  static long hash(boolean showsOrigin, Places places, RowReader row) {
    return showsOrigin && !places.isOfFiring(row.index())
        ? hash(row.getLong(1), row.getLong(2), NO_BYTES)
        : row.digest() >>> 32;
  }

  /** Neighbouring offsets stay together, since they compress better. */
  static long hash(long partition, long offset, byte[] rest) {
    long hash = (partition * GOLDEN + (offset >> 8)) * GOLDEN;
    for (byte each : rest) {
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
    if (part != other.part) {
      return Long.compare(part, other.part);
    }
    if (partition != other.partition) {
      return Long.compare(partition, other.partition);
    }
    if (offset != other.offset) {
      return Long.compare(offset, other.offset);
    }
    int order = Arrays.compareUnsigned(rest, other.rest);
    order = order != 0 ? order : Integer.compare(output, other.output);
    return order != 0 ? order : BY_BYTES.compare(entry, other.entry);
  }

  private static byte[] path(Places places, int row) {
    if (places.pathWords(row) == 0) {
      return NO_BYTES;
    }
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * places.pathWords(row));
    for (int i = 0; i < places.pathWords(row); i++) {
      bytes.putLong(places.pathWord(row, i) ^ Long.MIN_VALUE);
    }
    return bytes.array();
  }

  private static void write(ByteArrayOutputStream out, long value) {
    out.writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }
}

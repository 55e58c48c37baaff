package takt.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;

/**
 * Rows as RFC 4180 CSV in UTF-8, with LF line ends. A null is an empty field, and an empty text is
 * {@code ""}. Doubles parse back to the same bits. Integers and texts are written without
 * allocating, which a CSV library's strings would not allow.
 */
public final class CsvRows implements RowWriter {
  private static final byte[] TRUE = "true".getBytes(US_ASCII);
  private static final byte[] FALSE = "false".getBytes(US_ASCII);
  private static final byte[] EMPTY = {};
  private static final byte[] NO_BREAK_SPACE = "\u00a0".getBytes(UTF_8);
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  /** What becomes of a null in an output of one text column, where {@code ""} is a value. */
  public enum LoneNull {
    /** It throws {@link TaktException} before that row, since many parsers skip a blank line. */
    REFUSED,
    BLANK_LINE
  }

  private final OutputSchema schema;
  private final int[] shown;
  private final LoneNull loneNull;
  private final OutputSchema.Type[] types;
  private final OutputStream out;
  private final byte[] buffer = new byte[64 << 10];
  private int used;

  public CsvRows(OutputSchema schema, OutputStream out) {
    this(schema, out, LoneNull.REFUSED);
  }

  public CsvRows(OutputSchema schema, OutputStream out, LoneNull loneNull) {
    this(schema, IntStream.range(0, schema.columns().size()).toArray(), out, loneNull);
  }

  /** For only the columns at these places. */
  public CsvRows(OutputSchema schema, int[] shown, OutputStream out, LoneNull loneNull) {
    this.shown = shown;
    this.loneNull = loneNull;
    this.schema = schema;
    this.out = out;
    types =
        schema.columns().stream().map(OutputSchema.Column::type).toArray(OutputSchema.Type[]::new);
  }

  /** Writes the line of column names. */
  public CsvRows header() {
    for (int column : shown) {
      if (column > shown[0]) {
        put(',');
      }
      text(schema.columns().get(column).name().getBytes(UTF_8));
    }
    put('\n');
    return this;
  }

  @Override
  public void write(RowReader row) {
    for (int column : shown) {
      if (column > shown[0]) {
        put(',');
      }
      if (!row.isNull(column)) {
        value(row, column);
      } else if (shown.length == 1) {
        onlyNull();
      }
    }
    put('\n');
  }

  @Override
  public void flush() throws IOException {
    out.write(buffer, 0, used);
    used = 0;
    out.flush();
  }

  private void onlyNull() {
    if (types[shown[0]] != OutputSchema.Type.TEXT) {
      text(EMPTY); // Parsers skip a blank line.
    } else if (loneNull == LoneNull.REFUSED) {
      throw new TaktException(
          ("the output '%s' has a null in its only column. In CSV that is a blank line, which many"
                  + " readers skip; give --blank-nulls if yours does not, or read JSON over HTTP")
              .formatted(schema.name()));
    }
  }

  private void value(RowReader row, int column) {
    switch (types[column]) {
      case INTEGER -> integer(row.getLong(column));
      case DOUBLE -> text(Double.toString(row.getDouble(column)).getBytes(US_ASCII));
      case BOOLEAN -> text(row.getBoolean(column) ? TRUE : FALSE);
      case TEXT, JSON -> text(row.getUtf8(column));
    }
  }

  void integer(long value) {
    reserve(JsonText.MOST_LONG_BYTES);
    used = NumberOutput.outputLong(value, buffer, used);
  }

  private void text(byte[] utf8) {
    if (utf8.length <= buffer.length && !needsQuotes(utf8)) {
      reserve(utf8.length);
      System.arraycopy(utf8, 0, buffer, used, utf8.length);
      used += utf8.length;
      return;
    }
    put('"');
    for (byte next : utf8) {
      if (next == '"') {
        put('"');
      }
      put(next);
    }
    put('"');
  }

  /** Padding and a byte order mark are quoted too, since many parsers strip them. */
  private static boolean needsQuotes(byte[] utf8) {
    if (utf8.length == 0 || isPadding(utf8[0]) || isPadding(utf8[utf8.length - 1])) {
      return true;
    }
    if (hasAt(utf8, 0, NO_BREAK_SPACE)
        || hasAt(utf8, utf8.length - NO_BREAK_SPACE.length, NO_BREAK_SPACE)
        || hasAt(utf8, 0, BYTE_ORDER_MARK)) {
      return true;
    }
    for (byte next : utf8) {
      if (next == ',' || next == '"' || next == '\n' || next == '\r') {
        return true;
      }
    }
    return false;
  }

  private static boolean hasAt(byte[] utf8, int start, byte[] part) {
    int end = start + part.length;
    return start >= 0
        && end <= utf8.length
        && utf8[start] == part[0]
        && Arrays.equals(utf8, start, end, part, 0, part.length);
  }

  private static boolean isPadding(byte next) {
    return next == ' ' || next == '\t';
  }

  private void put(int next) {
    reserve(1);
    buffer[used++] = (byte) next;
  }

  private void reserve(int bytes) {
    if (used + bytes > buffer.length) {
      try {
        out.write(buffer, 0, used);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      used = 0;
    }
  }
}

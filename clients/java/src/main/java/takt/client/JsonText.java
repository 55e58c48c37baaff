package takt.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.CharTypes;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;

/**
 * Collects rows as JSON objects, whose keys are the columns. A JSON column is nested as it is. NaN
 * and the infinities are strings, since JSON has no numbers for them.
 *
 * <p>The bytes are those of Jackson's generator, and must stay so, since a sink may hold half of a
 * batch. They are written straight from the columns (journal/decisions/json-path.md). For one
 * thread.
 */
public final class JsonText {
  /** The digits of the least long, and its sign. */
  static final int MOST_LONG_BYTES = 20;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int FIRST_BYTES = 2048;
  private static final int KEPT_BYTES = 1 << 20;
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final byte[] TRUE = "true".getBytes(US_ASCII);
  private static final byte[] FALSE = "false".getBytes(US_ASCII);

  /**
   * What stands for each byte within a string. It is empty for most, which stand for themselves.
   */
  private static final byte[][] ESCAPES = new byte[256][];

  static {
    int[] needed = CharTypes.get7BitOutputEscapes();
    Arrays.setAll(
        ESCAPES,
        c -> c < needed.length && needed[c] != 0 ? escaped(Character.toString(c)) : new byte[0]);
  }

  /** A column, with all that comes before its value, padded to at least two words. */
  private record Column(int index, OutputSchema.Type type, byte[] key, int keyBytes) {}

  private final Column[] columns;
  private byte[] bytes = new byte[FIRST_BYTES];
  private ByteBuffer lent = ByteBuffer.wrap(bytes);
  private int size;

  public JsonText(OutputSchema schema) {
    this(schema, IntStream.range(0, schema.columns().size()).toArray());
  }

  /** For only the columns at these places. */
  public JsonText(OutputSchema schema, int[] shown) {
    columns = new Column[shown.length];
    for (int i = 0; i < columns.length; i++) {
      OutputSchema.Column column = schema.columns().get(shown[i]);
      String name = new String(escaped(column.name()), UTF_8);
      byte[] key = ((i == 0 ? "\"" : ",\"") + name + "\":").getBytes(UTF_8);
      byte[] padded = Arrays.copyOf(key, Math.max(key.length, 2 * Long.BYTES));
      columns[i] = new Column(shown[i], column.type(), padded, key.length);
    }
  }

  private static byte[] escaped(String text) {
    return JsonStringEncoder.getInstance().quoteAsUTF8(text);
  }

  /** Adds the cursor's row. */
  public JsonText add(RowReader row) {
    put('{');
    for (int i = 0; i < columns.length; i++) {
      Column column = columns[i];
      byte[] key = column.key;
      byte[] to = reserve(key.length + MOST_LONG_BYTES);
      int at = size;
      if (key.length == 2 * Long.BYTES) {
        WORDS.set(to, at, (long) WORDS.get(key, 0));
        WORDS.set(to, at + Long.BYTES, (long) WORDS.get(key, Long.BYTES));
      } else {
        System.arraycopy(key, 0, to, at, key.length);
      }
      at += column.keyBytes;
      if (column.type == OutputSchema.Type.INTEGER && !row.isNull(column.index)) {
        size = NumberOutput.outputLong(row.getLong(column.index), to, at);
      } else {
        size = at;
        putOther(row, column.index, column.type);
      }
    }
    put('}');
    return this;
  }

  /** Gives away what was added, and starts again. */
  public byte[] take() {
    byte[] text = Arrays.copyOf(bytes, size);
    clear();
    return text;
  }

  /** Likewise, without a copy. The buffer is good until the next row is added. */
  public ByteBuffer lend() {
    ByteBuffer text = lent.clear().limit(size);
    clear();
    return text;
  }

  /** Likewise, to a stream. */
  void moveTo(OutputStream out) throws IOException {
    out.write(bytes, 0, size);
    clear();
  }

  int sizeBytes() {
    return size;
  }

  void put(char ascii) {
    reserve(1)[size++] = (byte) ascii;
  }

  private void putOther(RowReader row, int column, OutputSchema.Type type) {
    if (row.isNull(column)) {
      put(NULL);
    } else if (type == OutputSchema.Type.TEXT) {
      putString(row.getUtf8(column));
    } else if (type == OutputSchema.Type.DOUBLE) {
      putDouble(row.getDouble(column));
    } else if (type == OutputSchema.Type.BOOLEAN) {
      put(row.getBoolean(column) ? TRUE : FALSE);
    } else {
      put(row.getText(column).getBytes(UTF_8));
    }
  }

  private void putDouble(double value) {
    byte[] text = Double.toString(value).getBytes(US_ASCII);
    if (Double.isFinite(value)) {
      put(text);
    } else {
      putString(text);
    }
  }

  private void putString(byte[] utf8) {
    put('"');
    for (int from = 0; from < utf8.length; ) {
      int special = nextToEscape(utf8, from);
      put(utf8, from, special - from);
      if (special < utf8.length) {
        put(ESCAPES[utf8[special]]);
      }
      from = special + 1;
    }
    put('"');
  }

  /** Finds a quote, a backslash, a control character or the end, eight bytes at a time. */
  private static int nextToEscape(byte[] utf8, int from) {
    int at = from;
    for (; at <= utf8.length - Long.BYTES; at += Long.BYTES) {
      long word = (long) WORDS.get(utf8, at);
      long quotes = (word ^ (EACH_BYTE * '"')) - EACH_BYTE;
      long backslashes = (word ^ (EACH_BYTE * '\\')) - EACH_BYTE;
      // A borrow can only spoil the bytes after the first that is found.
      long found = (quotes | backslashes | (word - EACH_BYTE * ' ')) & ~word & (EACH_BYTE << 7);
      if (found != 0) {
        return at + (Long.numberOfTrailingZeros(found) >>> 3);
      }
    }
    while (at < utf8.length && ESCAPES[utf8[at] & 0xFF].length == 0) {
      at++;
    }
    return at;
  }

  private void put(byte[] text) {
    put(text, 0, text.length);
  }

  private void put(byte[] text, int from, int length) {
    System.arraycopy(text, from, reserve(length), size, length);
    size += length;
  }

  private byte[] reserve(int moreBytes) {
    if (moreBytes > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, moreBytes), 2 * bytes.length));
      lent = ByteBuffer.wrap(bytes);
    }
    return bytes;
  }

  private void clear() {
    size = 0;
    if (bytes.length > KEPT_BYTES) {
      bytes = new byte[FIRST_BYTES];
      lent = ByteBuffer.wrap(bytes);
    }
  }
}

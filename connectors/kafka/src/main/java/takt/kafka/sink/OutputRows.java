package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.api.MessageKey;
import takt.api.connector.Logs.Entry;
import takt.api.connector.Rows;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkContext.Column;
import takt.kafka.Topics;

/** How one output's rows become records. Thread-safe. */
final class OutputRows {
  /** JSON spells a control character with six bytes, and a key repeats a text once more. */
  private static final int MOST_BYTES_A_BYTE = 7;

  private static final int MOST_BYTES_A_NUMBER = 64;
  private static final int MOST_DIGITS = 20;
  private static final int QUOTED_BYTES = 256;

  private final SinkContext.Output output;
  private final RowEncoding encoding;
  private final int maxBatchBytes;
  private final boolean hasOrigin;
  private final int keyColumn;
  private final boolean hasNumberForKey;
  private final int[] textColumns;
  private final long mostFixedBytes;

  /** An output without the key's column has only the keys that the job gives. */
  OutputRows(
      SinkContext.Output output, RowEncoding encoding, @Nullable String key, int maxBatchBytes) {
    this.output = output;
    this.encoding = encoding;
    this.maxBatchBytes = maxBatchBytes;
    List<Column> columns = output.columns();
    hasOrigin = output.hasOrigin();
    keyColumn = key == null ? -1 : columns.stream().map(Column::name).toList().indexOf(key);
    hasNumberForKey = keyColumn >= 0 && columns.get(keyColumn).type() == SinkContext.Type.INTEGER;
    textColumns =
        IntStream.range(0, columns.size())
            .filter(
                i ->
                    columns.get(i).type() == SinkContext.Type.TEXT
                        || columns.get(i).type() == SinkContext.Type.JSON)
            .toArray();
    mostFixedBytes =
        columns.stream()
            .mapToLong(c -> (long) MOST_BYTES_A_BYTE * c.name().length() + MOST_BYTES_A_NUMBER)
            .sum();
  }

  /** The row's own key, or else the text of the key's column, as {@code takt read} shows it. */
  byte @Nullable [] key(Rows row) {
    MessageKey own = row.key();
    if (own != null) {
      return own.bytes();
    }
    if (keyColumn < 0 || row.isNull(keyColumn)) {
      return null;
    }
    return switch (output.columns().get(keyColumn).type()) {
      case INTEGER -> digits(row.getLong(keyColumn));
      case BOOLEAN -> Boolean.toString(row.getBoolean(keyColumn)).getBytes(UTF_8);
      case TEXT, JSON -> row.getUtf8(keyColumn);
      case DOUBLE -> throw new IllegalStateException("a double is refused as a key at submit");
    };
  }

  /** Whether the brokers take the row. Only one with long texts is encoded to find out. */
  boolean fits(Rows row) {
    MessageKey own = row.key();
    long mostBytes =
        mostFixedBytes
            + (own == null ? 0 : own.toString().length())
            + (long) MOST_BYTES_A_BYTE * row.headers().toString().length();
    for (int column : textColumns) {
      mostBytes += row.isNull(column) ? 0 : (long) MOST_BYTES_A_BYTE * row.getUtf8(column).length;
    }
    int limitBytes = Topics.maxRecordBytes(maxBatchBytes);
    return mostBytes <= limitBytes || sizeBytes(row) <= limitBytes;
  }

  Entry encode(long batch, Rows row) {
    return new Entry(key(row), encoding.encode(row), hasOrigin ? -1 : batch, row.headers());
  }

  static ByteBuffer roomForDigits() {
    return ByteBuffer.allocate(MOST_DIGITS);
  }

  /** Adds what {@link #encode} would give. A row in JSON makes no object on its way. */
  void addTo(RecordBatchPacker.Run run, long batch, Rows row, ByteBuffer digits) {
    ByteBuffer key;
    if (hasNumberForKey && !row.isNull(keyColumn) && row.key() == null) {
      key =
          digits.limit(
              NumberOutput.outputLong(
                  row.getLong(keyColumn), digits.array(), digits.arrayOffset()));
    } else {
      byte[] text = key(row);
      key = text == null ? null : ByteBuffer.wrap(text);
    }
    run.add(key, encoding.lend(row), hasOrigin ? -1 : batch, row.headers());
  }

  /** The row of {@code rejects} that stands for one which the brokers would refuse. */
  Entry reject(long batch, Rows row, OutputRows rejects) {
    byte[] json = row.json();
    byte[] value =
        reject(
            batch, row, new String(json, 0, Math.min(json.length, QUOTED_BYTES), UTF_8), rejects);
    return new Entry(
        null,
        value.length <= Topics.maxRecordBytes(rejects.maxBatchBytes)
            ? value
            : reject(batch, row, "", rejects),
        -1);
  }

  private byte[] reject(long batch, Rows row, String start, OutputRows rejects) {
    return rejects.encoding.encode(
        new RowEncoding.Reject(
            batch,
            hasOrigin ? row.getLong(1) : -1,
            hasOrigin ? row.getLong(2) : -1,
            "a row of '%s' has %d bytes, too many for max.message.bytes=%d; 'takt read' shows it"
                .formatted(output.name(), sizeBytes(row), maxBatchBytes),
            start));
  }

  /**
   * Writes a number's digits without a String, which would take twice as long. A gatherer does this
   * for every row's key.
   */
  private static byte[] digits(long number) {
    byte[] text = new byte[MOST_DIGITS];
    return Arrays.copyOf(text, NumberOutput.outputLong(number, text, 0));
  }

  private long sizeBytes(Rows row) {
    byte[] key = key(row);
    return (long) encoding.encode(row).length
        + RecordBatchWriter.sizeOfHeaders(row.headers())
        + (key == null ? 0 : key.length);
  }
}

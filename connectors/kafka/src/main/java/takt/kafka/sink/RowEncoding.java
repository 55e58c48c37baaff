package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import takt.api.connector.Rows;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkContext.Column;
import takt.connectors.format.Format;
import takt.connectors.registry.FramedRows;

/** Turns a row into a record's value. docs/formats/kafka.md defines the binary form. */
final class RowEncoding {
  /** A row of {@code rejects}. */
  record Reject(long batch, long partition, long offset, String reason, String record) {}

  private final Format format;
  private final List<Column> columns;
  private final FramedRows framed;

  /** The schemas from before upgrades added columns, the narrowest first. */
  private final List<FramedRows> earlier = new ArrayList<>();

  /**
   * @param schemaId the output's in a registry, if the format has one
   */
  RowEncoding(
      Format format,
      SinkContext.Output output,
      int schemaId,
      List<PinnedSink.EarlierSchema> earlierSchemas) {
    this.format = format;
    columns = output.columns();
    framed = new FramedRows(format, output, schemaId);
    for (PinnedSink.EarlierSchema schema : earlierSchemas) {
      if (schema.output().equals(output.name())) {
        var narrower = new SinkContext.Output(output.name(), columns.subList(0, schema.columns()));
        earlier.add(new FramedRows(format, narrower, schema.id()));
      }
    }
  }

  byte[] encode(Rows row) {
    return switch (format) {
      case JSON -> row.json();
      case CSV -> row.csv();
      case BINARY -> binary(columns.subList(0, Math.min(columns.size(), row.columns())), row);
      case AVRO, PROTOBUF -> framedFor(row).encode(row);
    };
  }

  /** The same in a buffer that is good until the cursor is next used. */
  ByteBuffer lend(Rows row) {
    return format == Format.JSON ? row.jsonBuffer() : ByteBuffer.wrap(encode(row));
  }

  /** The narrowest schema that holds the row. Later ones are all wider, so this never changes. */
  private FramedRows framedFor(Rows row) {
    for (FramedRows narrower : earlier) {
      if (row.columns() <= narrower.output().columns().size()) {
        return narrower;
      }
    }
    return framed;
  }

  byte[] encode(Reject reject) {
    return switch (format) {
      case JSON ->
          JsonNodeFactory.instance
              .objectNode()
              .put("batch", reject.batch())
              .put("partition", reject.partition())
              .put("offset", reject.offset())
              .put("reason", reject.reason())
              .put("record", reject.record())
              .toString()
              .getBytes(UTF_8);
      case CSV -> csv(reject);
      case BINARY -> binary(reject);
      case AVRO, PROTOBUF ->
          framed.encode(
              List.<Object>of(
                      reject.batch(),
                      reject.partition(),
                      reject.offset(),
                      reject.reason().getBytes(UTF_8),
                      reject.record().getBytes(UTF_8))
                  ::get);
    };
  }

  private static byte[] csv(Reject reject) {
    StringWriter line = new StringWriter();
    try (CsvWriter csv = CsvWriter.builder().build(line)) {
      csv.writeRecord(
          Long.toString(reject.batch()),
          Long.toString(reject.partition()),
          Long.toString(reject.offset()),
          reject.reason(),
          reject.record());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return line.toString()
        .substring(0, line.getBuffer().length() - "\r\n".length())
        .getBytes(UTF_8);
  }

  private static byte[] binary(Reject reject) {
    byte[] reason = reject.reason().getBytes(UTF_8);
    byte[] record = reject.record().getBytes(UTF_8);
    return ByteBuffer.allocate(
            3 * Long.BYTES + 2 * Integer.BYTES + reason.length + record.length + 1)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(reject.batch())
        .putLong(reject.partition())
        .putLong(reject.offset())
        .putInt(reason.length)
        .put(reason)
        .putInt(record.length)
        .put(record)
        .array();
  }

  private static byte[] binary(List<Column> columns, Rows row) {
    byte[][] texts = new byte[columns.size()][];
    byte[] nulls = new byte[(columns.size() + 7) / 8];
    int sizeBytes = nulls.length;
    for (int i = 0; i < texts.length; i++) {
      SinkContext.Type type = columns.get(i).type();
      nulls[i / 8] |= (byte) (row.isNull(i) ? 1 << (i % 8) : 0);
      if (type == SinkContext.Type.TEXT || type == SinkContext.Type.JSON) {
        texts[i] = row.isNull(i) ? new byte[0] : row.getUtf8(i);
        sizeBytes += Integer.BYTES + texts[i].length;
      } else {
        sizeBytes += type == SinkContext.Type.BOOLEAN ? 1 : Long.BYTES;
      }
    }
    ByteBuffer bytes = ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
    for (int i = 0; i < texts.length; i++) {
      boolean present = !row.isNull(i);
      switch (columns.get(i).type()) {
        case INTEGER -> bytes.putLong(present ? row.getLong(i) : 0);
        case DOUBLE -> bytes.putDouble(present ? row.getDouble(i) : 0);
        case BOOLEAN -> bytes.put((byte) ((present && row.getBoolean(i)) ? 1 : 0));
        case TEXT, JSON -> bytes.putInt(texts[i].length).put(texts[i]);
      }
    }
    bytes.put(nulls);
    return bytes.array();
  }
}

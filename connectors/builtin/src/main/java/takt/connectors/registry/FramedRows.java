package takt.connectors.registry;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Rows;
import takt.api.connector.SinkContext.Column;
import takt.api.connector.SinkContext.Output;
import takt.connectors.format.Format;

/**
 * An output's rows in Avro or Protobuf, in a registry's framing. Every column may be null.
 * Thread-safe.
 */
public record FramedRows(Format format, Output output, int schemaId) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*");

  /** The text of the schema to register for an output. */
  public static String schema(Format format, Output output) {
    for (Column column : output.columns()) {
      if (!NAME.matcher(column.name()).matches()) {
        throw new IllegalArgumentException(
            "the column '%s' of '%s' has no name in %s; use ASCII letters, digits and '_'"
                .formatted(column.name(), output.name(), format));
      }
    }
    String name = output.name().replace('-', '_').replaceFirst("^(?=\\d)", "_") + "_row";
    return format == Format.AVRO
        ? avroSchema(name, output.columns())
        : protoFile(name, output.columns());
  }

  private static String avroSchema(String name, List<Column> columns) {
    List<Schema.Field> fields = new ArrayList<>();
    for (Column column : columns) {
      Schema.Type type =
          switch (column.type()) {
            case INTEGER -> Schema.Type.LONG;
            case DOUBLE -> Schema.Type.DOUBLE;
            case BOOLEAN -> Schema.Type.BOOLEAN;
            case TEXT, JSON -> Schema.Type.STRING;
          };
      Schema union = Schema.createUnion(Schema.create(Schema.Type.NULL), Schema.create(type));
      fields.add(new Schema.Field(column.name(), union, null, Schema.Field.NULL_DEFAULT_VALUE));
    }
    return Schema.createRecord(name, null, "takt", false, fields).toString();
  }

  private static String protoFile(String name, List<Column> columns) {
    StringBuilder text =
        new StringBuilder("syntax = \"proto3\";\npackage takt;\n\nmessage " + name + " {\n");
    for (int i = 0; i < columns.size(); i++) {
      String type =
          switch (columns.get(i).type()) {
            case INTEGER -> "int64";
            case DOUBLE -> "double";
            case BOOLEAN -> "bool";
            case TEXT, JSON -> "string";
          };
      text.append("  optional " + type + " " + columns.get(i).name() + " = " + (i + 1) + ";\n");
    }
    return text + "}\n";
  }

  public byte[] encode(Rows row) {
    return encode(
        column ->
            row.isNull(column)
                ? null
                : switch (output.columns().get(column).type()) {
                  case INTEGER -> Long.valueOf(row.getLong(column));
                  case DOUBLE -> Double.valueOf(row.getDouble(column));
                  case BOOLEAN -> Boolean.valueOf(row.getBoolean(column));
                  case TEXT, JSON -> row.getUtf8(column);
                });
  }

  /**
   * @param cells gives a column's {@code Long}, {@code Double}, {@code Boolean}, UTF-8 or null
   */
  public byte[] encode(IntFunction<@Nullable Object> cells) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(128);
    bytes.writeBytes(ByteBuffer.allocate(1 + Integer.BYTES).putInt(1, schemaId).array());
    try {
      if (format == Format.AVRO) {
        writeAvro(cells, bytes);
      } else {
        writeProtobuf(cells, bytes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private void writeAvro(IntFunction<@Nullable Object> cells, ByteArrayOutputStream bytes)
      throws IOException {
    BinaryEncoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
    for (int column = 0; column < output.columns().size(); column++) {
      Object cell = cells.apply(column);
      out.writeIndex(cell == null ? 0 : 1);
      if (cell instanceof Long whole) {
        out.writeLong(whole);
      } else if (cell instanceof Double number) {
        out.writeDouble(number);
      } else if (cell instanceof Boolean truth) {
        out.writeBoolean(truth);
      } else if (cell instanceof byte[] utf8) {
        out.writeBytes(utf8);
      }
    }
  }

  private void writeProtobuf(IntFunction<@Nullable Object> cells, ByteArrayOutputStream bytes)
      throws IOException {
    bytes.write(0); // The message's type is the first of its file.
    CodedOutputStream out = CodedOutputStream.newInstance(bytes, 128);
    for (int number = 1; number <= output.columns().size(); number++) {
      Object cell = cells.apply(number - 1);
      if (cell instanceof Long whole) {
        out.writeInt64(number, whole);
      } else if (cell instanceof Double real) {
        out.writeDouble(number, real);
      } else if (cell instanceof Boolean truth) {
        out.writeBool(number, truth);
      } else if (cell instanceof byte[] utf8) {
        out.writeByteArray(number, utf8);
      }
    }
    out.flush();
  }
}

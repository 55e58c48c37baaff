package takt.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import takt.runtime.OutputSchema;
import takt.runtime.OutputSchema.Column;
import takt.runtime.RowReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.rows.RowFormat;

/** A sink may hold half of a batch, so a row's bytes stay as Jackson's generator wrote them. */
class JsonRowsTest {
  private static final OutputSchema SCHEMA =
      new OutputSchema(
          "o",
          List.of(
              new Column("id", OutputSchema.Type.INTEGER),
              new Column("a \"long\"\tnäme 😀", OutputSchema.Type.DOUBLE),
              new Column("twelve_bytes", OutputSchema.Type.BOOLEAN),
              new Column("text", OutputSchema.Type.TEXT),
              new Column("", OutputSchema.Type.JSON)));

  private final Random random = new Random(5);

  @Test
  void rowsHaveTheirGoldenBytes() throws IOException {
    List<Object[]> rows =
        List.of(
            new Object[] {Long.MIN_VALUE, 1.5e-7, true, "\"\\/\b\f\n\r\t\0\u001f é😀", "[1,\"é\"]"},
            new Object[] {0L, Double.NEGATIVE_INFINITY, false, "", "{}"},
            new Object[5]);

    assertThat(new String(lines(block(rows)), UTF_8))
        .isEqualTo(
            """
            {"id":-9223372036854775808,@:1.5E-7,"twelve_bytes":true,"text":"\\"\\\\/\\b\\f\\n\\r\\t\\u0000\\u001F é😀","":[1,"é"]}
            {"id":0,@:"-Infinity","twelve_bytes":false,"text":"","":{}}
            {"id":null,@:null,"twelve_bytes":null,"text":null,"":null}
            """
                .replace("@", "\"a \\\"long\\\"\\tnäme 😀\""));
  }

  @Test
  void randomRowsAreWrittenAsJacksonWritesThem() throws IOException {
    byte[] block = block(Stream.generate(this::randomRow).limit(RowFormat.MAX_ROWS).toList());
    JsonText text = new JsonText(SCHEMA);
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    for (RowReader row = new RowReader(SCHEMA).open(block); row.next(); all.write('\n')) {
      byte[] expected = byJackson(row);
      assertThat(text.add(row).take()).isEqualTo(expected);
      all.write(expected);
    }
    assertThat(new String(lines(block), ISO_8859_1)).isEqualTo(all.toString(ISO_8859_1));
  }

  private Object[] randomRow() {
    Object[] row = {
      random.nextLong() >> random.nextInt(Long.SIZE),
      random.nextInt(9) == 0 ? Double.NaN : Double.longBitsToDouble(random.nextLong()),
      random.nextBoolean(),
      randomText(),
      Json.text(List.of(randomText()))
    };
    if (random.nextInt(4) == 0) {
      row[random.nextInt(row.length)] = null;
    }
    return row;
  }

  private String randomText() {
    StringBuilder text = new StringBuilder();
    for (int i = random.nextInt(random.nextInt(100) == 0 ? 20_000 : 40); i > 0; i--) {
      text.appendCodePoint(random.nextInt(random.nextInt(4) == 0 ? 0x11000 : 0x100));
    }
    return text.toString();
  }

  private static byte[] lines(byte[] block) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    JsonRows rows = new JsonRows(SCHEMA, out);
    for (RowReader row = new RowReader(SCHEMA).open(block); row.next(); ) {
      rows.write(row);
    }
    rows.flush();
    return out.toByteArray();
  }

  private static byte[] byJackson(RowReader row) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (JsonGenerator json = new JsonFactory().createGenerator(out)) {
      json.writeStartObject();
      for (int i = 0; i < SCHEMA.columns().size(); i++) {
        Column column = SCHEMA.columns().get(i);
        json.writeFieldName(new SerializedString(column.name()));
        if (!(row.get(i) instanceof String text)) {
          json.writeObject(row.get(i));
        } else if (column.type() == OutputSchema.Type.JSON) {
          json.writeRawValue(text);
        } else {
          json.writeUTF8String(row.getUtf8(i), 0, row.getUtf8(i).length);
        }
      }
      json.writeEndObject();
    }
    return out.toByteArray();
  }

  private static byte[] block(List<Object[]> rows) {
    ByteWriter out = new ByteWriter();
    ColumnPacker packer = new ColumnPacker();
    int start = RowFormat.beginBlock(false, SCHEMA.name().getBytes(UTF_8), rows.size(), out);
    for (int i = 0; i < SCHEMA.columns().size(); i++) {
      int column = i;
      Object[] cells = rows.stream().map(row -> row[column]).toArray();
      boolean isText = Arrays.stream(cells).anyMatch(String.class::isInstance);
      long[] values = new long[cells.length];
      out.putByte(RowFormat.HAS_NULLS | (isText ? RowFormat.HAS_DICTIONARY : 0));
      Arrays.setAll(values, row -> cells[row] == null ? 1 : 0);
      packer.pack(values, 0, 1, values.length, out);
      Arrays.setAll(
          values, row -> isText ? row : bitsOf(Objects.requireNonNullElse(cells[row], 0L)));
      packer.pack(values, 0, 1, values.length, out);
      if (isText) {
        out.putUnsigned(cells.length);
        Arrays.stream(cells).forEach(cell -> out.putText(Objects.toString(cell, "")));
      }
    }
    RowFormat.endBlock(start, out);
    return out.toArray();
  }

  private static long bitsOf(Object value) {
    if (value instanceof Boolean truth) {
      return truth ? 1 : 0;
    }
    return value instanceof Double real ? Double.doubleToRawLongBits(real) : (Long) value;
  }
}

package takt.server.publish;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import takt.client.CsvRows;
import takt.client.JsonText;
import takt.client.RowWriter;
import takt.engine.publish.RowCursor;
import takt.runtime.OutputSchema;

/** Spells rows as {@code takt read} does, without their keys and headers. */
final class SinkRows extends RowCursor {
  private static final class Line extends ByteArrayOutputStream {
    byte[] takeWithoutEnd() {
      byte[] line = Arrays.copyOf(buf, count - 1);
      count = 0;
      return line;
    }
  }

  private record Spelling(JsonText json, RowWriter csv) {}

  private final Line line = new Line();
  private final OutputSchema schema;

  /** By the number of columns, so that a row has the same bytes after an upgrade as before. */
  private final Spelling[] spellings;

  SinkRows(OutputSchema schema) {
    super(schema);
    this.schema = schema;
    spellings = new Spelling[schema.columns().size() + 1];
    // Made at the first row, it would undo the compiled code of each new publisher.
    spellings[shown.length] = spellingOf(shown.length);
  }

  @Override
  public byte[] json() {
    return spelling().json().add(row).take();
  }

  @Override
  public ByteBuffer jsonBuffer() {
    return spelling().json().add(row).lend();
  }

  @Override
  public byte[] csv() {
    return lineOf(spelling().csv());
  }

  private Spelling spelling() {
    int count = columns();
    if (spellings[count] == null) {
      spellings[count] = spellingOf(count);
    }
    return spellings[count];
  }

  private Spelling spellingOf(int count) {
    int[] written = Arrays.copyOf(shown, count);
    return new Spelling(
        new JsonText(schema, written),
        new CsvRows(schema, written, line, CsvRows.LoneNull.BLANK_LINE));
  }

  private byte[] lineOf(RowWriter writer) {
    try {
      writer.write(row);
      writer.flush();
      return line.takeWithoutEnd();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package takt.server.publish;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import takt.client.CsvRows;
import takt.client.JsonRows;
import takt.client.RowWriter;
import takt.engine.publish.RowCursor;
import takt.runtime.OutputSchema;

/** Spells rows as {@code takt read} does. */
final class SinkRows extends RowCursor {
  private static final class Line extends ByteArrayOutputStream {
    byte[] takeWithoutEnd() {
      byte[] line = Arrays.copyOf(buf, count - 1);
      count = 0;
      return line;
    }
  }

  private final Line line = new Line();
  private final RowWriter json;
  private final RowWriter csv;

  SinkRows(OutputSchema schema) {
    super(schema);
    json = new JsonRows(schema, line);
    csv = new CsvRows(schema, line);
  }

  @Override
  public byte[] json() {
    return lineOf(json);
  }

  @Override
  public byte[] csv() {
    return lineOf(csv);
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

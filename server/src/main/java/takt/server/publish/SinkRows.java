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
import takt.runtime.RowReader;

/** One output's rows, as a sink sees them. */
final class SinkRows implements RowCursor {
  private static final class Line extends ByteArrayOutputStream {
    byte[] takeWithoutEnd() {
      byte[] line = Arrays.copyOf(buf, count - 1);
      count = 0;
      return line;
    }
  }

  private final RowReader row;
  private final Line line = new Line();
  private final RowWriter json;
  private final RowWriter csv;
  private boolean hadRows;

  SinkRows(OutputSchema schema) {
    row = new RowReader(schema);
    json = new JsonRows(schema, line);
    csv = new CsvRows(schema, line);
  }

  @Override
  public SinkRows open(byte[] rows) {
    row.open(rows);
    hadRows = false;
    return this;
  }

  /** Whether {@link #next} has found a row since {@link #open}. */
  boolean hadRows() {
    return hadRows;
  }

  @Override
  public boolean next() {
    boolean found = row.next();
    hadRows |= found;
    return found;
  }

  @Override
  public boolean isNull(int column) {
    return row.isNull(column);
  }

  @Override
  public long getLong(int column) {
    return row.getLong(column);
  }

  @Override
  public double getDouble(int column) {
    return row.getDouble(column);
  }

  @Override
  public boolean getBoolean(int column) {
    return row.getBoolean(column);
  }

  @Override
  public String getText(int column) {
    return row.getText(column);
  }

  @Override
  public byte[] getUtf8(int column) {
    return row.getUtf8(column);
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

package takt.engine.publish;

import org.jspecify.annotations.Nullable;
import takt.api.Headers;
import takt.api.MessageKey;
import takt.api.connector.Rows;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;

/** One output's rows as a sink sees them. A subclass adds their form as text. For one thread. */
public abstract class RowCursor implements Rows {
  protected final RowReader row;

  /** The reader's column for each that a sink sees. */
  protected final int[] shown;

  private final int keyColumn;
  private final int headersColumn;
  private boolean hadRows;

  protected RowCursor(OutputSchema schema) {
    row = RowReader.withPlaces(schema);
    shown = schema.valueColumns();
    keyColumn = schema.indexOf(OutputSchema.KEY);
    headersColumn = schema.indexOf(OutputSchema.HEADERS);
  }

  /** Starts before the first row. */
  public final RowCursor open(byte[] rows) {
    row.open(rows);
    hadRows = false;
    return this;
  }

  /** Whether {@link #next} has found a row since {@link #open}. */
  public final boolean hadRows() {
    return hadRows;
  }

  @Override
  public final boolean next() {
    boolean found = row.next();
    if (found && row.hasUnknownColumns()) {
      // Only a publisher that an upgrade has replaced gets here, and it must not write the row.
      throw new IllegalStateException("an upgrade has added columns to the output");
    }
    hadRows |= found;
    return found;
  }

  @Override
  public final int columns() {
    return row.writtenColumns()
        - (isWritten(keyColumn) ? 1 : 0)
        - (isWritten(headersColumn) ? 1 : 0);
  }

  private boolean isWritten(int column) {
    return column >= 0 && column < row.writtenColumns();
  }

  @Override
  public final @Nullable MessageKey key() {
    return keyColumn < 0 || row.isNull(keyColumn) ? null : MessageKey.parse(row.getText(keyColumn));
  }

  @Override
  public final Headers headers() {
    return headersColumn < 0 || row.isNull(headersColumn)
        ? Headers.NONE
        : Headers.parse(row.getText(headersColumn));
  }

  @Override
  public final boolean isNull(int column) {
    return row.isNull(shown[column]);
  }

  @Override
  public final long getLong(int column) {
    return row.getLong(shown[column]);
  }

  @Override
  public final double getDouble(int column) {
    return row.getDouble(shown[column]);
  }

  @Override
  public final boolean getBoolean(int column) {
    return row.getBoolean(shown[column]);
  }

  @Override
  public final String getText(int column) {
    return row.getText(shown[column]);
  }

  @Override
  public final byte[] getUtf8(int column) {
    return row.getUtf8(shown[column]);
  }
}

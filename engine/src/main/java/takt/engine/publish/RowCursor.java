package takt.engine.publish;

import takt.api.connector.Rows;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;

/** One output's rows as a sink sees them. A subclass adds their form as text. For one thread. */
public abstract class RowCursor implements Rows {
  protected final RowReader row;
  private boolean hadRows;

  protected RowCursor(OutputSchema schema) {
    row = RowReader.withPlaces(schema);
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
    return row.writtenColumns();
  }

  @Override
  public final boolean isNull(int column) {
    return row.isNull(column);
  }

  @Override
  public final long getLong(int column) {
    return row.getLong(column);
  }

  @Override
  public final double getDouble(int column) {
    return row.getDouble(column);
  }

  @Override
  public final boolean getBoolean(int column) {
    return row.getBoolean(column);
  }

  @Override
  public final String getText(int column) {
    return row.getText(column);
  }

  @Override
  public final byte[] getUtf8(int column) {
    return row.getUtf8(column);
  }
}

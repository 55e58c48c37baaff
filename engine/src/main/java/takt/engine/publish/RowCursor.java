package takt.engine.publish;

import takt.api.connector.Rows;

/** One output's rows in a piece, as a sink sees them. For one thread. */
public interface RowCursor extends Rows {
  /** Starts before the first row. */
  RowCursor open(byte[] rows);
}

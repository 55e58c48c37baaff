package takt.client;

import java.io.Flushable;
import takt.runtime.RowReader;

/** Writes one output's rows as text, a line each. Buffers until it is flushed. */
public interface RowWriter extends Flushable {
  /** Throws {@link java.io.UncheckedIOException} if the stream fails. */
  void write(RowReader row);
}

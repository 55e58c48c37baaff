package takt.client;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;

/** Rows as {@link JsonText}, a line each. */
public final class JsonRows implements RowWriter {
  private static final int BUFFERED_BYTES = 8_000;

  private final JsonText text;
  private final OutputStream out;

  public JsonRows(OutputSchema schema, OutputStream out) {
    text = new JsonText(schema);
    this.out = out;
  }

  @Override
  public void write(RowReader row) {
    text.add(row).put('\n');
    if (text.sizeBytes() >= BUFFERED_BYTES) {
      try {
        text.moveTo(out);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public void flush() throws IOException {
    if (text.sizeBytes() > 0) {
      text.moveTo(out);
    }
    out.flush();
  }
}

package takt.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;

/**
 * Rows as JSON objects, a line each, whose keys are the columns. A JSON column is nested as it is.
 * NaN and the infinities are strings, since JSON has no numbers for them.
 */
public final class JsonRows implements RowWriter {
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder().rootValueSeparator("").build();

  private final OutputSchema schema;
  private final JsonGenerator json;

  public JsonRows(OutputSchema schema, OutputStream out) {
    this.schema = schema;
    try {
      json = FACTORY.createGenerator(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void write(RowReader row) {
    try {
      json.writeStartObject();
      for (int column = 0; column < schema.columns().size(); column++) {
        json.writeFieldName(schema.columns().get(column).name());
        value(row, column);
      }
      json.writeEndObject();
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void flush() throws IOException {
    json.flush();
  }

  private void value(RowReader row, int column) throws IOException {
    if (row.isNull(column)) {
      json.writeNull();
      return;
    }
    switch (schema.columns().get(column).type()) {
      case INTEGER -> json.writeNumber(row.getLong(column));
      case DOUBLE -> json.writeNumber(row.getDouble(column));
      case BOOLEAN -> json.writeBoolean(row.getBoolean(column));
      case TEXT -> json.writeString(row.getText(column));
      case JSON -> json.writeRawValue(row.getText(column));
    }
  }
}

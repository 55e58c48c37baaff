package takt.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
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

  private final SerializedString[] names;
  private final OutputSchema.Type[] types;
  private final JsonGenerator json;

  public JsonRows(OutputSchema schema, OutputStream out) {
    names =
        schema.columns().stream()
            .map(c -> new SerializedString(c.name()))
            .toArray(SerializedString[]::new);
    types =
        schema.columns().stream().map(OutputSchema.Column::type).toArray(OutputSchema.Type[]::new);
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
      for (int column = 0; column < names.length; column++) {
        json.writeFieldName(names[column]);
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
    switch (types[column]) {
      case INTEGER -> json.writeNumber(row.getLong(column));
      case DOUBLE -> json.writeNumber(row.getDouble(column));
      case BOOLEAN -> json.writeBoolean(row.getBoolean(column));
      case TEXT -> {
        byte[] text = row.getUtf8(column);
        json.writeUTF8String(text, 0, text.length);
      }
      case JSON -> json.writeRawValue(row.getText(column));
    }
  }
}

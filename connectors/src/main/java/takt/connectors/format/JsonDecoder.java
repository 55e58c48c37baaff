package takt.connectors.format;

import java.io.IOException;
import java.nio.CharBuffer;
import java.util.Set;
import takt.api.connector.Decoder;

/** Decodes one JSON object. Keys that the record class lacks are ignored. */
final class JsonDecoder<T> implements Decoder<T> {
  private final Class<T> type;
  private final RecordShape shape;
  private final Utf8Buffer utf8 = new Utf8Buffer();

  JsonDecoder(Class<T> type, Set<String> optionalFields) {
    this.type = type;
    this.shape = new RecordShape(type, optionalFields);
  }

  @Override
  public T decode(byte[] bytes, int start, int length) throws IOException {
    CharBuffer text = utf8.decode(bytes, start, length);
    return type.cast(JsonValues.parse(shape, text.array(), 0, text.limit()));
  }
}

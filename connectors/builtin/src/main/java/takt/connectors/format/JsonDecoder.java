package takt.connectors.format;

import java.io.IOException;
import java.nio.CharBuffer;
import takt.api.connector.Decoder;

/**
 * Decodes one JSON object. Keys that the record class lacks are ignored, unless all are. A sound
 * record is read straight from its bytes, and any other goes to the parser
 * (journal/decisions/json-path.md).
 */
final class JsonDecoder<T> implements Decoder<T> {
  private final Class<T> type;
  private final RecordShape shape;
  private final Utf8Buffer utf8 = new Utf8Buffer();
  private final PlainJson plain = new PlainJson();
  private final PlainObject object;

  JsonDecoder(Class<T> type, RecordShape shape) {
    this.type = type;
    this.shape = shape;
    object = new PlainObject(shape);
  }

  @Override
  public T decode(byte[] bytes, int start, int length) throws IOException {
    if (!readPlain(bytes, start, length)) {
      return parse(bytes, start, length);
    }
    try {
      return type.cast(object.make());
    } catch (Throwable e) {
      throw RecordShape.rethrown(e);
    }
  }

  /** Says whether the record needs no parser. */
  boolean readPlain(byte[] bytes, int start, int length) {
    plain.open(bytes, start, length);
    plain.skipSpaces();
    boolean sound = object.read(plain);
    plain.skipSpaces();
    return sound && plain.isAtEnd();
  }

  /** Decodes any record, plain or not. */
  T parse(byte[] bytes, int start, int length) throws IOException {
    CharBuffer text = utf8.decode(bytes, start, length);
    return type.cast(JsonValues.parse(shape, text.array(), 0, text.limit()));
  }
}

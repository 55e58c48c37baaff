package takt.connectors.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Decoder;

/** Decodes one JSON object. Keys that the record class lacks are ignored. */
final class JsonDecoder<T> implements Decoder<T> {
  private final Class<T> type;
  private final RecordShape shape;
  private final Utf8Buffer utf8 = new Utf8Buffer();
  private final PlainText plain = new PlainText();

  /** Each field's name in quotes. */
  private final byte[][] keys;

  JsonDecoder(Class<T> type, Set<String> optionalFields) {
    this.type = type;
    this.shape = new RecordShape(type, optionalFields);
    keys = new byte[shape.size()][];
    Arrays.setAll(keys, i -> ('"' + shape.field(i).name() + '"').getBytes(UTF_8));
  }

  @Override
  public T decode(byte[] bytes, int start, int length) throws IOException {
    plain.open(bytes, start, length);
    @Nullable Object[] values = new Object[keys.length];
    return readPlain(values) ? type.cast(shape.make(values)) : parse(bytes, start, length);
  }

  /** Decodes any record, plain or not. */
  T parse(byte[] bytes, int start, int length) throws IOException {
    CharBuffer text = utf8.decode(bytes, start, length);
    return type.cast(JsonValues.parse(shape, text.array(), 0, text.limit()));
  }

  /** Says whether the record is a flat object of {@link PlainText}. */
  private boolean readPlain(@Nullable Object[] values) {
    if (!plain.skip('{')) {
      return false;
    }
    int likely = 0;
    do {
      plain.skipSpaces();
      int field = readKey(likely);
      if ((field < 0 && !plain.skipQuoted()) || !plain.skip(':')) {
        return false;
      }
      plain.skipSpaces();
      if (field < 0 ? !skipValue() : !readValue(field, values)) {
        return false;
      }
      likely = field < 0 ? likely : field + 1;
      plain.skipSpaces();
    } while (plain.skip(','));
    return plain.skip('}') && plain.isAtEnd();
  }

  /** Moves past a field's key and gives its index, or stays and gives -1. */
  private int readKey(int likely) {
    for (int field = likely; field < keys.length; field++) {
      if (plain.skip(keys[field])) {
        return field;
      }
    }
    for (int field = 0; field < likely; field++) {
      if (plain.skip(keys[field])) {
        return field;
      }
    }
    return -1;
  }

  private boolean readValue(int field, @Nullable Object[] values) {
    if (values[field] != null || !(shape.field(field).type() instanceof Scalar scalar)) {
      return false;
    }
    values[field] = plain.value(scalar);
    return values[field] != null;
  }

  private boolean skipValue() {
    if (plain.isAt('"')) {
      return plain.skipQuoted();
    }
    return plain.skipWord("true")
        || plain.skipWord("false")
        || plain.skipWord("null")
        || plain.skipNumber();
  }
}

package takt.connectors.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.nio.CharBuffer;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Decoder;

/** Decodes one JSON object. Keys that the record class lacks are ignored, unless all are. */
final class JsonDecoder<T> implements Decoder<T> {
  private static final int NOT_PLAIN = -2;

  private final Class<T> type;
  private final RecordShape shape;
  private final Utf8Buffer utf8 = new Utf8Buffer();
  private final PlainText plain = new PlainText();

  /** Each field's name in quotes, as the input last spelled it. */
  private final byte[][] keys;

  /** Each field's {@link PlainText#nameHash}. */
  private final int[] hashes;

  JsonDecoder(Class<T> type, RecordShape shape) {
    this.type = type;
    this.shape = shape;
    keys = new byte[shape.size()][];
    hashes = new int[shape.size()];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = quoted(shape.field(i).name());
      byte[] folded = FieldNames.fold(shape.field(i).name()).getBytes(UTF_8);
      hashes[i] = PlainText.nameHash(folded, 0, folded.length);
    }
  }

  private static byte[] quoted(String name) {
    return ('"' + new String(JsonStringEncoder.getInstance().quoteAsString(name)) + '"')
        .getBytes(UTF_8);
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

  /** Says whether the record is a flat object of {@link PlainText} that has some field. */
  private boolean readPlain(@Nullable Object[] values) {
    if (!plain.skip('{')) {
      return false;
    }
    int likely = 0;
    do {
      plain.skipSpaces();
      int field = likely < keys.length && plain.skip(keys[likely]) ? likely : readKey();
      if (field == NOT_PLAIN || !plain.skip(':')) {
        return false;
      }
      plain.skipSpaces();
      if (field < 0 ? !skipValue() : !readValue(field, values)) {
        return false;
      }
      likely = field < 0 ? likely : field + 1;
      plain.skipSpaces();
    } while (plain.skip(','));
    return likely > 0 && plain.skip('}') && plain.isAtEnd();
  }

  /** Moves past a key, and gives its field, {@link FieldNames#NONE} or {@link #NOT_PLAIN}. */
  private int readKey() {
    int start = plain.position();
    if (!plain.skipQuoted()) {
      return NOT_PLAIN;
    }
    int hash = plain.nameHashSince(start);
    for (int field = 0; field < hashes.length; field++) {
      if (hashes[field] == hash) {
        return plain.hasReadSince(start, keys[field]) ? field : learn(plain.quotedSince(start));
      }
    }
    return plain.hasBracketSince(start) ? learn(plain.quotedSince(start)) : FieldNames.NONE;
  }

  private int learn(String key) {
    int field = shape.resembledBy(key);
    if (field == FieldNames.NONE) {
      return field;
    }
    if (!shape.names().takes(field, key)) {
      return NOT_PLAIN;
    }
    keys[field] = quoted(key);
    return field;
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

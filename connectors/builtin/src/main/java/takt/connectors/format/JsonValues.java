package takt.connectors.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.api.migrations.Rule;

/** Reads JSON text as a value of a given type. No kind of token is converted to another. */
final class JsonValues {
  private static final JsonFactory JSON = new JsonFactory();

  private JsonValues() {}

  static Object parse(ValueType type, char[] text, int start, int end) throws IOException {
    try (JsonParser parser = JSON.createParser(text, start, end - start)) {
      if (parser.nextToken() == null) {
        throw new DecodeException("not JSON: it is empty");
      }
      Object value = value(type, parser);
      if (parser.nextToken() != null) {
        throw new DecodeException("not JSON: more follows the first value");
      }
      return value;
    } catch (JsonProcessingException e) {
      // Jackson's first clause says what is wrong; the rest advises programmers.
      throw new DecodeException("not JSON: " + e.getOriginalMessage().split(": | \\(start", 2)[0]);
    }
  }

  private static Object value(ValueType type, JsonParser parser) throws IOException {
    if (type instanceof Scalar scalar) {
      return scalar(scalar, parser);
    }
    if (type instanceof RecordShape shape) {
      return record(shape, parser);
    }
    if (type instanceof ValueType.Mapping mapping) {
      return map(mapping, parser);
    }
    return sequence((ValueType.Sequence) type, parser);
  }

  private static @Nullable Object element(ValueType type, boolean takesNull, JsonParser parser)
      throws IOException {
    return takesNull && parser.hasToken(JsonToken.VALUE_NULL) ? null : value(type, parser);
  }

  private static Object map(ValueType.Mapping type, JsonParser parser) throws IOException {
    expect(parser.isExpectedStartObjectToken(), "an object", parser);
    TreeMap<Object, @Nullable Object> map = new TreeMap<>();
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      Object key = type.key().parse(parser.currentName());
      parser.nextToken();
      ValueType.Mapping.put(map, key, element(type.value(), type.takesNulls(), parser));
    }
    return map;
  }

  private static Object scalar(Scalar type, JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    switch (type.kind()) {
      case DECIMAL ->
          expect(token == JsonToken.VALUE_STRING || token.isNumeric(), "a number", parser);
      case STRING, ENUM, INSTANT -> expect(token == JsonToken.VALUE_STRING, "a string", parser);
      case BOOLEAN -> expect(token.isBoolean(), "true or false", parser);
      default ->
          expect(token.isNumeric() || type.isNotFinite(parser.getText()), "a number", parser);
    }
    char[] text = parser.getTextCharacters();
    int start = parser.getTextOffset();
    Object value = type.parse(text, start, start + parser.getTextLength());
    if (value instanceof String string && hasHalfAPair(string)) {
      // It has no UTF-8 form, so different strings would become one key.
      throw new DecodeException("the string has half of a surrogate pair");
    }
    return value;
  }

  static boolean hasHalfAPair(String text) {
    return text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE);
  }

  private static Object sequence(ValueType.Sequence type, JsonParser parser) throws IOException {
    expect(parser.isExpectedStartArrayToken(), "an array", parser);
    List<@Nullable Object> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(element(type.element(), type.takesNulls(), parser));
    }
    return type.make(elements);
  }

  private static Object record(RecordShape shape, JsonParser parser) throws IOException {
    expect(parser.isExpectedStartObjectToken(), "an object", parser);
    JsonStreamContext object = parser.getParsingContext();
    @Nullable Object[] values = new Object[shape.size()];
    @Nullable String[] seen = new String[shape.size()];
    Map<Integer, String> misspelled = null;
    List<String> strangers = null;
    int likely = 0;
    while (true) {
      // Matching the expected key is much cheaper than looking one up.
      boolean inOrder = parser.nextFieldName(shape.jsonKey(likely));
      if (parser.hasToken(JsonToken.END_OBJECT)) {
        requireSeen(misspelled, seen, shape);
        if (likely == 0 && strangers != null) {
          refuseStrangers(strangers, shape);
        }
        return shape.make(values);
      }
      String key = parser.currentName();
      int index = inOrder && likely < seen.length ? likely : shape.resembledBy(key);
      JsonToken token = parser.nextToken();
      if (index != FieldNames.NONE && !shape.names().takes(index, key)) {
        misspelled = misspelled != null ? misspelled : new TreeMap<>();
        misspelled.put(index, key);
        index = FieldNames.NONE;
      }
      if (index == FieldNames.NONE) {
        if (likely == 0) {
          strangers = strangers != null ? strangers : new ArrayList<>();
          // One more than a message shows lets it say that there are more.
          if (strangers.size() <= FieldNames.MAX_COLUMNS_SHOWN) {
            strangers.add(key);
          }
        }
        parser.skipChildren();
        continue;
      }
      likely = index + 1;
      RecordShape.Field field = shape.field(index);
      String rival = seen[index];
      if (rival != null && FieldNames.outranks(rival, key)) {
        parser.skipChildren();
        continue;
      }
      try {
        if (rival != null && !FieldNames.outranks(key, rival)) {
          throw new DecodeException("given twice");
        }
        seen[index] = key;
        values[index] = token == JsonToken.VALUE_NULL ? null : value(field.type(), parser);
      } catch (DecodeException e) {
        if (!field.lenient()) {
          throw e.in(field.name());
        }
        values[index] = null;
        skipBackTo(object, parser);
      }
    }
  }

  /**
   * An object with keys, of which none is a field, is of another kind. It would read as a record
   * without any value. An empty object is what a writer that leaves out nulls makes of such a
   * record.
   */
  private static void refuseStrangers(List<String> keys, RecordShape shape) throws DecodeException {
    List<InputField> fields = shape.names().fields();
    boolean isEnvelope = keys.contains("schema") && keys.contains("payload");
    boolean failsAnyway = fields.stream().anyMatch(InputField::mustBePresent);
    if (!Rule.JSON_OF_STRANGERS_IS_REJECTED.holdsIn(shape.semantics())
        || fields.isEmpty()
        || (failsAnyway && !isEnvelope)) {
      return;
    }
    throw new DecodeException(
        "none of the keys %s is a field: the job reads %s%s"
            .formatted(
                FieldNames.shown(keys),
                FieldNames.shown(fields.stream().map(InputField::name).toList()),
                isEnvelope
                    ? ". This is Kafka Connect's envelope; set schemas.enable=false for its"
                        + " converter, or read a record with the component 'payload'"
                    : ""));
  }

  /** A key that only resembles a field's name is ignored if the field has its own key too. */
  private static void requireSeen(
      @Nullable Map<Integer, String> misspelled, @Nullable String[] seen, RecordShape shape)
      throws DecodeException {
    if (misspelled != null) {
      for (Map.Entry<Integer, String> key : misspelled.entrySet()) {
        if (seen[key.getKey()] == null) {
          throw shape.names().misspelled(key.getKey(), key.getValue());
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // A context stands for one open object or array.
  private static void skipBackTo(JsonStreamContext object, JsonParser parser) throws IOException {
    while (parser.getParsingContext() != object) {
      parser.nextToken();
    }
  }

  private static void expect(boolean found, String wanted, JsonParser parser) throws IOException {
    if (!found) {
      String kind = parser.currentToken() == JsonToken.VALUE_STRING ? "the string " : "";
      throw new DecodeException(
          "expected " + wanted + ", found " + kind + DecodeException.quoted(parser.getText()));
    }
  }
}

package takt.runtime.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.codec.Type.Primitive;

/**
 * Encoded values as trees of maps, lists, strings, numbers and booleans. This is the slow way, for
 * JSON and for changing a stored value's type. It runs no code of the user's, and gives no class of
 * the user's to a library that might hold on to it.
 */
public final class Trees {
  /** JSON has no such numbers, so rows and models hold them as text. */
  private static final Set<String> NOT_FINITE = Set.of("Infinity", "-Infinity", "NaN");

  // The fast writer prints a double the same way on every JDK, which digests rely on.
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  /** Writes a float with all the digits of the double that has the same value. */
  private static final class Widening extends JsonGeneratorDelegate {
    Widening(JsonGenerator json) {
      super(json, false);
    }

    @Override
    public void writeNumber(float value) throws IOException {
      writeNumber((double) value);
    }
  }

  /**
   * Keeps a number's digits where its double lies halfway between two floats, and would be rounded
   * to the one that is further from the digits.
   */
  private static final class RoundingOnce extends JsonParserDelegate {
    RoundingOnce(JsonParser json) {
      super(json);
    }

    @Override
    public NumberTypeFP getNumberTypeFP() throws IOException {
      String digits = getText();
      return (float) NumberInput.parseDouble(digits, true) == NumberInput.parseFloat(digits, true)
          ? super.getNumberTypeFP()
          : NumberTypeFP.BIG_DECIMAL;
    }
  }

  private final Words out;
  private final boolean fillMissing;
  private final boolean sortsMaps;

  private Trees(Words out, boolean fillMissing, boolean sortsMaps) {
    this.out = out;
    this.fillMissing = fillMissing;
    this.sortsMaps = sortsMaps;
  }

  public static String toJson(@Nullable Object tree) {
    try {
      return JSON.writeValueAsString(tree);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The JSON of an output's row, on which its digest depends. */
  public static String toJson(@Nullable Object tree, Semantics semantics) {
    if (Rule.FLOATS_KEEP_THEIR_DIGITS.holdsIn(semantics)) {
      return toJson(tree);
    }
    StringWriter text = new StringWriter();
    try (JsonGenerator json = new Widening(JSON.createGenerator(text))) {
      JSON.writeValue(json, tree);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  public static @Nullable Object parse(String json, StreamReadFeature... features) {
    return parse(json, Semantics.LATEST, features);
  }

  /** Before semantics V5 a float is the one that is nearest to the number's double. */
  public static @Nullable Object parse(
      String json, Semantics semantics, StreamReadFeature... features) {
    try {
      ObjectReader reader = JSON.readerFor(Object.class);
      for (StreamReadFeature feature : features) {
        reader = reader.with(feature);
      }
      try (JsonParser parser = reader.createParser(json)) {
        return reader.readValue(
            Rule.JSON_NUMBERS_ROUND_ONCE.holdsIn(semantics) ? new RoundingOnce(parser) : parser);
      }
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("not JSON: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Like {@link #fromJson}, for JSON that is parsed already. */
  public static void fromTree(String place, Type type, @Nullable Object tree, Words out) {
    new Trees(out, false, true).write(place, type, tree);
  }

  /**
   * Encodes JSON, or throws {@link IllegalArgumentException} if it is not exactly of the type.
   * Before semantics V3 a map keeps the order of the JSON.
   */
  public static void fromJson(
      String place, Type type, String json, Semantics semantics, Words out) {
    new Trees(out, false, Rule.MAPS_ARE_SORTED.holdsIn(semantics))
        .write(place, type, parse(json, semantics));
  }

  /** Encodes JSON of an older type, in one that passed {@link Shapes#checkGrowth}. */
  public static void migrateJson(String place, Type newer, String json, Words out) {
    new Trees(out, true, true).write(place, newer, parse(json));
  }

  /** Encodes a value anew, in a type that passed {@link Shapes#checkGrowth}. */
  public static void migrate(Type older, Words in, Type newer, Words out) {
    new Trees(out, true, false).write("", newer, read(older, in));
  }

  public static @Nullable Object read(Type type, Words in) {
    return read(type, in, false);
  }

  /**
   * Like {@link #read}, but lists and maps stay encoded, and so take little memory beside the
   * words. Those must not change afterwards.
   */
  public static @Nullable Object view(Type type, Words in) {
    return read(type, in, true);
  }

  private static @Nullable Object read(Type type, Words in, boolean isView) {
    if (type instanceof Type.Text) {
      return TextCodec.INSTANCE.read(in);
    } else if (type instanceof Type.Sequence sequence) {
      return isView
          ? new EncodedList(sequence.element(), in)
          : readSequence(sequence.element(), in);
    } else if (type instanceof Type.Spelled spelled) {
      SpelledCodec codec = SpelledCodec.of(spelled);
      return codec.spell(codec.read(in));
    } else if (type instanceof Type.Mapping map) {
      return isView ? new EncodedMap(map, in) : readMap(map, in);
    } else if (type instanceof Type.Struct struct) {
      int head = in.take(struct.headWords());
      Map<String, @Nullable Object> fields = new LinkedHashMap<>();
      for (Type.Field field : struct.fields()) {
        long bits = field.get(in.array, head);
        if (!field.hasBody()) {
          fields.put(field.name(), scalar(field.type(), bits));
        } else if (bits != 0) {
          fields.put(field.name(), read(field.type(), in, isView));
        } else {
          in.take(field.nullWords());
          fields.put(field.name(), null);
        }
      }
      return fields;
    }
    return scalar(type, in.next());
  }

  private static Map<String, @Nullable Object> readMap(Type.Mapping type, Words in) {
    List<@Nullable Object> keys = readSequence(type.key(), in);
    List<@Nullable Object> values = readSequence(type.value(), in);
    Map<String, @Nullable Object> map = new LinkedHashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      map.put(String.valueOf(keys.get(i)), values.get(i));
    }
    return map;
  }

  private static List<@Nullable Object> readSequence(Type element, Words in) {
    int bits = element instanceof Primitive primitive ? primitive.bits : 1;
    int count = in.checkCount(in.next(), bits);
    int perWord = Long.SIZE / bits;
    List<@Nullable Object> items = new ArrayList<>(count);
    long word = 0;
    for (int i = 0; i < count; i++) {
      word = i % perWord == 0 ? in.next() : word >>> bits;
      if (element instanceof Primitive) {
        items.add(scalar(element, word));
      } else {
        items.add((word & 1) == 0 ? null : read(element, in));
      }
    }
    return items;
  }

  static @Nullable Object scalar(Type type, long raw) {
    if (type instanceof Type.Choice choice) {
      int code = ChoiceCodec.check(raw, choice.names().size());
      return code == 0 ? null : choice.names().get(code - 1);
    }
    Primitive primitive = type instanceof Type.Boxed boxed ? boxed.primitive() : (Primitive) type;
    long value = primitive.widen(raw);
    if (primitive == Primitive.FLOAT) {
      return Bits.toFloat(raw);
    } else if (primitive == Primitive.DOUBLE) {
      return Double.longBitsToDouble(value);
    }
    return primitive == Primitive.BOOLEAN ? Boolean.valueOf(value != 0) : Long.valueOf(value);
  }

  private void write(String place, Type type, @Nullable Object tree) {
    if (type instanceof Type.Text && tree instanceof String text) {
      TextCodec.INSTANCE.write(text, out);
    } else if (type instanceof Type.Sequence sequence && tree instanceof List<?> items) {
      writeSequence(place, sequence.element(), items);
    } else if (type instanceof Type.Struct struct && tree instanceof Map<?, ?> fields) {
      writeStruct(place, struct, fields);
    } else if (type instanceof Type.Mapping map && tree instanceof Map<?, ?> entries) {
      writeMap(place, map, entries);
    } else if (type instanceof Type.Spelled spelled && tree instanceof String text) {
      writeSpelled(place, spelled, text);
    } else if (tree == null) {
      throw mismatch(place, type, null);
    } else {
      out.add(bits(place, type, tree));
    }
  }

  private void writeMap(String place, Type.Mapping type, Map<?, ?> entries) {
    boolean whole = type.key() instanceof Type.Boxed;
    Function<String, @Nullable Object> asKey = name -> whole ? parse(name) : name;
    List<String> names =
        new ArrayList<>(entries.keySet().stream().map(String.class::cast).toList());
    int start = out.size;
    writeSequence(place, type.key(), names.stream().map(asKey).toList());
    if (sortsMaps) {
      // The first writing has checked that all are keys of the type.
      names.sort(keyOrder(type.key()));
      out.size = start;
      writeSequence(place, type.key(), names.stream().map(asKey).toList());
    }
    writeSequence(place, type.value(), names.stream().map(entries::get).toList());
  }

  static Comparator<String> keyOrder(Type key) {
    if (key instanceof Type.Choice choice) {
      return Comparator.comparingInt(choice.names()::indexOf);
    } else if (key instanceof Type.Boxed) {
      return Comparator.comparing(name -> new BigDecimal(name.strip()));
    }
    return key == Type.Spelled.INSTANT
        ? Comparator.comparing(name -> (Instant) SpelledCodec.of(Type.Spelled.INSTANT).parse(name))
        : Comparator.naturalOrder();
  }

  private void writeSpelled(String place, Type.Spelled type, String text) {
    SpelledCodec codec = SpelledCodec.of(type);
    try {
      codec.write(codec.parse(text), out);
    } catch (DateTimeException | NumberFormatException e) {
      throw mismatch(place, type, text);
    }
  }

  private void writeSequence(String place, Type element, List<?> items) {
    int bits = element instanceof Primitive primitive ? primitive.bits : 1;
    int perWord = Long.SIZE / bits;
    out.add(items.size());
    int word = 0;
    for (int i = 0; i < items.size(); i++) {
      word = i % perWord == 0 ? out.addZeros(1) : word;
      Object item = items.get(i);
      String inner = place.isEmpty() && fillMissing ? place : place + "[" + i + "]";
      if (element instanceof Primitive) {
        out.array[word] |= bits(inner, element, item) << (i % perWord * bits);
      } else if (item != null) {
        out.array[word] |= 1L << i;
        write(inner, element, item);
      }
    }
  }

  private void writeStruct(String place, Type.Struct struct, Map<?, ?> fields) {
    int head = out.addZeros(struct.headWords());
    for (Type.Field field : struct.fields()) {
      String inner = place.isEmpty() && fillMissing ? place : place + "." + field.name();
      Object value = fields.get(field.name());
      if (!fields.containsKey(field.name()) && !fillMissing) {
        throw new IllegalArgumentException(inner + " is missing");
      }
      if (field.hasBody() && value == null) {
        out.addZeros(field.nullWords());
      } else if (field.hasBody()) {
        out.array[head + field.word()] |= 1L << field.shift();
        write(inner, field.type(), value);
      } else if (fields.containsKey(field.name())) {
        field.put(out.array, head, bits(inner, field.type(), value));
      }
    }
    if (!fillMissing && fields.size() > struct.fields().size()) {
      List<Object> unknown = new ArrayList<>(fields.keySet());
      struct.fields().forEach(field -> unknown.remove(field.name()));
      throw new IllegalArgumentException(
          "%s has the unknown keys %.200s".formatted(place, toJson(unknown)));
    }
  }

  private static long bits(String place, Type type, @Nullable Object tree) {
    if (type instanceof Type.Boxed boxed) {
      return bits(place, boxed.primitive(), tree);
    } else if (type instanceof Type.Choice && tree == null) {
      return 0;
    } else if (type instanceof Type.Choice choice && choice.names().contains(tree)) {
      return choice.names().indexOf(tree) + 1L;
    } else if (type == Primitive.BOOLEAN && tree instanceof Boolean value) {
      return Bits.of(value.booleanValue());
    } else if (type == Primitive.DOUBLE && tree instanceof Number value) {
      return Bits.of(value.doubleValue());
    } else if (type == Primitive.FLOAT && tree instanceof Number value) {
      return Bits.of(value.floatValue());
    } else if ((type == Primitive.DOUBLE || type == Primitive.FLOAT)
        && tree instanceof String text
        && NOT_FINITE.contains(text)) {
      return bits(place, type, Double.valueOf(text));
    } else if (type instanceof Primitive primitive
        && primitive != Primitive.BOOLEAN
        && (tree instanceof Integer || tree instanceof Long)) {
      long value = ((Number) tree).longValue();
      if (primitive.widen(value) == value) {
        return value & (-1L >>> (Long.SIZE - primitive.bits));
      }
    }
    throw mismatch(place, type, tree);
  }

  private static IllegalArgumentException mismatch(String place, Type type, @Nullable Object tree) {
    return new IllegalArgumentException(
        "%s must be %s, not %.200s".formatted(place, inWords(type), toJson(tree)));
  }

  private static String inWords(Type type) {
    if (type instanceof Type.Boxed boxed) {
      return inWords(boxed.primitive());
    } else if (type == Primitive.BOOLEAN) {
      return "true or false";
    } else if (type == Primitive.FLOAT || type == Primitive.DOUBLE) {
      return "a number";
    } else if (type instanceof Primitive whole) {
      return "a whole number of " + whole.bits + " bits, without a point or quotes";
    } else if (type instanceof Type.Choice choice) {
      return "one of " + toJson(choice.names());
    } else if (type instanceof Type.Sequence) {
      return "an array";
    } else if (type instanceof Type.Struct struct) {
      return "an object with the keys " + struct.fields().stream().map(Type.Field::name).toList();
    } else if (type instanceof Type.Mapping) {
      return "an object";
    }
    return type instanceof Type.Spelled ? Shapes.describe(type) + " as a string" : "a string";
  }
}

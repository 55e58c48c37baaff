package takt.runtime.codec;

import com.fasterxml.jackson.core.StreamReadFeature;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Type.Primitive;

/**
 * Refuses JSON that {@link Trees#fromJson} would take for another value. That must go on taking it,
 * since earlier releases have stored such JSON.
 */
public final class ExactJson {
  private ExactJson() {}

  /** Throws {@link IllegalArgumentException}. The JSON must be of the type. */
  public static void require(String place, Type type, String json) {
    check(place, type, Trees.parse(json, StreamReadFeature.STRICT_DUPLICATE_DETECTION));
  }

  private static void check(String place, Type type, @Nullable Object tree) {
    if (type instanceof Type.Boxed boxed) {
      check(place, boxed.primitive(), tree);
    } else if (type instanceof Type.Struct struct && tree instanceof Map<?, ?> fields) {
      for (Type.Field field : struct.fields()) {
        check(place + "." + field.name(), field.type(), fields.get(field.name()));
      }
    } else if (type instanceof Type.Sequence sequence && tree instanceof List<?> items) {
      for (int i = 0; i < items.size(); i++) {
        check(place + "[" + i + "]", sequence.element(), items.get(i));
      }
    } else if (type instanceof Type.Mapping map && tree instanceof Map<?, ?> entries) {
      checkMap(place, map, entries);
    } else if (tree instanceof Number number
        && Double.isInfinite(
            type == Primitive.FLOAT ? number.floatValue() : number.doubleValue())) {
      throw new IllegalArgumentException(
          place + " is too large for a " + (type == Primitive.FLOAT ? "float" : "double"));
    }
  }

  private static void checkMap(String place, Type.Mapping type, Map<?, ?> entries) {
    Set<String> keys = new TreeSet<>(Trees.keyOrder(type.key()));
    entries.forEach(
        (key, value) -> {
          String name = (String) key;
          if (type.key() instanceof Type.Boxed && Trees.parse(name) == null) {
            throw new IllegalArgumentException(place + " has a key that is null");
          } else if (!keys.add(name)) {
            throw new IllegalArgumentException(
                "%s has the key '%.200s' twice".formatted(place, name));
          }
          check(place + "." + name, type.value(), value);
        });
  }
}

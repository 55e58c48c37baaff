package takt.runtime.codec;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import takt.runtime.DamagedDataException;
import takt.runtime.Drops;

/** Writes a type as JSON, reads it back, and tells whether one type may replace another. */
public final class Shapes {
  private Shapes() {}

  public static String describe(Type type) {
    return Trees.toJson(toTree(type));
  }

  public static Type parse(String shape) {
    try {
      return fromTree(Objects.requireNonNull(Trees.parse(shape)));
    } catch (IllegalArgumentException
        | ClassCastException
        | NullPointerException
        | IndexOutOfBoundsException e) {
      throw new DamagedDataException("Damaged description of a type: " + shape);
    }
  }

  private static Object toTree(Type type) {
    if (type instanceof Type.Primitive primitive) {
      return primitive.name().toLowerCase(Locale.ROOT);
    } else if (type instanceof Type.Boxed boxed) {
      return toTree(boxed.primitive()) + "?";
    } else if (type instanceof Type.Choice choice) {
      return choice.hasOutgrownItsBits()
          ? new TreeMap<>(Map.of("enum", choice.names(), "head_bits", choice.headBits()))
          : Map.of("enum", choice.names());
    } else if (type instanceof Type.Sequence sequence) {
      return List.of(toTree(sequence.element()));
    } else if (type instanceof Type.Spelled spelled) {
      return spelled.name().toLowerCase(Locale.ROOT);
    } else if (type instanceof Type.Mapping map) {
      return Map.of("map", List.of(toTree(map.key()), toTree(map.value())));
    } else if (type instanceof Type.Struct struct) {
      Map<String, Object> fields = new LinkedHashMap<>();
      struct.fields().forEach(field -> fields.put(field.name(), toTree(field.type())));
      return Map.of("record", fields);
    }
    return "text";
  }

  private static Type fromTree(Object tree) {
    if (tree instanceof String name) {
      if (name.equals("text")) {
        return new Type.Text();
      } else if (List.of("instant", "decimal", "message_key", "headers").contains(name)) {
        return Type.Spelled.valueOf(name.toUpperCase(Locale.ROOT));
      }
      var primitive = Type.Primitive.valueOf(name.replace("?", "").toUpperCase(Locale.ROOT));
      return name.endsWith("?") ? new Type.Boxed(primitive) : primitive;
    } else if (tree instanceof List<?> list) {
      return new Type.Sequence(fromTree(list.get(0)));
    }
    Map<?, ?> map = (Map<?, ?>) tree;
    if (map.get("enum") instanceof List<?> names) {
      List<String> constants = names.stream().map(String.class::cast).toList();
      return map.get("head_bits") instanceof Integer bits && bits > 0 && bits < Integer.SIZE
          ? new Type.Choice(constants, bits)
          : new Type.Choice(constants);
    }
    if (map.get("map") instanceof List<?> both) {
      return new Type.Mapping(fromTree(both.get(0)), fromTree(both.get(1)));
    }
    List<String> names = new ArrayList<>();
    List<Type> types = new ArrayList<>();
    for (var field : ((Map<?, ?>) Objects.requireNonNull(map.get("record"))).entrySet()) {
      names.add((String) field.getKey());
      types.add(fromTree(field.getValue()));
    }
    return Type.Struct.of(names, types);
  }

  /**
   * Throws {@link IllegalArgumentException} unless every value of the older type is one of the
   * newer, once new fields are zero or null. Fields and enum constants match by name.
   *
   * @param state names the value in the message
   * @param drops the fields that may go, by their own names at any depth
   */
  public static void checkGrowth(String state, Type older, Type newer, Drops drops) {
    checkGrowth("State " + state, older, newer, state, drops);
  }

  /** The same for a parameter's types, as {@link #describe} gives them. */
  public static void checkParameterGrowth(String name, String older, String newer, Drops drops) {
    checkGrowth("Parameter " + name, parse(older), parse(newer), name, drops);
  }

  private static void checkGrowth(String place, Type older, Type newer, String state, Drops drops) {
    if (older instanceof Type.Struct from && newer instanceof Type.Struct to) {
      for (Type.Field field : from.fields()) {
        String inner = place + "." + field.name();
        Optional<Type.Field> same =
            to.fields().stream().filter(other -> other.name().equals(field.name())).findAny();
        if (same.isPresent()) {
          checkGrowth(inner, field.type(), same.get().type(), state, drops);
        } else if (!drops.has(state + "." + field.name())) {
          throw new IllegalArgumentException(
              "%s was removed; keep it, or lose its values with --drop %s.%s"
                  .formatted(inner, state, field.name()));
        }
      }
    } else if (older instanceof Type.Sequence from && newer instanceof Type.Sequence to) {
      checkGrowth(place + "[]", from.element(), to.element(), state, drops);
    } else if (older instanceof Type.Mapping from && newer instanceof Type.Mapping to) {
      checkGrowth(place + "'s key", from.key(), to.key(), state, drops);
      checkGrowth(place + "[]", from.value(), to.value(), state, drops);
    } else if (older instanceof Type.Choice from && newer instanceof Type.Choice to) {
      for (String name : from.names()) {
        if (!to.names().contains(name)) {
          throw new IllegalArgumentException(place + " lost the constant " + name + "; keep it");
        }
      }
    } else if (!older.equals(newer)) {
      throw new IllegalArgumentException(
          "%s changed from %s to %s; add a new field instead"
              .formatted(place, describe(older), describe(newer)));
    }
  }
}

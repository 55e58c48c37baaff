package takt.connectors.format;

import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;

/** The Java types that input can be decoded to. */
sealed interface ValueType permits Scalar, RecordShape, ValueType.Sequence, ValueType.Mapping {
  Class<?> javaClass();

  /**
   * Describes a component's type.
   *
   * @param exact whether its numbers, at any depth, refuse {@link Rounding}
   * @param enclosing the records being described, outermost first
   * @param nullable the parts of the type that may be null; see {@link NullableMarks#partsOf}
   */
  static ValueType of(
      Type type,
      String place,
      Semantics semantics,
      boolean exact,
      List<Class<?>> enclosing,
      Predicate<String> nullable) {
    BiFunction<Type, String, ValueType> part =
        (inner, step) ->
            of(inner, place, semantics, exact, enclosing, path -> nullable.test(step + path));
    if (type instanceof ParameterizedType generic && generic.getRawType().equals(List.class)) {
      return new Sequence(
          List.class, part.apply(generic.getActualTypeArguments()[0], "0;"), nullable.test("0;"));
    }
    if (type instanceof ParameterizedType generic
        && generic.getRawType().equals(Map.class)
        && part.apply(generic.getActualTypeArguments()[0], "0;") instanceof Scalar key) {
      return new Mapping(
          key, part.apply(generic.getActualTypeArguments()[1], "1;"), nullable.test("1;"));
    }
    if (type instanceof Class<?> plain) {
      if (plain.isArray()) {
        Class<?> element = plain.getComponentType();
        return new Sequence(
            plain, part.apply(element, "["), nullable.test("[") && !element.isPrimitive());
      }
      if (plain.isRecord()) {
        return new RecordShape(plain, Set.of(), semantics, exact, enclosing);
      }
      Scalar scalar = Scalar.of(plain, exact, Rule.OUTPUT_VALUES_ARE_READ.holdsIn(semantics));
      if (scalar != null) {
        return scalar;
      }
    }
    throw new IllegalArgumentException(
        place
            + " has the type "
            + type.getTypeName()
            + ", which input cannot be decoded to: use numbers, booleans, strings, enums, Instant, BigDecimal, arrays,"
            + " lists, maps and records");
  }

  /** A map, in the order of its keys. */
  record Mapping(Scalar key, ValueType value, boolean takesNulls) implements ValueType {
    @Override
    public Class<?> javaClass() {
      return Map.class;
    }

    static void put(TreeMap<Object, @Nullable Object> map, Object key, @Nullable Object value)
        throws DecodeException {
      int size = map.size();
      map.put(key, value);
      if (map.size() == size) {
        throw givenTwice(key);
      }
    }

    static DecodeException givenTwice(Object key) {
      return new DecodeException(
          "the key " + DecodeException.quoted(key.toString()) + " is given twice");
    }
  }

  /** An array or a list. */
  record Sequence(Class<?> javaClass, ValueType element, boolean takesNulls) implements ValueType {
    Object make(List<? extends @Nullable Object> elements) {
      if (!javaClass.isArray()) {
        return takesNulls
            ? Collections.unmodifiableList(new ArrayList<>(elements))
            : List.copyOf(elements);
      }
      Object array = Array.newInstance(javaClass.getComponentType(), elements.size());
      for (int i = 0; i < elements.size(); i++) {
        Array.set(array, i, elements.get(i));
      }
      return array;
    }
  }
}

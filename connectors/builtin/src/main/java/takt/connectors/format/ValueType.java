package takt.connectors.format;

import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import takt.api.connector.Semantics;

/** The Java types that input can be decoded to. */
sealed interface ValueType permits Scalar, RecordShape, ValueType.Sequence, ValueType.Mapping {
  Class<?> javaClass();

  /**
   * Describes a component's type.
   *
   * @param exact whether its numbers, at any depth, refuse {@link Rounding}
   * @param enclosing the records being described, outermost first
   */
  static ValueType of(
      Type type, String place, Semantics semantics, boolean exact, List<Class<?>> enclosing) {
    if (type instanceof ParameterizedType generic && generic.getRawType().equals(List.class)) {
      return new Sequence(
          List.class, of(generic.getActualTypeArguments()[0], place, semantics, exact, enclosing));
    }
    if (type instanceof ParameterizedType generic
        && generic.getRawType().equals(Map.class)
        && of(generic.getActualTypeArguments()[0], place, semantics, exact, enclosing)
            instanceof Scalar key) {
      return new Mapping(
          key, of(generic.getActualTypeArguments()[1], place, semantics, exact, enclosing));
    }
    if (type instanceof Class<?> plain) {
      if (plain.isArray()) {
        return new Sequence(
            plain, of(plain.getComponentType(), place, semantics, exact, enclosing));
      }
      if (plain.isRecord()) {
        return new RecordShape(plain, Set.of(), semantics, exact, enclosing);
      }
      Scalar scalar = Scalar.of(plain, exact);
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
  record Mapping(Scalar key, ValueType value) implements ValueType {
    @Override
    public Class<?> javaClass() {
      return Map.class;
    }

    static void put(TreeMap<Object, Object> map, Object key, Object value) throws DecodeException {
      if (map.put(key, value) != null) {
        throw givenTwice(key);
      }
    }

    static DecodeException givenTwice(Object key) {
      return new DecodeException(
          "the key " + DecodeException.quoted(key.toString()) + " is given twice");
    }
  }

  /** An array or a list. */
  record Sequence(Class<?> javaClass, ValueType element) implements ValueType {
    Object make(List<Object> elements) {
      if (!javaClass.isArray()) {
        return List.copyOf(elements);
      }
      Object array = Array.newInstance(javaClass.getComponentType(), elements.size());
      for (int i = 0; i < elements.size(); i++) {
        Array.set(array, i, elements.get(i));
      }
      return array;
    }
  }
}

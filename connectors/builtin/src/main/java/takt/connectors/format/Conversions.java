package takt.connectors.format;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import takt.connectors.format.Scalar.Kind;

/**
 * Turns the values of a format that has types into a component's. A conversion is chosen once for a
 * schema, and that throws if the types do not go together. For a value that does not fit, it
 * returns a {@link DecodeException}, so that the record's other fields can still be read.
 */
final class Conversions {
  private Conversions() {}

  /** From an {@code Integer} or a {@code Long}. */
  static UnaryOperator<Object> ofWhole(ValueType target) throws DecodeException {
    if (target instanceof Scalar scalar && scalar.isWhole()) {
      return value -> {
        Object fitted = scalar.whole(((Number) value).longValue());
        return fitted != null ? fitted : parsed(scalar, value.toString());
      };
    }
    Scalar scalar = expect(target, "a whole number", Kind.DECIMAL, Kind.DOUBLE, Kind.FLOAT);
    return scalar.kind() == Kind.DECIMAL
        ? value -> BigDecimal.valueOf(((Number) value).longValue())
        : ofFloating(scalar);
  }

  static UnaryOperator<Object> ofFloating(ValueType target) throws DecodeException {
    UnaryOperator<Object> nearest = toNearest(target);
    return ((Scalar) target).isStrict()
        ? value -> unlessRounded((Number) value, nearest.apply(value))
        : nearest;
  }

  private static Object unlessRounded(Number given, Object read) {
    return (read instanceof Float || read instanceof Double)
            && Rounding.changes(given, (Number) read)
        ? Rounding.complaint(given, (Number) read)
        : read;
  }

  private static UnaryOperator<Object> toNearest(ValueType target) throws DecodeException {
    if (expect(target, "a floating-point number", Kind.DOUBLE, Kind.FLOAT).kind() == Kind.DOUBLE) {
      return value -> ((Number) value).doubleValue();
    }
    return value -> {
      float narrow = ((Number) value).floatValue();
      return Float.isInfinite(narrow) && Double.isFinite(((Number) value).doubleValue())
          ? new DecodeException("the number is too large for a float")
          : (Object) narrow;
    };
  }

  /** From a {@code String}, which may be an enum's name. */
  static UnaryOperator<Object> ofText(ValueType target) throws DecodeException {
    Scalar scalar = expect(target, "a string", Kind.STRING, Kind.ENUM, Kind.INSTANT, Kind.DECIMAL);
    return scalar.kind() == Kind.STRING ? value -> value : value -> parsed(scalar, (String) value);
  }

  static Object parsed(Scalar type, String text) {
    try {
      return type.parse(text);
    } catch (DecodeException e) {
      return e;
    }
  }

  static boolean is(ValueType target, Kind kind) {
    return target instanceof Scalar scalar && scalar.kind() == kind;
  }

  static Scalar expect(ValueType target, String found, Kind... kinds) throws DecodeException {
    for (Kind kind : kinds) {
      if (is(target, kind)) {
        return (Scalar) target;
      }
    }
    throw mismatch(target, found);
  }

  static DecodeException mismatch(ValueType target, String found) {
    return new DecodeException(
        "the schema has " + found + ", and the job reads " + target.javaClass().getSimpleName());
  }

  /** The value, unless it stands for a complaint or is null, which no list or map may hold. */
  private static Object element(@Nullable Object value) throws DecodeException {
    if (value instanceof DecodeException bad) {
      throw bad;
    }
    if (value == null) {
      throw new DecodeException("an element is null");
    }
    return value;
  }

  static Object sequence(ValueType.Sequence type, List<@Nullable Object> read) {
    List<@Nullable Object> elements = new ArrayList<>(read.size());
    try {
      for (Object each : read) {
        elements.add(each == null && type.takesNulls() ? null : element(each));
      }
    } catch (DecodeException e) {
      return e;
    }
    return type.make(elements);
  }

  /** One of a map, with its key as it was written and as the job reads it. */
  record Entry(@Nullable Object written, @Nullable Object key, @Nullable Object value) {}

  /**
   * The last value of a key counts, as both formats have it.
   *
   * @param strict whether keys that were written differently must stay apart
   */
  static Object map(List<Entry> read, boolean strict) {
    return map(read, strict, false);
  }

  static Object map(List<Entry> read, boolean strict, boolean takesNulls) {
    Map<Object, @Nullable Object> map = new TreeMap<>();
    Map<Object, Object> written = new TreeMap<>();
    try {
      for (Entry entry : read) {
        Object key = element(entry.key);
        map.put(key, entry.value == null && takesNulls ? null : element(entry.value));
        Object before = written.put(key, element(entry.written));
        if (strict && before != null && !before.equals(entry.written)) {
          return ValueType.Mapping.givenTwice(key);
        }
      }
    } catch (DecodeException e) {
      return e;
    }
    return map;
  }

  /** Makes a record of values and complaints, or returns the first complaint that counts. */
  static Object record(RecordShape shape, @Nullable Object[] values) {
    for (int i = 0; i < values.length; i++) {
      if (values[i] instanceof DecodeException bad) {
        if (!shape.field(i).lenient()) {
          return bad.in(shape.field(i).name());
        }
        values[i] = null;
      }
    }
    try {
      return shape.make(values);
    } catch (DecodeException e) {
      return e;
    }
  }
}

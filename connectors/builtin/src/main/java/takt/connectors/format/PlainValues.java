package takt.connectors.format;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Readers of sound JSON values of any type, straight from their bytes. Each is for one thread. */
final class PlainValues {
  interface Reader {
    /** Reads the value at the cursor. Null if the record must go to the parser. */
    @Nullable Object read(PlainJson in);
  }

  private static final class Constant extends Spellings.Spelling {
    final Object value;

    Constant(PlainJson in, int start, Object value) {
      super(in, start);
      this.value = value;
    }
  }

  private PlainValues() {}

  static Reader of(ValueType type) {
    if (type instanceof Scalar scalar) {
      return switch (scalar.kind()) {
        case STRING -> PlainJson::string;
        case ENUM -> constants(scalar);
        case INSTANT -> in -> time(scalar, in);
        default -> in -> in.value(scalar);
      };
    }
    if (type instanceof RecordShape shape) {
      return nested(new PlainObject(shape));
    }
    if (type instanceof ValueType.Mapping mapping) {
      Reader value = of(mapping.value());
      return in -> map(mapping.key(), value, in);
    }
    ValueType.Sequence sequence = (ValueType.Sequence) type;
    Reader element = of(sequence.element());
    return in -> sequence(sequence, element, in);
  }

  private static Reader constants(Scalar type) {
    Spellings<Constant> known = new Spellings<>();
    return in -> {
      int start = in.at;
      Constant constant = in.skipQuoted() ? known.since(in, start) : null;
      if (constant != null) {
        return constant.value;
      }
      in.at = start;
      Object value = in.value(type);
      if (value != null) {
        known.add(new Constant(in, start, value));
      }
      return value;
    };
  }

  private static @Nullable Object time(Scalar type, PlainJson in) {
    int start = in.at;
    Object time = in.utcTime();
    if (time != null) {
      return time;
    }
    in.at = start;
    return in.value(type);
  }

  /** If its constructor throws, only the parser knows whether another fault comes first. */
  private static Reader nested(PlainObject object) {
    return in -> {
      if (!object.read(in)) {
        return null;
      }
      try {
        return object.make();
      } catch (Throwable forTheParserToReport) {
        return null;
      }
    };
  }

  private static @Nullable Object sequence(ValueType.Sequence type, Reader reader, PlainJson in) {
    if (!in.skip('[')) {
      return null;
    }
    List<Object> elements = new ArrayList<>();
    while (!in.skipMark(']')) {
      Object element = elements.isEmpty() || in.skip(',') ? afterSpaces(reader, in) : null;
      if (element == null) {
        return null;
      }
      elements.add(element);
    }
    return type.make(elements);
  }

  private static @Nullable Object map(Scalar keyType, Reader reader, PlainJson in) {
    if (!in.skip('{')) {
      return null;
    }
    TreeMap<Object, Object> map = new TreeMap<>();
    while (!in.skipMark('}')) {
      String key = map.isEmpty() || in.skip(',') ? in.key() : null;
      Object value = key == null ? null : afterSpaces(reader, in);
      if (key == null || value == null) {
        return null;
      }
      try {
        ValueType.Mapping.put(map, keyType.parse(key), value);
      } catch (DecodeException forTheParserToReport) {
        return null;
      }
    }
    return map;
  }

  private static @Nullable Object afterSpaces(Reader reader, PlainJson in) {
    in.skipSpaces();
    return reader.read(in);
  }
}

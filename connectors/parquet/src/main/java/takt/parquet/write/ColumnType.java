package takt.parquet.write;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import takt.runtime.codec.Type;
import takt.runtime.rows.Output;

/**
 * A column's type, as the sink stores it. All of an output's files have the same, so that they read
 * as one table.
 *
 * @param parts a list's element, a map's key and value, or a record's fields
 */
record ColumnType(String name, Kind kind, List<ColumnType> parts) {
  enum Kind {
    BOOLEAN,
    BYTE,
    SHORT,
    INT,
    LONG,
    FLOAT,
    DOUBLE,
    TEXT,
    BYTES,
    INSTANT,
    DECIMAL,
    LIST,
    MAP,
    RECORD
  }

  /** An output as a record of the columns that a sink sees. */
  static ColumnType of(Output output) {
    List<ColumnType> columns = new ArrayList<>();
    if (output.withOrigin()) {
      List.of("batch", "partition", "offset").forEach(name -> columns.add(plain(name, Kind.LONG)));
    }
    if (output.codec().type instanceof Type.Struct struct) {
      struct.fields().stream()
          .filter(field -> Output.columnOf(field).equals(field.name()))
          .forEach(field -> columns.add(of(field.name(), field.type())));
    } else {
      columns.add(of("value", output.codec().type));
    }
    return record(output.name(), columns);
  }

  private static ColumnType of(String name, Type type) {
    if (type instanceof Type.Boxed boxed) {
      return of(name, boxed.primitive());
    } else if (type instanceof Type.Primitive primitive) {
      return plain(
          name, primitive == Type.Primitive.CHAR ? Kind.INT : Kind.valueOf(primitive.name()));
    } else if (type instanceof Type.Sequence list) {
      return list.element() == Type.Primitive.BYTE
          ? plain(name, Kind.BYTES)
          : new ColumnType(name, Kind.LIST, List.of(of("element", list.element())));
    } else if (type instanceof Type.Mapping map) {
      return new ColumnType(
          name, Kind.MAP, List.of(of("key", map.key()), of("value", map.value())));
    } else if (type instanceof Type.Struct struct) {
      return record(
          name, struct.fields().stream().map(field -> of(field.name(), field.type())).toList());
    }
    Map<Type, Kind> spelled =
        Map.of(Type.Spelled.INSTANT, Kind.INSTANT, Type.Spelled.DECIMAL, Kind.DECIMAL);
    return plain(name, spelled.getOrDefault(type, Kind.TEXT));
  }

  static ColumnType plain(String name, Kind kind) {
    return new ColumnType(name, kind, List.of());
  }

  private static ColumnType record(String name, List<ColumnType> fields) {
    if (fields.isEmpty()) {
      throw new IllegalArgumentException(
          "'%s' is a record without a component, which Parquet cannot hold".formatted(name));
    }
    return new ColumnType(name, Kind.RECORD, fields);
  }

  /** Whether this record has all the other's fields, and then perhaps more. */
  boolean extendsRecord(ColumnType other) {
    return parts.size() >= other.parts.size()
        && parts.subList(0, other.parts.size()).equals(other.parts);
  }

  @Override
  public String toString() {
    return name + " " + kind + (parts.isEmpty() ? "" : parts);
  }
}

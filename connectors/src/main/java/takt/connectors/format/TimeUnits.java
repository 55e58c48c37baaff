package takt.connectors.format;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The units of an Avro schema's times and dates. Avro counts a change of unit as compatible, so a
 * job that reads such a field as a plain number must be held to one.
 */
final class TimeUnits {
  /** Bounds the walk, since named types that use each other can have very many paths. */
  private static final int MAX_FIELDS = 10_000;

  private final Map<String, String> byPath = new TreeMap<>();
  private final Set<String> enclosing = new HashSet<>();
  private int fieldsLeft = MAX_FIELDS;

  /** The paths of the records that the job reads. Only there is a record followed into itself. */
  private final Set<String> read = new HashSet<>();

  private TimeUnits() {}

  /** Each logical type of a whole number, by the {@link #path} of its field. */
  static Map<String, String> of(Schema schema, RecordShape job) {
    TimeUnits units = new TimeUnits();
    units.noteRecords(job, "");
    units.add(schema, "");
    return units.byPath;
  }

  /** The same for every spelling of the fields' names. The whole record's path is empty. */
  static String path(String outer, Schema.Field field) {
    return path(outer, field.name());
  }

  private static String path(String outer, String name) {
    return (outer.isEmpty() ? "" : outer + ".") + FieldNames.fold(name);
  }

  static @Nullable String unitOf(Schema number) {
    return number.getLogicalType() == null
        ? null
        : number.getLogicalType().getName().replaceFirst("^local-", "");
  }

  /** The unit of the same kind that counts in milliseconds, if there is one. */
  static String usual(String unit) {
    return unit.replaceFirst("-(micros|nanos)$", "-millis");
  }

  private void noteRecords(ValueType type, String path) {
    if (type instanceof ValueType.Sequence sequence) {
      noteRecords(sequence.element(), path);
    } else if (type instanceof ValueType.Mapping mapping) {
      noteRecords(mapping.value(), path);
    } else if (type instanceof RecordShape shape) {
      read.add(path);
      for (int i = 0; i < shape.size(); i++) {
        noteRecords(shape.field(i).type(), path(path, shape.field(i).name()));
      }
    }
  }

  private void add(Schema schema, String path) {
    switch (schema.getType()) {
      case INT, LONG -> byPath.computeIfAbsent(path, unused -> unitOf(schema));
      case UNION -> schema.getTypes().forEach(branch -> add(branch, path));
      case ARRAY -> add(schema.getElementType(), path);
      case MAP -> add(schema.getValueType(), path);
      case RECORD -> addFields(schema, path);
      default -> {}
    }
  }

  private void addFields(Schema record, String path) {
    boolean isOutermost = enclosing.add(record.getFullName());
    if (isOutermost || read.contains(path)) {
      for (Schema.Field field : record.getFields()) {
        if (fieldsLeft > 0) {
          fieldsLeft--;
          add(field.schema(), path(path, field));
        }
      }
    }
    if (isOutermost) {
      enclosing.remove(record.getFullName());
    }
  }
}

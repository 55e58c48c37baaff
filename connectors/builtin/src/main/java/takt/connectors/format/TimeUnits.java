package takt.connectors.format;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;

/**
 * The units of an Avro schema's times and dates. Avro counts a change of unit as compatible, so a
 * job that reads such a field as a plain number must be held to one.
 */
final class TimeUnits {
  /** Bounds the walk, since named types that use each other can have very many paths. */
  private static final int MAX_FIELDS = 10_000;

  /** Debezium and Kafka Connect state a unit by these names, and often by no logical type. */
  private static final Map<String, String> OF_CONNECT =
      Map.ofEntries(
          Map.entry("io.debezium.time.Date", "date"),
          Map.entry("io.debezium.time.Time", "time-millis"),
          Map.entry("io.debezium.time.MicroTime", "time-micros"),
          Map.entry("io.debezium.time.NanoTime", "time-nanos"),
          Map.entry("io.debezium.time.Timestamp", "timestamp-millis"),
          Map.entry("io.debezium.time.MicroTimestamp", "timestamp-micros"),
          Map.entry("io.debezium.time.NanoTimestamp", "timestamp-nanos"),
          Map.entry("io.debezium.time.MicroDuration", "duration-micros"),
          Map.entry("io.debezium.time.NanoDuration", "duration-nanos"),
          Map.entry("org.apache.kafka.connect.data.Date", "date"),
          Map.entry("org.apache.kafka.connect.data.Time", "time-millis"),
          Map.entry("org.apache.kafka.connect.data.Timestamp", "timestamp-millis"));

  private final Map<String, String> byPath = new TreeMap<>();
  private final Set<String> enclosing = new HashSet<>();
  private int fieldsLeft = MAX_FIELDS;

  /** The paths of the records that the job reads. Only there is a record followed into itself. */
  private final Set<String> read = new HashSet<>();

  private final Set<String> numbers = new HashSet<>();

  private final Semantics semantics;

  private TimeUnits(Semantics semantics) {
    this.semantics = semantics;
  }

  /** Each logical type of a whole number, by the {@link #path} of its field. */
  static Map<String, String> of(Schema schema, RecordShape job) {
    TimeUnits units = new TimeUnits(job.semantics());
    units.noteRecords(job, "");
    units.add(schema, "");
    return units.byPath;
  }

  /** The paths at which a job takes an Avro whole number as it is. */
  static Set<String> numbersOf(RecordShape job) {
    TimeUnits units = new TimeUnits(job.semantics());
    units.noteRecords(job, "");
    return units.numbers;
  }

  /** The same for every spelling of the fields' names. The whole record's path is empty. */
  static String path(String outer, Schema.Field field) {
    return path(outer, field.name());
  }

  private static String path(String outer, String name) {
    return (outer.isEmpty() ? "" : outer + ".") + FieldNames.fold(name);
  }

  static @Nullable String unitOf(Schema number, Semantics semantics) {
    String type = logicalType(number, semantics);
    return type == null || (number.getLogicalType() == null && !semantics.isStrict())
        ? null
        : type.replaceFirst("^local-", "");
  }

  static @Nullable String logicalType(Schema number, Semantics semantics) {
    if (number.getLogicalType() != null) {
      return number.getLogicalType().getName();
    }
    String name = number.getProp("connect.name");
    return name != null && Rule.DEBEZIUM_TIMES_HAVE_UNITS.holdsIn(semantics)
        ? OF_CONNECT.get(name)
        : null;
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
    } else if (type instanceof Scalar scalar && scalar.isNumber()) {
      numbers.add(path);
    } else if (type instanceof RecordShape shape) {
      read.add(path);
      for (int i = 0; i < shape.size(); i++) {
        noteRecords(shape.field(i).type(), path(path, shape.field(i).name()));
      }
    }
  }

  private void add(Schema schema, String path) {
    switch (schema.getType()) {
      case INT, LONG -> byPath.computeIfAbsent(path, unused -> unitOf(schema, semantics));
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

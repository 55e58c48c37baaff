package takt.connectors.format;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.connectors.format.Scalar.Kind;

/**
 * Reads what a writer's Avro schema describes straight into a job's record. Fields match by name.
 */
final class AvroReaders {
  private static final Map<String, ChronoUnit> TIMESTAMPS =
      Map.of(
          "timestamp-millis",
          ChronoUnit.MILLIS,
          "timestamp-micros",
          ChronoUnit.MICROS,
          "timestamp-nanos",
          ChronoUnit.NANOS);

  /**
   * Moves past one value, and returns it or, as {@link Conversions} do, a complaint. Thread-safe.
   */
  interface Reader {
    @Nullable Object read(AvroInput in) throws IOException;
  }

  private final Semantics semantics;
  private final boolean strict;
  private final Function<String, @Nullable String> unitAt;
  private final String path;

  /**
   * @param unitAt the unit in which the job takes a number, by its {@link TimeUnits#path}
   */
  AvroReaders(Semantics semantics, Function<String, @Nullable String> unitAt) {
    this(semantics, unitAt, "");
  }

  private AvroReaders(Semantics semantics, Function<String, @Nullable String> unitAt, String path) {
    this.semantics = semantics;
    strict = Rule.AVRO_VALUES_ARE_CHECKED.holdsIn(semantics);
    this.unitAt = unitAt;
    this.path = path;
  }

  /**
   * @throws DecodeException if no value of the schema is one of the target
   */
  Reader of(Schema schema, ValueType target) throws DecodeException {
    return switch (schema.getType()) {
      case NULL -> in -> null;
      case BOOLEAN -> {
        Conversions.expect(target, "a boolean", Kind.BOOLEAN);
        yield strict ? AvroInput::truth : in -> in.decoder().readBoolean();
      }
      case INT ->
          then(strict ? AvroInput::int32 : in -> in.decoder().readInt(), ofWhole(schema, target));
      case LONG -> then(in -> in.decoder().readLong(), ofLong(schema, target));
      case FLOAT -> then(in -> in.decoder().readFloat(), Conversions.ofFloating(target));
      case DOUBLE -> then(in -> in.decoder().readDouble(), Conversions.ofFloating(target));
      case STRING -> then(AvroInput::text, Conversions.ofText(target));
      case ENUM -> {
        Object[] values =
            schema.getEnumSymbols().stream().map(Conversions.ofText(target)).toArray();
        yield in -> values[in.choice(values.length)];
      }
      case BYTES -> then(in -> in.bytes(in.decoder().readLong()), ofBytes(schema, target));
      case FIXED -> then(in -> in.bytes(schema.getFixedSize()), ofBytes(schema, target));
      case UNION -> union(schema.getTypes(), target);
      case ARRAY -> array(schema.getElementType(), target);
      case MAP -> map(schema.getValueType(), target);
      case RECORD -> record(schema.getFields(), target);
    };
  }

  private static Reader then(Reader reader, UnaryOperator<Object> conversion) {
    return in -> {
      Object value = reader.read(in);
      return value == null || value instanceof DecodeException ? value : conversion.apply(value);
    };
  }

  private UnaryOperator<Object> ofLong(Schema schema, ValueType target) throws DecodeException {
    String type = TimeUnits.logicalType(schema, semantics);
    ChronoUnit unit = type == null ? null : TIMESTAMPS.get(type);
    return unit != null && Conversions.is(target, Kind.INSTANT)
        ? value -> Instant.EPOCH.plus((Long) value, unit)
        : ofWhole(schema, target);
  }

  private UnaryOperator<Object> ofWhole(Schema schema, ValueType target) throws DecodeException {
    UnaryOperator<Object> whole = Conversions.ofWhole(target);
    String unit = strict ? TimeUnits.unitOf(schema, semantics) : null;
    if (unit == null) {
      return whole;
    }
    // Where no schema decides, every worker must still take the same unit.
    String wanted = requireNonNullElse(unitAt.apply(path), TimeUnits.usual(unit));
    if (!wanted.equals(unit)) {
      throw new DecodeException(
          "the schema has %s, and the job reads that number as %s; read a timestamp as an Instant"
              .formatted(unit, wanted));
    }
    return whole;
  }

  private UnaryOperator<Object> ofBytes(Schema schema, ValueType target) throws DecodeException {
    if (target.javaClass() == byte[].class) {
      return value -> value;
    }
    if (!(schema.getLogicalType() instanceof LogicalTypes.Decimal decimal)) {
      throw Conversions.mismatch(target, "bytes");
    }
    Conversions.expect(target, "a decimal", Kind.DECIMAL);
    return value -> decimal((byte[]) value, decimal);
  }

  private Object decimal(byte[] bytes, LogicalTypes.Decimal type) {
    if (bytes.length == 0) {
      return new DecodeException("a decimal without digits");
    }
    BigInteger unscaled = new BigInteger(bytes);
    BigDecimal value = new BigDecimal(unscaled, type.getScale());
    int maxDigits = Math.min(type.getPrecision(), Scalar.MAX_DECIMAL_DIGITS);
    // Counting the digits of a huge number takes seconds, and a digit has fewer than 4 bits.
    boolean tooLong =
        strict
            && (unscaled.bitLength() > 4 * maxDigits
                || Math.max(value.precision(), value.scale()) > maxDigits);
    return tooLong ? new DecodeException("a decimal of more than " + maxDigits + " digits") : value;
  }

  /** A branch that does not fit the target is a complaint only about the records that take it. */
  private Reader union(List<Schema> branches, ValueType target) throws DecodeException {
    Reader[] readers = new Reader[branches.size()];
    DecodeException mismatch = null;
    boolean anyFits = false;
    for (int i = 0; i < readers.length; i++) {
      try {
        readers[i] = of(branches.get(i), target);
        anyFits |= branches.get(i).getType() != Schema.Type.NULL;
      } catch (DecodeException e) {
        readers[i] = skipping(branches.get(i), e);
        mismatch = e;
      }
    }
    if (mismatch != null && !anyFits) {
      throw mismatch;
    }
    return in -> readers[in.choice(readers.length)].read(in);
  }

  private Reader array(Schema items, ValueType target) throws DecodeException {
    if (!(target instanceof ValueType.Sequence sequence)) {
      throw Conversions.mismatch(target, "an array");
    }
    Reader element = of(items, sequence.element());
    return in -> {
      List<@Nullable Object> read = new ArrayList<>();
      for (long left = in.nextBlock(); left > 0; left = left == 1 ? in.nextBlock() : left - 1) {
        read.add(element.read(in));
      }
      return Conversions.sequence(sequence, read);
    };
  }

  private Reader map(Schema values, ValueType target) throws DecodeException {
    if (!(target instanceof ValueType.Mapping mapping)) {
      throw Conversions.mismatch(target, "a map");
    }
    Reader value = of(values, mapping.value());
    return in -> {
      List<Conversions.Entry> read = new ArrayList<>();
      for (long left = in.nextBlock(); left > 0; left = left == 1 ? in.nextBlock() : left - 1) {
        Object written = in.text();
        Object key =
            written instanceof String text ? Conversions.parsed(mapping.key(), text) : written;
        read.add(new Conversions.Entry(written, key, value.read(in)));
      }
      return Conversions.map(read, strict, mapping.takesNulls());
    };
  }

  private Reader record(List<Schema.Field> fields, ValueType target) throws DecodeException {
    if (!(target instanceof RecordShape shape)) {
      throw Conversions.mismatch(target, "a record");
    }
    int[] sourceOf = shape.names().columns(fields.stream().map(Schema.Field::name).toList());
    int[] targetOf = new int[fields.size()];
    Arrays.fill(targetOf, FieldNames.NONE);
    Reader[] readers =
        fields.stream().map(field -> skipping(field.schema(), null)).toArray(Reader[]::new);
    for (int i = 0; i < sourceOf.length; i++) {
      try {
        if (sourceOf[i] != FieldNames.NONE) {
          Schema.Field field = fields.get(sourceOf[i]);
          readers[sourceOf[i]] =
              new AvroReaders(semantics, unitAt, TimeUnits.path(path, field))
                  .of(field.schema(), shape.field(i).type());
          targetOf[sourceOf[i]] = i;
        }
      } catch (DecodeException e) {
        if (!shape.field(i).lenient()) {
          throw e.in(shape.field(i).name());
        }
      }
    }
    return in -> {
      @Nullable Object[] values = new Object[sourceOf.length];
      for (int i = 0; i < readers.length; i++) {
        Object value = readers[i].read(in);
        if (targetOf[i] != FieldNames.NONE) {
          values[targetOf[i]] = value;
        }
      }
      return Conversions.record(shape, values);
    };
  }

  private static Reader skipping(Schema schema, @Nullable DecodeException result) {
    return in -> {
      skip(schema, in);
      return result;
    };
  }

  /** Avro's own way to skip has no bound on depth or on the number of elements. */
  private static void skip(Schema schema, AvroInput in) throws IOException {
    in.enter();
    switch (schema.getType()) {
      case NULL -> {}
      case BOOLEAN -> in.take(1);
      case INT, LONG, ENUM -> in.decoder().readLong();
      case FLOAT -> in.take(Float.BYTES);
      case DOUBLE -> in.take(Double.BYTES);
      case STRING, BYTES -> in.take(in.decoder().readLong());
      case FIXED -> in.take(schema.getFixedSize());
      case UNION -> skip(schema.getTypes().get(in.choice(schema.getTypes().size())), in);
      case RECORD -> {
        for (Schema.Field field : schema.getFields()) {
          skip(field.schema(), in);
        }
      }
      case ARRAY, MAP -> {
        boolean map = schema.getType() == Schema.Type.MAP;
        for (long left = in.nextBlock(); left > 0; left = left == 1 ? in.nextBlock() : left - 1) {
          in.take(map ? in.decoder().readLong() : 0);
          skip(map ? schema.getValueType() : schema.getElementType(), in);
        }
      }
    }
    in.leave();
  }
}

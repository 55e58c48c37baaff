package takt.parquet.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.JsonLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UnknownLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.jspecify.annotations.Nullable;

/**
 * How the values of one column are written in Avro. A value is written as a branch of a union whose
 * first branch is null.
 *
 * @param branches the schemas of the other branches, in JSON
 * @param copy writes the reader's value, which is not null, with its branch
 */
record LeafType(List<String> branches, BiConsumer<ColumnReader, AvroOutput> copy) {
  private static final String STRING = "\"string\"";
  private static final String LONG = "\"long\"";
  private static final long JULIAN_DAY_OF_1970 = 2_440_588;

  /**
   * @param isUtc whether times without a zone are in UTC
   */
  static LeafType of(PrimitiveType type, boolean isUtc) {
    LogicalTypeAnnotation meaning = type.getLogicalTypeAnnotation();
    if (meaning instanceof DecimalLogicalTypeAnnotation decimal) {
      return decimal(type, decimal(decimal.getPrecision(), decimal.getScale()));
    } else if (meaning instanceof UnknownLogicalTypeAnnotation) {
      return new LeafType(
          List.of(),
          (in, out) -> BadFileException.damagedUnless(false, "a column of nulls has a value"));
    }
    boolean isUnsigned = meaning instanceof IntLogicalTypeAnnotation whole && !whole.isSigned();
    return switch (type.getPrimitiveTypeName()) {
      case BOOLEAN -> one("\"boolean\"", (in, out) -> out.putFixed(in.getBoolean() ? 1 : 0, 1));
      case FLOAT ->
          one("\"float\"", (in, out) -> out.putFixed(Float.floatToRawIntBits(in.getFloat()), 4));
      case DOUBLE ->
          one(
              "\"double\"",
              (in, out) -> out.putFixed(Double.doubleToRawLongBits(in.getDouble()), 8));
      case INT32 ->
          isUnsigned
              ? one(LONG, (in, out) -> out.putWhole(Integer.toUnsignedLong(in.getInteger())))
              : one(whole("int", meaning, isUtc), (in, out) -> out.putWhole(in.getInteger()));
      case INT64 ->
          isUnsigned
              ? new LeafType(List.of(LONG, decimal(20, 0)), LeafType::copyUnsigned)
              : one(whole("long", meaning, isUtc), (in, out) -> out.putWhole(in.getLong()));
      case INT96 -> one(STRING, (in, out) -> putText(oldTimestamp(in), out));
      case BINARY, FIXED_LEN_BYTE_ARRAY -> bytes(meaning);
    };
  }

  boolean isText() {
    return branches.equals(List.of(STRING));
  }

  private static LeafType one(String schema, BiConsumer<ColumnReader, AvroOutput> copy) {
    return new LeafType(
        List.of(schema),
        (in, out) -> {
          out.putWhole(1);
          copy.accept(in, out);
        });
  }

  private static String whole(String base, @Nullable LogicalTypeAnnotation meaning, boolean isUtc) {
    String unit;
    if (meaning instanceof TimestampLogicalTypeAnnotation time) {
      unit = (time.isAdjustedToUTC() || isUtc ? "" : "local-") + "timestamp-" + time.getUnit();
    } else if (meaning instanceof TimeLogicalTypeAnnotation time) {
      // Avro has no time of day in nanoseconds, but Debezium's name for one has the same effect.
      if (time.getUnit() == LogicalTypeAnnotation.TimeUnit.NANOS) {
        return "{\"type\":\"long\",\"connect.name\":\"io.debezium.time.NanoTime\"}";
      }
      unit = "time-" + time.getUnit();
    } else if (meaning instanceof DateLogicalTypeAnnotation) {
      unit = "date";
    } else {
      return '"' + base + '"';
    }
    return "{\"type\":\"%s\",\"logicalType\":\"%s\"}"
        .formatted(base, unit.toLowerCase(Locale.ROOT));
  }

  private static String decimal(int precision, int scale) {
    return "{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":%s,\"scale\":%s}"
        .formatted(precision, scale);
  }

  private static LeafType decimal(PrimitiveType type, String schema) {
    return switch (type.getPrimitiveTypeName()) {
      case INT32 ->
          one(schema, (in, out) -> out.putBytes(BigInteger.valueOf(in.getInteger()).toByteArray()));
      case INT64 ->
          one(schema, (in, out) -> out.putBytes(BigInteger.valueOf(in.getLong()).toByteArray()));
      default -> one(schema, LeafType::copyBytes);
    };
  }

  private static LeafType bytes(@Nullable LogicalTypeAnnotation meaning) {
    if (meaning instanceof UUIDLogicalTypeAnnotation) {
      return one(
          STRING,
          (in, out) -> {
            ByteBuffer id = in.getBinary().toByteBuffer().slice();
            putText(new UUID(id.getLong(0), id.getLong(Long.BYTES)), out);
          });
    }
    boolean isText =
        meaning instanceof StringLogicalTypeAnnotation
            || meaning instanceof EnumLogicalTypeAnnotation
            || meaning instanceof JsonLogicalTypeAnnotation;
    return one(isText ? STRING : "\"bytes\"", LeafType::copyBytes);
  }

  private static void copyBytes(ColumnReader in, AvroOutput out) {
    out.putBytes(in.getBinary().toByteBuffer());
  }

  /** Only a {@code BigDecimal} takes the second branch, so a {@code long} never wraps. */
  private static void copyUnsigned(ColumnReader in, AvroOutput out) {
    long value = in.getLong();
    out.putWhole(value >= 0 ? 1 : 2);
    if (value >= 0) {
      out.putWhole(value);
    } else {
      out.putBytes(new BigInteger(Long.toUnsignedString(value)).toByteArray());
    }
  }

  /** Spark's default: the nanoseconds of a day, and its Julian number, in UTC. */
  private static Instant oldTimestamp(ColumnReader in) {
    ByteBuffer time = in.getBinary().toByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
    return Instant.EPOCH
        .plus(time.getInt(Long.BYTES) - JULIAN_DAY_OF_1970, ChronoUnit.DAYS)
        .plusNanos(time.getLong(0));
  }

  private static void putText(Object value, AvroOutput out) {
    out.putBytes(value.toString().getBytes(UTF_8));
  }
}

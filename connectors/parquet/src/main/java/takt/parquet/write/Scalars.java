package takt.parquet.write;

import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Arrays;
import java.util.Locale;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;
import org.apache.parquet.schema.Types;

/** The Parquet types of single values, and the exact form of decimals and times in them. */
final class Scalars {
  static final int DECIMAL_DIGITS = 38;
  private static final int DECIMAL_BYTES = 16;
  private static final long NANOS_A_SECOND = 1_000_000_000;

  private final int scale;
  private final TimeUnit unit;
  private final long nanosAUnit;

  Scalars(SinkPin.Precision precision) {
    scale = precision.decimalScale();
    unit = TimeUnit.valueOf(precision.timeUnit().toUpperCase(Locale.ROOT));
    nanosAUnit = unit == TimeUnit.MILLIS ? 1_000_000 : unit == TimeUnit.MICROS ? 1_000 : 1;
  }

  PrimitiveType typeOf(ColumnType column, Repetition repetition) {
    Types.PrimitiveBuilder<PrimitiveType> type =
        switch (column.kind()) {
          case BYTE -> Types.primitive(INT32, repetition).as(LogicalTypeAnnotation.intType(8));
          case SHORT -> Types.primitive(INT32, repetition).as(LogicalTypeAnnotation.intType(16));
          case INT -> Types.primitive(INT32, repetition);
          case LONG -> Types.primitive(INT64, repetition);
          case BYTES -> Types.primitive(BINARY, repetition);
          case TEXT -> Types.primitive(BINARY, repetition).as(LogicalTypeAnnotation.stringType());
          case INSTANT ->
              Types.primitive(INT64, repetition)
                  .as(LogicalTypeAnnotation.timestampType(true, unit));
          case DECIMAL ->
              Types.primitive(FIXED_LEN_BYTE_ARRAY, repetition)
                  .length(DECIMAL_BYTES)
                  .as(LogicalTypeAnnotation.decimalType(scale, DECIMAL_DIGITS));
          default -> Types.primitive(PrimitiveTypeName.valueOf(column.kind().name()), repetition);
        };
    return type.named(column.name());
  }

  long time(String column, String text) throws MisfitException {
    Instant time = Instant.parse(text);
    if (time.getNano() % nanosAUnit != 0) {
      throw new MisfitException(column, text, "is finer than the sink's time_unit");
    }
    try {
      return Math.addExact(
          Math.multiplyExact(time.getEpochSecond(), NANOS_A_SECOND / nanosAUnit),
          time.getNano() / nanosAUnit);
    } catch (ArithmeticException e) {
      throw new MisfitException(column, text, "is outside the range of the sink's time_unit");
    }
  }

  Binary decimal(String column, String text) throws MisfitException {
    BigDecimal value = new BigDecimal(text).stripTrailingZeros();
    if (value.scale() > scale) {
      throw new MisfitException(column, text, "has more decimals than the sink's decimal_scale");
    } else if (value.signum() != 0
        && (long) value.precision() - value.scale() > DECIMAL_DIGITS - scale) {
      throw new MisfitException(column, text, "is too large for the sink's decimal_scale");
    }
    BigInteger digits = value.setScale(scale).unscaledValue();
    byte[] least = digits.toByteArray();
    byte[] bytes = new byte[DECIMAL_BYTES];
    Arrays.fill(bytes, (byte) (digits.signum() < 0 ? -1 : 0));
    System.arraycopy(least, 0, bytes, DECIMAL_BYTES - least.length, least.length);
    return Binary.fromConstantByteArray(bytes);
  }
}

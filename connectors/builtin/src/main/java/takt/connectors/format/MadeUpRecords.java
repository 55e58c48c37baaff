package takt.connectors.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntToLongFunction;
import java.util.regex.Pattern;

/** Writes input for a record class out of one number for each field, to warm code up on. */
public final class MadeUpRecords {
  private static final Pattern TIME_NAME = Pattern.compile("(?i).*time.*|(.*_)?(at|at_ms|ts)");

  private final Format format;
  private final RecordShape shape;
  private final long nowMs = System.currentTimeMillis();

  /** Throws {@link IllegalArgumentException} if no format decodes to the class. */
  public MadeUpRecords(Format format, Class<?> type) {
    this.format = format;
    shape = new RecordShape(type);
  }

  /**
   * Only JSON is sure to decode. CSV does if all fields are scalars, and binary if all are numbers.
   */
  public byte[] of(long[] numbers) {
    if (format == Format.BINARY) {
      return binary(numbers);
    }
    ObjectNode record = object(shape, field -> numbers[field]);
    if (format == Format.JSON) {
      return record.toString().getBytes(UTF_8);
    }
    StringJoiner line = new StringJoiner(",");
    record.forEach(value -> line.add(value.asText()));
    return line.toString().getBytes(UTF_8);
  }

  private ObjectNode object(RecordShape of, IntToLongFunction numbers) {
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    for (int i = 0; i < of.size(); i++) {
      RecordShape.Field field = of.field(i);
      object.set(field.name(), value(field.type(), fitted(field, numbers.applyAsLong(i))));
    }
    return object;
  }

  /** Times far from the present would be late for their windows, or leap. */
  private long fitted(RecordShape.Field field, long number) {
    boolean isTime =
        field.type().javaClass() == long.class && TIME_NAME.matcher(field.name()).matches();
    return isTime ? recent(number) : number;
  }

  private long recent(long number) {
    return nowMs + number % 1000;
  }

  private JsonNode value(ValueType type, long number) {
    JsonNodeFactory json = JsonNodeFactory.instance;
    if (type instanceof RecordShape inner) {
      return object(inner, field -> number);
    }
    if (type instanceof ValueType.Sequence sequence) {
      return json.arrayNode().add(value(sequence.element(), number));
    }
    if (type instanceof ValueType.Mapping map) {
      return json.objectNode().set(value(map.key(), number).asText(), value(map.value(), number));
    }
    Scalar scalar = (Scalar) type;
    return switch (scalar.kind()) {
      case BYTE -> json.numberNode(Math.floorMod(number, Byte.MAX_VALUE));
      case SHORT -> json.numberNode(Math.floorMod(number, Short.MAX_VALUE));
      case INT -> json.numberNode(Math.floorMod(number, Integer.MAX_VALUE));
      case LONG -> json.numberNode(number);
      case FLOAT, DOUBLE, DECIMAL -> json.numberNode(number / 100.0);
      case BOOLEAN -> json.booleanNode(number % 2 == 1);
      case STRING -> json.textNode(Long.toString(number));
      case ENUM ->
          json.textNode(
              List.copyOf(scalar.constants().keySet())
                  .get(Math.floorMod(number, scalar.constants().size())));
      case INSTANT -> json.textNode(Instant.ofEpochMilli(recent(number)).toString());
    };
  }

  private byte[] binary(long[] numbers) {
    ByteBuffer bytes =
        ByteBuffer.allocate(Long.BYTES * numbers.length).order(ByteOrder.LITTLE_ENDIAN);
    for (int i = 0; i < numbers.length; i++) {
      long number = fitted(shape.field(i), numbers[i]);
      if (shape.field(i).type() instanceof Scalar scalar) {
        switch (scalar.kind()) {
          case BYTE, BOOLEAN -> bytes.put((byte) number);
          case SHORT -> bytes.putShort((short) number);
          case INT -> bytes.putInt((int) number);
          case LONG -> bytes.putLong(number);
          case FLOAT -> bytes.putFloat((float) (number / 100.0));
          case DOUBLE -> bytes.putDouble(number / 100.0);
          default -> {}
        }
      }
    }
    return Arrays.copyOf(bytes.array(), bytes.position());
  }
}

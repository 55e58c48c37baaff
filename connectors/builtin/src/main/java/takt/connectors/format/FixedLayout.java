package takt.connectors.format;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of a type whose values all have one size.
 *
 * @param read takes a byte array and a position in it, and returns the value there
 */
record FixedLayout(int sizeBytes, MethodHandle read) {
  private static final MethodHandle PLUS = helper("plus", int.class, int.class, int.class);
  private static final MethodHandle TRUTH = helper("truth", boolean.class, byte.class);
  private static final MethodHandle CONSTANT =
      helper("constant", Object.class, Object[].class, byte.class);

  /** Null if values of the type differ in size. */
  static @Nullable FixedLayout of(ValueType type) {
    FixedLayout layout = null;
    if (type instanceof Scalar scalar) {
      layout = ofScalar(scalar);
    } else if (type instanceof RecordShape shape) {
      layout = ofRecord(shape);
    }
    return layout == null
        ? null
        : new FixedLayout(layout.sizeBytes, layout.read.asType(reading(type.javaClass())));
  }

  static MethodType reading(Class<?> result) {
    return methodType(result, byte[].class, int.class);
  }

  private static @Nullable FixedLayout ofScalar(Scalar type) {
    MethodHandle oneByte = MethodHandles.arrayElementGetter(byte[].class);
    return switch (type.kind()) {
      case BYTE -> new FixedLayout(1, oneByte);
      case SHORT -> littleEndian(short[].class, Short.BYTES);
      case INT -> littleEndian(int[].class, Integer.BYTES);
      case LONG -> littleEndian(long[].class, Long.BYTES);
      case FLOAT -> littleEndian(float[].class, Float.BYTES);
      case DOUBLE -> littleEndian(double[].class, Double.BYTES);
      case BOOLEAN -> new FixedLayout(1, MethodHandles.filterReturnValue(oneByte, TRUTH));
      case ENUM -> {
        Object[] constants = type.constants().values().toArray();
        if (constants.length > 256) {
          throw new IllegalArgumentException(
              type.javaClass().getName()
                  + " has more constants than the binary format's one byte can name: use an int");
        }
        yield new FixedLayout(
            1, MethodHandles.filterReturnValue(oneByte, CONSTANT.bindTo(constants)));
      }
      case STRING, INSTANT, DECIMAL -> null;
    };
  }

  private static FixedLayout littleEndian(Class<?> arrayType, int sizeBytes) {
    VarHandle view = MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
    return new FixedLayout(sizeBytes, view.toMethodHandle(VarHandle.AccessMode.GET));
  }

  private static @Nullable FixedLayout ofRecord(RecordShape shape) {
    // From (fields..., bytes, position), fold the fields away one by one, last first.
    MethodHandle read =
        MethodHandles.dropArguments(shape.constructor(), shape.size(), byte[].class, int.class);
    MethodHandle[] fieldReads = new MethodHandle[shape.size()];
    int sizeBytes = 0;
    for (int i = 0; i < fieldReads.length; i++) {
      FixedLayout field = of(shape.field(i).type());
      if (field == null) {
        return null;
      }
      MethodHandle shift = MethodHandles.insertArguments(PLUS, 1, sizeBytes);
      fieldReads[i] = MethodHandles.filterArguments(field.read, 1, shift);
      sizeBytes += field.sizeBytes;
    }
    for (int i = fieldReads.length - 1; i >= 0; i--) {
      read = MethodHandles.foldArguments(read, i, fieldReads[i]);
    }
    return new FixedLayout(sizeBytes, read);
  }

  static int plus(int left, int right) {
    return left + right;
  }

  static boolean truth(byte value) throws DecodeException {
    if (value != 0 && value != 1) {
      throw new DecodeException("a boolean is 0 or 1, not " + Byte.toUnsignedInt(value));
    }
    return value == 1;
  }

  static Object constant(Object[] constants, byte value) throws DecodeException {
    int index = Byte.toUnsignedInt(value);
    if (index >= constants.length) {
      throw new DecodeException("an enum of " + constants.length + " has no constant " + index);
    }
    return constants[index];
  }

  private static MethodHandle helper(String name, Class<?> result, Class<?>... parameters) {
    try {
      return MethodHandles.lookup()
          .findStatic(FixedLayout.class, name, methodType(result, parameters));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }
}

package takt.connectors.format;

import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import takt.api.connector.Decoder;

/**
 * A template, never loaded as it is: {@link BinaryDecoders} defines a hidden copy for each record
 * class. The copy's method handle is a constant, so the compiler turns it into plain loads and a
 * constructor call, and can then remove the allocation.
 */
final class FixedDecoder implements Decoder<Object> {
  private static final FixedLayout LAYOUT = layout();
  private static final int SIZE_BYTES = LAYOUT.sizeBytes();
  private static final MethodHandle READ = LAYOUT.read().asType(FixedLayout.reading(Object.class));

  private static FixedLayout layout() {
    try {
      return MethodHandles.classData(
          MethodHandles.lookup(), ConstantDescs.DEFAULT_NAME, FixedLayout.class);
    } catch (IllegalAccessException e) {
      throw new LinkageError("a class cannot read its own data", e);
    }
  }

  @Override
  public Object decode(byte[] bytes, int start, int length) throws DecodeException {
    if (length != SIZE_BYTES) {
      throw BinaryDecoders.wrongSize(length, SIZE_BYTES);
    }
    try {
      return (Object) READ.invokeExact(bytes, start);
    } catch (Throwable e) {
      throw RecordShape.rethrown(e);
    }
  }
}

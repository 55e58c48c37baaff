package takt.connectors.format;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/**
 * Handles that make a record from a {@code long[]} and an {@code Object[]}. Each component is at
 * its index in one of them, a primitive one as a {@link PlainText#primitive}. A record class has
 * one handle, so that it is compiled once for all decoders.
 */
final class UnboxedConstructor extends ClassValue<MethodHandle> {
  static final UnboxedConstructor OF_CLASS = new UnboxedConstructor();

  private static final MethodHandle DOUBLE_OF_BITS = doubleOfBits();

  private UnboxedConstructor() {}

  @Override
  protected MethodHandle computeValue(Class<?> type) {
    MethodHandle constructor = RecordShape.canonicalConstructor(type);
    MethodHandle[] getters = new MethodHandle[constructor.type().parameterCount()];
    int[] arrayOf = new int[getters.length];
    for (int i = 0; i < getters.length; i++) {
      Class<?> component = constructor.type().parameterType(i);
      Class<?> array = component.isPrimitive() ? long[].class : Object[].class;
      MethodHandle get =
          MethodHandles.insertArguments(MethodHandles.arrayElementGetter(array), 1, i);
      if (component == double.class || component == float.class) {
        get = MethodHandles.filterReturnValue(get, DOUBLE_OF_BITS);
      }
      getters[i] = MethodHandles.explicitCastArguments(get, methodType(component, array));
      arrayOf[i] = component.isPrimitive() ? 0 : 1;
    }
    MethodType fromArrays = methodType(type, long[].class, Object[].class);
    return MethodHandles.permuteArguments(
            MethodHandles.filterArguments(constructor, 0, getters), fromArrays, arrayOf)
        .asType(fromArrays.changeReturnType(Object.class));
  }

  private static MethodHandle doubleOfBits() {
    try {
      return MethodHandles.lookup()
          .findStatic(Double.class, "longBitsToDouble", methodType(double.class, long.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Double.longBitsToDouble", e);
    }
  }
}

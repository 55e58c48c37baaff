package takt.runtime.codec;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes hidden copies of classes, so that the compiler treats each on its own. */
public final class ClassCopies {
  private ClassCopies() {}

  /**
   * Returns the one constructor of a new copy.
   *
   * @param data what {@link #data} gives the copy
   */
  public static Constructor<?> define(Class<?> original, Object data) {
    try (InputStream in = original.getResourceAsStream(original.getSimpleName() + ".class")) {
      byte[] code = Objects.requireNonNull(in).readAllBytes();
      Constructor<?> constructor =
          MethodHandles.privateLookupIn(original, MethodHandles.lookup())
              .defineHiddenClassWithClassData(code, data, true)
              .lookupClass()
              .getDeclaredConstructors()[0];
      constructor.setAccessible(true);
      return constructor;
    } catch (IOException | IllegalAccessException e) {
      throw new IllegalStateException("Cannot copy " + original, e);
    }
  }

  public static Object make(Constructor<?> constructor, @Nullable Object... arguments) {
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot make a " + constructor.getName(), e);
    }
  }

  /** What a copy was defined with. In a static final field it is a constant to the compiler. */
  public static <T> T data(MethodHandles.Lookup ofCopy, Class<T> type) {
    try {
      return MethodHandles.classData(ofCopy, "_", type);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}

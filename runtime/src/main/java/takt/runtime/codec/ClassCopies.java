package takt.runtime.codec;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.Objects;

/** Makes hidden copies of classes, so that the compiler treats each on its own. */
public final class ClassCopies {
  private ClassCopies() {}

  /**
   * Returns the one constructor of a new copy.
   *
   * @param data what {@link MethodHandles#classData} gives the copy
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
}

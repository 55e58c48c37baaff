package takt.runtime.exec;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A private copy of a class, for one step of one job.
 *
 * <p>The compiler keeps one profile for each call site. If all steps shared their code, each site
 * would see many functions and codecs, none would be inlined, and every record would be allocated.
 * In a copy each site sees one. Copies are hidden classes, unloaded with their last instance.
 *
 * <p>The class must have one constructor, and have no lambda, inner class, or field or method
 * signature that names it.
 */
public final class Template<T> {
  private final Class<T> base;
  private final Constructor<?> constructor;

  /**
   * @param base a supertype of the class, since the copy is not an instance of the class itself
   */
  public Template(Class<T> base, Class<? extends T> original) {
    this.base = base;
    try (InputStream in = original.getResourceAsStream(original.getSimpleName() + ".class")) {
      byte[] code = Objects.requireNonNull(in).readAllBytes();
      Class<?> copy =
          MethodHandles.privateLookupIn(original, MethodHandles.lookup())
              .defineHiddenClass(code, true)
              .lookupClass();
      constructor = copy.getDeclaredConstructors()[0];
      constructor.setAccessible(true);
    } catch (IOException | IllegalAccessException e) {
      throw new IllegalStateException("Cannot copy " + original, e);
    }
  }

  public T make(@Nullable Object... arguments) {
    try {
      return base.cast(constructor.newInstance(arguments));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot make a " + constructor.getName(), e);
    }
  }
}

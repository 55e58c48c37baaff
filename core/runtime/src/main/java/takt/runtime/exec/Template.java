package takt.runtime.exec;

import java.lang.reflect.Constructor;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.ClassCopies;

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
    this(base, original, original);
  }

  /**
   * @param data what {@link ClassCopies#data} gives the copy
   */
  public Template(Class<T> base, Class<? extends T> original, Object data) {
    this.base = base;
    constructor = ClassCopies.define(original, data);
  }

  public T make(@Nullable Object... arguments) {
    return base.cast(ClassCopies.make(constructor, arguments));
  }
}

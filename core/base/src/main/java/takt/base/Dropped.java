package takt.base;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record that had more components at its end before a version of the {@link StoredFormat}
 * that holds it. In older bytes they are read and thrown away.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Dropped {
  /** The first version without them. */
  int in();

  /** A record that has them, each marked as it was. */
  Class<? extends Record> components();
}

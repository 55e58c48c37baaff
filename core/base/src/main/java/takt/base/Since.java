package takt.base;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component that came with this version of the {@link StoredFormat} that holds it, at any
 * depth. In older bytes it reads as zero, false, empty, null or an enum's first constant. A record
 * that is part of several formats needs the same version in all of them.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
  int value();
}

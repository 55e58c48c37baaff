package takt.base;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component of a {@link Message}, at any depth, or an enum's constant, that came with this
 * version of the {@link Protocol}. It stands after all earlier ones.
 *
 * <p>An older node skips such a component and does not pass it on. From that node it reads as zero,
 * false, empty, null or an enum's first constant. An older node cannot skip a constant, so use one
 * only once the cluster's level has it.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.FIELD})
public @interface Added {
  int value();
}

package takt.base;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The name that a component of a {@link Message} has in the pins of the {@link Protocol}. Names are
 * not sent, so one may change if what an older node puts there still means the same.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface PinnedAs {
  String value();
}

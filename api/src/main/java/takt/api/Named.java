package takt.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Gives the exact name of the CSV column or JSON key that a component of an input record reads.
 * Outputs and state keep the component's own name.
 *
 * <pre>{@code
 * record Sale(long id, @Named("Amount (EUR)") double amount) {}
 * }</pre>
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Named {
  String value();
}

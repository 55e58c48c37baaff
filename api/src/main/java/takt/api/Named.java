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
 *
 * <p>Without it, letter case, spaces, and {@code _}, {@code -} or {@code .} between words make no
 * difference, but a leading {@code _} does. Two columns for one component refuse the file, and two
 * keys reject the record. So does a name such as {@code Fee (EUR)} if an optional {@code fee} has
 * no other, lest it read as zero unnoticed. Components whose names differ only in spelling read
 * exactly their snake_case names.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Named {
  String value();
}

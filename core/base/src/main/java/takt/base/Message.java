package takt.base;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record that goes from node to node, by itself or as bytes inside another message. Its tag
 * is all that names it on the wire. See {@link Protocol} for how it may change.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Message {
  /** Any positive number that no other message has. Tags up to 63 take one byte. */
  int tag();
}

package takt.api.connector;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Stands for the engine's annotation of this name, since the API depends on nothing. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
@interface Added {
  int value();
}

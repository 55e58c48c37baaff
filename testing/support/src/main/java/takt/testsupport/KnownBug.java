package takt.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour and is expected to fail, because its bug is open.
 * It runs, and counts as skipped if it fails as described. It fails the build if it passes, or
 * fails in another way.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's row in {@code journal/bugs.md}. */
  String id();

  /** A part of the message of the failure, or of one of its causes. */
  String failsWith();
}

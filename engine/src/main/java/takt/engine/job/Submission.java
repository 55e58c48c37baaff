package takt.engine.job;

import java.util.Map;

/**
 * What a user asks to run.
 *
 * @param code a built-in job's name, or the jar's file name
 * @param jar empty for a built-in job
 */
public record Submission(
    String name,
    String code,
    byte[] jar,
    Map<String, String> options,
    String source,
    String sink,
    Settings settings) {
  public static final int MAX_JAR_BYTES = 128 << 20;

  public Submission {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,99}")) {
      throw new IllegalArgumentException(
          "a job's name has 1 to 100 letters, digits, dots, dashes and underscores, and starts with a letter or digit");
    }
    if (jar.length > MAX_JAR_BYTES) {
      throw new IllegalArgumentException(
          "the jar has " + jar.length + " bytes; the limit is " + MAX_JAR_BYTES);
    }
  }

  /** Leaves out the addresses, which may hold passwords. */
  @Override
  public String toString() {
    return name;
  }
}

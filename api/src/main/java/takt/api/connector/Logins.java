package takt.api.connector;

import java.util.regex.Pattern;

/** Tells the options of which an export must have no digest, since guesses could be tried on it. */
public final class Logins {
  private static final Pattern NAMES_A_LOGIN =
      Pattern.compile(
          "(?i)passw|passphrase|pwd|secret|credential|login|(pass|token|key|auth|salt|pepper|pin)$");

  /** As in a JDBC address, or one with a user. */
  private static final Pattern HOLDS_A_LOGIN =
      Pattern.compile("(?i)(password|pwd|secret|token|key|sig)\"?\\s*[=:]|://[^/]*@");

  /** Before the name of a job's option, says that its archive must have no trace of the value. */
  public static final String SECRET = "secret.";

  /** Likewise says that the value is no secret, whatever it looks like. */
  public static final String PLAIN = "plain.";

  private Logins() {}

  /** An option's name as the job asks for it, without {@link #SECRET} or {@link #PLAIN}. */
  public static String unmarked(String name) {
    return name.startsWith(SECRET) || name.startsWith(PLAIN)
        ? name.substring(name.indexOf('.') + 1)
        : name;
  }

  /** Whether an option's name suggests that its value is secret. */
  public static boolean isNamedLikeOne(String name) {
    return NAMES_A_LOGIN.matcher(name).find();
  }

  /** Whether a value seems to have a secret inside. */
  public static boolean holdsOne(String value) {
    return HOLDS_A_LOGIN.matcher(value).find();
  }
}

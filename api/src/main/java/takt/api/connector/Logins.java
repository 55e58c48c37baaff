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

  private Logins() {}

  /** Whether an option's name suggests that its value is secret. */
  public static boolean isNamedLikeOne(String name) {
    return NAMES_A_LOGIN.matcher(name).find();
  }

  /** Whether a value seems to have a secret inside. */
  public static boolean holdsOne(String value) {
    return HOLDS_A_LOGIN.matcher(value).find();
  }
}

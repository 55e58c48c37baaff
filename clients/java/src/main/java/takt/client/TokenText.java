package takt.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import takt.engine.meta.Tokens;
import takt.platform.Secret;

/**
 * A token's text. It names the first version of the list that has it, under the cluster's seal, so
 * a node that lacks a token can tell whether its own list is too old.
 */
public final class TokenText {
  private static final int RANDOM_DIGITS = 48;
  private static final int SEAL_DIGITS = 8;
  private static final Pattern PARTS =
      Pattern.compile(Tokens.PREFIX + "([0-9a-f]{48})([0-9a-f]{8})[0-9a-f]{8}");

  private TokenText() {}

  /** The random part is hexadecimal, and has at least 48 digits. */
  public static String of(Secret secret, String random, int listVersion) {
    String start =
        Tokens.PREFIX
            + random.substring(0, RANDOM_DIGITS)
            + HexFormat.of().toHexDigits(listVersion);
    return start + secret.password("seal " + start).substring(0, SEAL_DIGITS);
  }

  /** Whether this cluster has made the token for a later list than this. */
  public static boolean isNewer(Secret secret, String text, int listVersion) {
    Matcher parts = PARTS.matcher(text);
    if (!parts.matches()) {
      return false;
    }
    int own = HexFormat.fromHexDigits(parts.group(2));
    return own > listVersion
        && MessageDigest.isEqual(
            of(secret, parts.group(1), own).getBytes(UTF_8), text.getBytes(UTF_8));
  }
}

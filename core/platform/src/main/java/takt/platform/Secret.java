package takt.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** What every member and client of one cluster knows, and nobody else. */
public final class Secret {
  private static final String HMAC = "HmacSHA256";
  private static final int LEAST_CHARACTERS = 32;

  private final String text;

  /** Takes the secret as it is written; {@code origin} names the place in errors. */
  public Secret(String written, String origin) {
    text = written.strip();
    if (text.length() < LEAST_CHARACTERS) {
      throw new SetupException(
          "the secret in %s has %d characters and needs %d; copy it from the cluster's folder"
              .formatted(origin, text.length(), LEAST_CHARACTERS));
    }
  }

  public static Secret generate() {
    byte[] bytes = new byte[32];
    new SecureRandom().nextBytes(bytes);
    return new Secret(HexFormat.of().formatHex(bytes), "a new cluster");
  }

  /** The secret as its file holds it, which is also the HTTP API's bearer token. */
  public String token() {
    return text;
  }

  /** Compares in a time that does not depend on the secret. */
  public boolean matchesToken(String offered) {
    return MessageDigest.isEqual(offered.getBytes(UTF_8), text.getBytes(UTF_8));
  }

  /** A password for one purpose, from which the secret cannot be worked out. */
  public String password(String purpose) {
    return HexFormat.of().formatHex(sign(purpose));
  }

  /** HMAC-SHA256 of the purpose, a zero byte and the parts. */
  byte[] sign(String purpose, byte[]... parts) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(text.getBytes(UTF_8), HMAC));
      mac.update((purpose + '\0').getBytes(UTF_8));
      for (byte[] part : parts) {
        mac.update(part);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }

  @Override
  public String toString() {
    return "(secret)";
  }
}

package takt.broker;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.authenticator.DefaultKafkaPrincipalBuilder;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;

/**
 * Tells clients from nodes, by their certificates' subjects. {@link ClientTrust} lets in no other
 * subject unless the cluster's authority has signed it.
 */
public final class ClientPrincipals extends DefaultKafkaPrincipalBuilder {
  private static final String ORGANIZATION = ",O=Takt client";
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  private static final Pattern SUBJECT = Pattern.compile("CN=([^,]+),OU=[^,]+" + ORGANIZATION);

  /** Stands where Kafka's form of a principal has its version, and is none that Kafka knows. */
  private static final short UNKNOWN_VERSION = Short.MAX_VALUE;

  public ClientPrincipals() {
    super(null, SslPrincipalMapper.fromRules("DEFAULT"));
  }

  /** Each is new, so a revoked certificate gains nothing when its name is used again. */
  public static String newSubject(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "'%s' cannot name a client; use up to 64 letters, digits, '.', '-' and '_'"
              .formatted(name));
    }
    return "CN=" + name + ",OU=" + UUID.randomUUID() + ORGANIZATION;
  }

  /** The name that {@link #newSubject} was given, if it made this subject. */
  public static Optional<String> nameIn(String subject) {
    Matcher parts = SUBJECT.matcher(subject);
    return parts.matches() ? Optional.of(parts.group(1)) : Optional.empty();
  }

  static boolean isClient(String subject) {
    return subject.endsWith(ORGANIZATION);
  }

  /**
   * A broker passes changes, such as a topic's deletion, to the controller unchecked. One of 0.5.0
   * has no authorizer and would obey, so a client is named in a form that it refuses.
   */
  @Override
  public byte[] serialize(KafkaPrincipal principal) {
    byte[] usual = super.serialize(principal);
    return isClient(principal.getName())
        ? ByteBuffer.allocate(Short.BYTES + usual.length)
            .putShort(UNKNOWN_VERSION)
            .put(usual)
            .array()
        : usual;
  }

  @Override
  public KafkaPrincipal deserialize(byte[] bytes) {
    boolean isClient = ByteBuffer.wrap(bytes).getShort() == UNKNOWN_VERSION;
    return super.deserialize(
        isClient ? Arrays.copyOfRange(bytes, Short.BYTES, bytes.length) : bytes);
  }
}

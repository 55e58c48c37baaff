package takt.broker;

import java.nio.file.Path;
import java.util.Map;
import javax.net.ssl.SSLContext;

/**
 * A cluster's certificates. Whoever shows one from its authority may connect, whatever its host.
 *
 * @param authority a PEM file with the authority's certificate
 * @param identity a PEM file with this machine's key and certificate
 * @param context made of the same two
 */
public record BrokerTls(Path authority, Path identity, SSLContext context) {
  /** The settings that a broker and a client have in common. */
  Map<String, String> settings() {
    return Map.of(
        "ssl.keystore.type", "PEM",
        "ssl.keystore.location", identity.toAbsolutePath().toString(),
        "ssl.truststore.type", "PEM",
        "ssl.truststore.location", authority.toAbsolutePath().toString(),
        "ssl.endpoint.identification.algorithm", "");
  }
}

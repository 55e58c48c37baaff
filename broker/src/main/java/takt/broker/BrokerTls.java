package takt.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Two PKCS#12 files: a certificate with its key, and the authority that signed it. Whoever shows a
 * certificate from that authority belongs to the cluster, whatever its host's name.
 */
public record BrokerTls(Path keyStore, Path trustStore, String password) {
  /** The settings that a broker and a client have in common. */
  Map<String, String> settings() {
    return Map.of(
        "ssl.keystore.type",
        "PKCS12",
        "ssl.keystore.location",
        keyStore.toAbsolutePath().toString(),
        "ssl.keystore.password",
        password,
        "ssl.truststore.type",
        "PKCS12",
        "ssl.truststore.location",
        trustStore.toAbsolutePath().toString(),
        "ssl.truststore.password",
        password,
        "ssl.endpoint.identification.algorithm",
        "");
  }

  SSLContext context() throws IOException {
    try {
      char[] secret = password.toCharArray();
      var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(KeyStore.getInstance(keyStore.toFile(), secret), secret);
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(KeyStore.getInstance(trustStore.toFile(), secret));
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load " + this + ": " + e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return keyStore + " and " + trustStore;
  }
}

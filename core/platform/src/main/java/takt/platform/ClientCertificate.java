package takt.platform;

import java.io.IOException;

/**
 * What a Kafka client needs to connect to Takt's brokers, each part as PEM. No node takes it for a
 * node's, since the nodes' key signs it, and that key is no authority.
 *
 * @param chain the client's certificate, and then the nodes'
 * @param authority the certificate by which the client knows the brokers
 */
public record ClientCertificate(String key, String chain, String authority) {
  public static ClientCertificate create(Tls cluster, String subject) throws IOException {
    return Certificates.createClient(cluster, subject);
  }

  /** Leaves out the key. */
  @Override
  public String toString() {
    return chain;
  }
}

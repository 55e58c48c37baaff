package takt.broker;

import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;

/**
 * TLS for the clients' port, the only one that accepts a client's certificate. A node's key signs
 * such a certificate. A node is no authority, so every ordinary check refuses it, in any release:
 * also the one that a broker makes here when it dials another.
 */
@SuppressWarnings("NullAway.Init") // Kafka calls configure first.
public final class ClientTrust extends DefaultSslEngineFactory {
  private SSLContext accepting;

  @Override
  public void configure(Map<String, ?> settings) {
    super.configure(settings);
    try {
      var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(keystore(), null);
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(truststore());
      var nodes = (X509TrustManager) trust.getTrustManagers()[0];
      accepting = SSLContext.getInstance(sslContext().getProtocol());
      accepting.init(keys.getKeyManagers(), new TrustManager[] {new NodesAndClients(nodes)}, null);
    } catch (GeneralSecurityException e) {
      throw new KafkaException(e);
    }
  }

  @Override
  public SSLEngine createServerSslEngine(String host, int port) {
    SSLEngine engine = accepting.createSSLEngine(host, port);
    engine.setUseClientMode(false);
    engine.setSSLParameters(super.createServerSslEngine(host, port).getSSLParameters());
    return engine;
  }

  private record NodesAndClients(X509TrustManager nodes) implements X509TrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      if (chain.length < 2
          || !ClientPrincipals.isClient(chain[0].getSubjectX500Principal().getName())) {
        nodes.checkClientTrusted(chain, type);
        return;
      }
      nodes.checkClientTrusted(Arrays.copyOfRange(chain, 1, chain.length), type);
      chain[0].checkValidity();
      try {
        chain[0].verify(chain[1].getPublicKey());
      } catch (GeneralSecurityException e) {
        throw new CertificateException("no node has signed this client's certificate", e);
      }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      nodes.checkServerTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return nodes.getAcceptedIssuers();
    }
  }
}

package takt.platform;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.common.X509Util;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's certificates. A peer is trusted because the cluster's own authority signed its
 * certificate, whatever its host name: machines can then be added without new certificates.
 */
public final class Tls {
  public static final String AUTHORITY_FILE = "ca.pem";
  public static final String IDENTITY_FILE = "node.pem";

  private static final String PROTOCOL = "TLSv1.3";
  private static final Pattern PADDED_LINE = Pattern.compile("(?m)^[A-Za-z0-9+/]{64}[ \\t]+$");

  private final Path authority;
  private final Path identity;

  /** Each takes a tenth of a second to make, and a rehearsal has many nodes. */
  private @Nullable SslContext server;

  private @Nullable SslContext client;

  Tls(Path folder) throws IOException {
    authority = holding(readable(folder.resolve(AUTHORITY_FILE)), "CERTIFICATE");
    identity = holding(readable(folder.resolve(IDENTITY_FILE)), "PRIVATE KEY");
  }

  private static Path readable(Path file) {
    if (!Files.isReadable(file)) {
      throw new SetupException(
          "cannot read " + file + "; copy the whole folder that 'takt cluster init' made");
    }
    return file;
  }

  /** The libraries' own errors name neither the file nor what is wrong with it. */
  private static Path holding(Path file, String kind) throws IOException {
    String text = PrivateFiles.read(file);
    String flaw =
        !text.contains(kind + "-----")
            ? "has no " + kind + " in PEM form"
            : PADDED_LINE.matcher(text).find() ? "has spaces at the ends of its lines" : "";
    if (!flaw.isEmpty()) {
      throw new SetupException(file + " " + flaw + "; copy it again from the cluster's folder");
    }
    return file;
  }

  /** The PEM file with the authority's certificate. */
  public Path authority() {
    return authority;
  }

  /** The PEM file with the nodes' key and certificate. */
  public Path identity() {
    return identity;
  }

  /** For the JDK's sockets and its HTTP client. */
  public SSLContext jdkContext() {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(
          new KeyManager[] {X509Util.createKeyManager(identity.toString(), "", "PEM")},
          new TrustManager[] {new AnyHost(signed())},
          null);
      return context;
    } catch (GeneralSecurityException | X509Exception e) {
      throw unusable(e);
    }
  }

  /** Whether a peer that shows these certificates is let in as a node. */
  boolean takesForNode(List<X509Certificate> chain) {
    try {
      signed().checkClientTrusted(chain.toArray(X509Certificate[]::new), "EC");
      return true;
    } catch (CertificateException refused) {
      return false;
    } catch (X509Exception e) {
      throw unusable(e);
    }
  }

  private X509TrustManager signed() throws X509Exception {
    return X509Util.createTrustManager(
        authority.toString(), "", "PEM", false, false, false, false, false, true);
  }

  /** For Netty, on the side that accepts. The peer must show a certificate too. */
  public synchronized SslContext serverContext() {
    if (server == null) {
      server =
          build(
              () ->
                  SslContextBuilder.forServer(identity.toFile(), identity.toFile())
                      .clientAuth(ClientAuth.REQUIRE),
              PROTOCOL);
    }
    return server;
  }

  /** For Netty, on the side that dials. */
  public synchronized SslContext clientContext() {
    if (client == null) {
      client =
          build(
              () ->
                  SslContextBuilder.forClient()
                      .keyManager(identity.toFile(), identity.toFile())
                      .endpointIdentificationAlgorithm(null),
              PROTOCOL);
    }
    return client;
  }

  /** For the HTTP API, whose clients show no certificate and may be old. */
  public SslContext httpsContext() {
    return build(
        () -> SslContextBuilder.forServer(identity.toFile(), identity.toFile()),
        PROTOCOL,
        "TLSv1.2");
  }

  private SslContext build(Supplier<SslContextBuilder> builder, String... protocols) {
    try {
      return builder
          .get()
          .trustManager(authority.toFile())
          .protocols(protocols)
          .sslProvider(provider())
          .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw unusable(e);
    }
  }

  /** ZooKeeper's properties for these certificates, such as {@code zookeeper.ssl.quorum.*}. */
  public Map<String, String> zooKeeperProperties(String prefix) {
    return Map.of(
        prefix + "keyStore.location",
        identity.toString(),
        prefix + "keyStore.type",
        "PEM",
        prefix + "trustStore.location",
        authority.toString(),
        prefix + "trustStore.type",
        "PEM",
        prefix + "protocol",
        PROTOCOL,
        prefix + "enabledProtocols",
        PROTOCOL,
        prefix + "clientAuth",
        "need",
        prefix + "hostnameVerification",
        "false",
        prefix + "clientHostnameVerification",
        "false",
        prefix + "sslProvider",
        provider().name());
  }

  /** BoringSSL, where Netty has a build of it for this machine. */
  private static SslProvider provider() {
    return OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
  }

  private SetupException unusable(Exception cause) {
    return new SetupException(
        "%s and %s are not usable (%s); copy them again from the cluster's folder"
            .formatted(identity, authority, cause.getMessage()),
        cause);
  }

  /** Checks the chain alone. The JDK checks host names only in the forms given a connection. */
  private static final class AnyHost extends X509ExtendedTrustManager {
    private final X509TrustManager signed;

    AnyHost(X509TrustManager signed) {
      this.signed = signed;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      signed.checkClientTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
        throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
        throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      signed.checkServerTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
        throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
        throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return signed.getAcceptedIssuers();
    }
  }
}

package takt.platform;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.zookeeper.util.PemReader;

/**
 * Makes a cluster's certificates with the JDK's keytool: an authority, whose key is then thrown
 * away, and one certificate that all nodes share, as they share the secret. Kafka's clients get
 * their own.
 */
final class Certificates {
  /** Guards only a scratch file in a folder that nobody else can read. */
  private static final String PASSWORD = "scratch";

  /** Half of what the JDK accepts in one message of a handshake. */
  private static final int MAX_NAME_CHARACTERS = 16_000;

  private Certificates() {}

  static void create(Path folder, List<HostAndPort> members, List<String> hosts)
      throws IOException {
    String names =
        Stream.of(
                members.stream().map(HostAndPort::host),
                hosts.stream(),
                Stream.of("localhost", HostAndPort.LOOPBACK))
            .flatMap(stream -> stream)
            .distinct()
            .map(Certificates::subjectName)
            .collect(Collectors.joining(","));
    if (names.length() > MAX_NAME_CHARACTERS) {
      throw new SetupException(
          "%d host names do not fit in a certificate; name only the coordinators, or *.domain"
              .formatted(hosts.size()));
    }
    Path scratch = Files.createTempDirectory(folder, ".keys");
    Path store = scratch.resolve("keys.p12");
    try {
      generate(
          store,
          "authority",
          "CN=Takt authority",
          "-ext",
          "bc:c=ca:true",
          "-ext",
          "ku:c=keyCertSign");
      generate(
          store,
          "node",
          "CN=Takt node",
          "-signer",
          "authority",
          "-ext",
          "eku=serverAuth,clientAuth",
          "-ext",
          "san=" + names);
      KeyStore keys = KeyStore.getInstance(store.toFile(), PASSWORD.toCharArray());
      PrivateFiles.write(
          folder.resolve(Tls.AUTHORITY_FILE),
          pem("CERTIFICATE", keys.getCertificate("authority").getEncoded()));
      PrivateFiles.write(
          folder.resolve(Tls.IDENTITY_FILE),
          pem("PRIVATE KEY", keys.getKey("node", PASSWORD.toCharArray()).getEncoded())
              + pem("CERTIFICATE", keys.getCertificate("node").getEncoded()));
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    } finally {
      Files.deleteIfExists(store);
      Files.delete(scratch);
    }
  }

  static ClientCertificate createClient(Tls cluster, String subject) throws IOException {
    // It holds the nodes' key, so a crash must not leave it among the client's files.
    Path scratch = Files.createTempDirectory("takt-certificate");
    Path store = scratch.resolve("keys.p12");
    char[] password = PASSWORD.toCharArray();
    try {
      File identity = cluster.identity().toFile();
      List<X509Certificate> nodes = PemReader.readCertificateChain(identity);
      KeyStore keys = KeyStore.getInstance("PKCS12");
      keys.load(null, null);
      keys.setKeyEntry(
          "node",
          PemReader.loadPrivateKey(identity, Optional.empty()),
          password,
          nodes.toArray(X509Certificate[]::new));
      try (OutputStream out = Files.newOutputStream(store)) {
        keys.store(out, password);
      }
      generate(store, "client", subject, "-signer", "node", "-ext", "eku=clientAuth");
      keys = KeyStore.getInstance(store.toFile(), password);
      List<X509Certificate> chain = new ArrayList<>(nodes);
      chain.add(0, (X509Certificate) keys.getCertificate("client"));
      if (cluster.takesForNode(chain)) {
        throw new SetupException(
            ("%s is an authority itself, so nodes would take its clients for nodes;"
                    + " use the certificates of 'takt cluster init'")
                .formatted(identity));
      }
      return new ClientCertificate(
          pem("PRIVATE KEY", keys.getKey("client", password).getEncoded()),
          pem(chain),
          pem(PemReader.readCertificateChain(cluster.authority().toFile())));
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    } finally {
      Files.deleteIfExists(store);
      Files.delete(scratch);
    }
  }

  private static String subjectName(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return "ip:" + host;
    }
    if (!host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*")) {
      throw new SetupException(
          "'" + host + "' cannot go in a certificate; give a host name, *.domain or an address");
    }
    return "dns:" + host;
  }

  /** Valid from yesterday, because the machines' clocks differ, for twenty years. */
  private static void generate(Path store, String alias, String subject, String... more)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-groupname", "secp256r1"));
    command.addAll(List.of("-startdate", "-1d", "-validity", "7305"));
    command.addAll(List.of("-keystore", store.toString(), "-storepass", PASSWORD));
    command.addAll(List.of("-alias", alias, "-dname", subject));
    command.addAll(List.of(more));
    Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(keytool.getInputStream().readAllBytes(), UTF_8);
    if (keytool.onExit().join().exitValue() != 0) {
      throw new IOException("keytool failed: " + output.strip());
    }
  }

  private static String pem(List<X509Certificate> certificates) throws GeneralSecurityException {
    StringBuilder all = new StringBuilder();
    for (X509Certificate each : certificates) {
      all.append(pem("CERTIFICATE", each.getEncoded()));
    }
    return all.toString();
  }

  private static String pem(String label, byte[] der) {
    String lines = Base64.getMimeEncoder(64, "\n".getBytes(US_ASCII)).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + lines + "\n-----END " + label + "-----\n";
  }
}

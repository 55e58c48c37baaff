package takt.cli.rights;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.zookeeper.common.X509Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.broker.ClientPrincipals;
import takt.broker.ClientTrust;
import takt.broker.Ensemble;
import takt.client.TaktClient;
import takt.commands.cluster.LocalCluster;
import takt.commands.cluster.LocalNode;
import takt.kafka.KafkaConnection;
import takt.platform.Access;
import takt.platform.ClientCertificate;
import takt.platform.Tls;

/** A client's certificate opens the brokers' port for clients, and no other. */
@Timeout(180)
class NoNodeTest {
  private static final String HOST = "127.0.0.1";

  @TempDir Path dir;

  @Test
  void noWorkerCoordinatorOrMetastoreLetsAClientIn() throws Exception {
    LocalCluster cluster =
        LocalCluster.up(
            dir.resolve("cluster"),
            LocalCluster.Options.workers(1).withCores(1).withTls().temporary());
    try (TaktClient takt = new TaktClient(cluster.access())) {
      Tls tls = cluster.access().tls().orElseThrow();
      SSLContext client = context(certificate(tls));
      for (LocalNode node : cluster.nodes()) {
        assertThat(letsIn(tls.jdkContext(), node.port(), 200)).as(node.id()).isTrue();
        assertThat(letsIn(client, node.port(), 4_000)).as(node.id()).isFalse();
      }
      var jobs =
          URI.create(takt.catalog().leader().orElseThrow().coordinator().http() + "/v1/jobs");
      var answer =
          HttpClient.newBuilder()
              .sslContext(client)
              .build()
              .send(HttpRequest.newBuilder(jobs).build(), HttpResponse.BodyHandlers.ofString());
      assertThat(answer.statusCode()).isEqualTo(401);
    } finally {
      cluster.down();
    }
  }

  @Test
  void aBrokerLetsItsOwnClustersClientsInAtOnePort() throws Exception {
    try (TlsBrokers brokers = new TlsBrokers(dir, 1).start(Map.of())) {
      Ensemble.Member broker = brokers.ensemble.members().get(0);
      ClientCertificate ours = certificate(brokers.tls);
      assertThat(letsIn(context(ours), broker.clientPort(), 200)).isTrue();
      for (int port : List.of(broker.controllerPort(), broker.controllerPort() + 1)) {
        assertThat(letsIn(brokers.tls.jdkContext(), port, 200)).isTrue();
        assertThat(letsIn(context(ours), port, 4_000)).isFalse();
      }

      TlsBrokers.run("cluster", "init", "--dir=" + dir.resolve("others"), "--metastore=a,b,c");
      ClientCertificate theirs =
          certificate(Access.open(dir.resolve("others")).tls().orElseThrow());
      String ourNodes = ours.chain().substring(ours.chain().lastIndexOf("-----BEGIN"));
      String theirLeaf = theirs.chain().substring(0, theirs.chain().lastIndexOf("-----BEGIN"));
      for (String chain : List.of(theirs.chain(), theirLeaf + ourNodes)) {
        var stranger = new ClientCertificate(theirs.key(), chain, ours.authority());
        assertThat(letsIn(context(stranger), broker.clientPort(), 4_000)).isFalse();
      }
    }
  }

  /** No certificate is checked when a session is resumed, and a broker's ports share a process. */
  @Test
  void aSessionFromTheClientsPortOpensNoOther() throws Exception {
    try (TlsBrokers brokers = new TlsBrokers(dir, 1).start(Map.of())) {
      Ensemble.Member broker = brokers.ensemble.members().get(0);
      assertThat(answersInResumedSession(brokers.tls.jdkContext(), brokers.ensemble)).isTrue();
      SSLContext client = context(certificate(brokers.tls));
      assertThat(answersInResumedSession(client, brokers.ensemble)).isFalse();
      assertThat(letsIn(client, broker.clientPort(), 200)).isTrue();
    }
  }

  @Test
  void aClientCannotPoseAsABroker() throws Exception {
    try (TlsBrokers brokers = new TlsBrokers(dir, 1);
        ServerSocket impostor =
            context(certificate(brokers.tls))
                .getServerSocketFactory()
                .createServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      KafkaConnection.daemon("impostor", () -> greetAll(impostor)).start();
      assertThat(letsIn(brokers.tls.jdkContext(), impostor.getLocalPort(), 200)).isFalse();
      Properties asABroker = brokers.node();
      asABroker.put("ssl.engine.factory.class", ClientTrust.class);
      asABroker.put("ssl.endpoint.identification.algorithm", "");
      asABroker.put("bootstrap.servers", HOST + ":" + impostor.getLocalPort());
      try (Admin admin = Admin.create(asABroker)) {
        assertThatThrownBy(() -> admin.listTopics().names().get())
            .hasCauseInstanceOf(SslAuthenticationException.class);
      }
    }
  }

  private static void greetAll(ServerSocket listener) {
    while (!listener.isClosed()) {
      try (Socket dialer = listener.accept()) {
        dialer.getInputStream().readAllBytes();
      } catch (IOException refused) {
        // The dialer has seen the certificate, or the test has ended.
      }
    }
  }

  /** Asks the catch-up port how the broker stands. */
  private static boolean answersInResumedSession(SSLContext context, Ensemble ensemble)
      throws IOException {
    Ensemble.Member broker = ensemble.members().get(0);
    assertThat(letsIn(context, broker.clientPort(), 500)).isTrue();
    try (Socket plain = new Socket(InetAddress.getLoopbackAddress(), broker.controllerPort() + 1);
        Socket socket =
            context.getSocketFactory().createSocket(plain, HOST, broker.clientPort(), true)) {
      var out = new DataOutputStream(socket.getOutputStream());
      out.writeByte(3);
      out.writeUTF(ensemble.clusterId());
      out.writeByte(6);
      return socket.getInputStream().read() >= 0;
    } catch (IOException refused) {
      return false;
    }
  }

  /** In TLS 1.3 a refusal comes after the handshake, so one that is let in hears nothing. */
  private static boolean letsIn(SSLContext context, int port, int waitMs) throws IOException {
    var socket = (SSLSocket) context.getSocketFactory().createSocket(HOST, port);
    try (socket) {
      socket.startHandshake();
      socket.setSoTimeout(waitMs);
      return socket.getInputStream().read() >= 0;
    } catch (SocketTimeoutException e) {
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  private static ClientCertificate certificate(Tls tls) throws IOException {
    return ClientCertificate.create(tls, ClientPrincipals.newSubject("shop"));
  }

  private SSLContext context(ClientCertificate client) throws Exception {
    Path identity = Files.writeString(dir.resolve("client.pem"), client.key() + client.chain());
    Path authority = Files.writeString(dir.resolve("ca.pem"), client.authority());
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(
        new KeyManager[] {X509Util.createKeyManager(identity.toString(), "", "PEM")},
        new TrustManager[] {
          X509Util.createTrustManager(
              authority.toString(), "", "PEM", false, false, false, false, false, true)
        },
        null);
    return context;
  }
}

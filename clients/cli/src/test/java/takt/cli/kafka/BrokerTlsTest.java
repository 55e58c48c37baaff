package takt.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.broker.Broker;
import takt.broker.BrokerOptions;
import takt.broker.BrokerProbe;
import takt.broker.BrokerTls;
import takt.broker.Ensemble;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;
import takt.platform.Access;
import takt.platform.Ports;
import takt.platform.Tls;

@Timeout(120)
class BrokerTlsTest {
  @TempDir Path dir;

  @Test
  void aBrokerOffLoopbackDoesNotStartWithoutTls() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Broker.start(options("0.0.0.0", 1, Optional.empty()), Map.of()))
        .withMessageContaining("TLS");
  }

  @Test
  void aBrokerWithTlsServesOnlyClientsWithTheClustersCertificate() throws Exception {
    Tls ours = certificates("ours");
    Tls others = certificates("others");
    try (Ports ports = new Ports(Set.of())) {
      checkWhoIsServed(options("127.0.0.1", ports.take(3), forBroker(ours)), ours, others);
    }
  }

  @Test
  void connectionsThatSayNothingShutNobodyOutAndAreEnded() throws Exception {
    Tls ours = certificates("ours");
    List<Socket> silent = new ArrayList<>();
    try (Ports ports = new Ports(Set.of())) {
      int first = ports.take(3);
      BrokerOptions options = options("127.0.0.1", first, forBroker(ours));
      try (Broker unused = Broker.start(options, Map.of())) {
        for (int i = 0; i < 300; i++) {
          silent.add(new Socket(InetAddress.getLoopbackAddress(), first + i % 3));
        }
        assertThat(BrokerProbe.alive(options.ensemble(), 0, forBroker(ours))).isTrue();
        for (Socket socket : silent) {
          socket.setSoTimeout(30_000);
          assertThatNoException().isThrownBy(() -> socket.getInputStream().readAllBytes());
        }
      }
    } finally {
      for (Socket socket : silent) {
        socket.close();
      }
    }
  }

  private static void checkWhoIsServed(BrokerOptions options, Tls ours, Tls others)
      throws Exception {
    Ensemble ensemble = options.ensemble();
    try (Broker unused = Broker.start(options, Map.of())) {
      assertThat(BrokerProbe.alive(ensemble, 0, forBroker(ours))).isTrue();
      assertThat(BrokerProbe.alive(ensemble, 0, forBroker(others))).isFalse();
      assertThat(BrokerProbe.alive(ensemble, 0, Optional.empty())).isFalse();

      Map<String, String> client = new HashMap<>();
      client.put("security.protocol", "SSL");
      client.put("ssl.truststore.type", "PEM");
      client.put("ssl.truststore.location", ours.authority().toString());
      client.put("ssl.endpoint.identification.algorithm", "");
      assertThatIOException().isThrownBy(() -> clusterId(ensemble, client));
      client.put("ssl.keystore.type", "PEM");
      client.put("ssl.keystore.location", others.identity().toString());
      assertThatIOException().isThrownBy(() -> clusterId(ensemble, client));
      client.put("ssl.keystore.location", ours.identity().toString());
      assertThat(clusterId(ensemble, client)).isEqualTo(ensemble.clusterId());
    }
  }

  private BrokerOptions options(String host, int port, Optional<BrokerTls> tls) {
    var member = new Ensemble.Member(host, port, port + 1, port + 2);
    var ensemble = new Ensemble(Ensemble.newClusterId(1), List.of(member));
    return new BrokerOptions(dir.resolve("broker"), 0, ensemble, tls, false);
  }

  private Tls certificates(String name) {
    Path folder = dir.resolve(name);
    KafkaCluster.takt("cluster", "init", "--dir=" + folder, "--metastore=a,b,c");
    return Access.open(folder).tls().orElseThrow();
  }

  private static Optional<BrokerTls> forBroker(Tls tls) {
    return Optional.of(new BrokerTls(tls.authority(), tls.identity(), tls.jdkContext()));
  }

  private static String clusterId(Ensemble ensemble, Map<String, String> settings)
      throws IOException {
    try (Topics topics = new Topics(new KafkaConnection(ensemble.bootstrap(), settings))) {
      return topics.clusterId();
    }
  }
}

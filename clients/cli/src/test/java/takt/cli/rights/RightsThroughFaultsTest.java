package takt.cli.rights;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.cli.rights.ClientRightsTest.assertDenied;
import static takt.cli.rights.ClientRightsTest.read;
import static takt.cli.rights.ClientRightsTest.send;
import static takt.cli.rights.ClientRightsTest.with;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.authenticator.DefaultKafkaPrincipalBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.broker.ClientPrincipals;

/** Clients' rights across restarts, lost disks and brokers of an earlier release. */
@Timeout(240)
class RightsThroughFaultsTest {
  @TempDir Path dir;

  @Test
  void rightsAndRevocationsOutliveRestartsAndAnEmptyDiskOnEachBroker() throws Exception {
    try (TlsBrokers brokers = new TlsBrokers(dir, 3).start(Map.of())) {
      brokers.createTopics("input");
      Properties kept = brokers.client("kept", "--write=input", "--read=input", "--group=g");
      Properties gone = brokers.client("gone", "--write=input");
      for (int index = 0; index < 3; index++) {
        brokers.stop(index);
        if (index == 0) {
          brokers.revoke("gone");
        }
        Files.move(brokers.folderOf(index), dir.resolve("lost" + index));
        brokers.start(Map.of());
        send(kept, "input", "disk " + index);
        assertDenied(() -> send(gone, "input", "forged"));
      }
      brokers.stopAll();
      brokers.start(Map.of());
      assertDenied(() -> send(gone, "input", "forged"));
      assertThat(read(kept, "g", "input", 3)).containsExactly("disk 0", "disk 1", "disk 2");
    }
  }

  @Test
  void aBrokerWithoutAnAuthorizerLetsNoClientInAndGetsNoneMade() throws Exception {
    try (TlsBrokers brokers = new TlsBrokers(dir, 1).start(Map.of())) {
      Properties client = brokers.client("early", "--write=input");
      brokers.stopAll();
      brokers.start(
          Map.of(
              "authorizer.class.name",
              "",
              "listener.name.client.ssl.engine.factory.class",
              "org.apache.kafka.common.security.ssl.DefaultSslEngineFactory"));
      assertThat(brokers.create("late", dir.resolve("late"), "--write=input").text())
          .contains("upgrade all brokers first");
      Properties hasty =
          with(with(client, "request.timeout.ms", "2000"), "default.api.timeout.ms", "5000");
      brokers.createTopics("input");
      try (Admin admin = Admin.create(hasty)) {
        assertThatThrownBy(() -> admin.deleteTopics(List.of("input")).all().get())
            .hasMessageMatching("(?s).*(SslAuthentication|Timeout)Exception.*");
      }
    }
  }

  @Test
  void aControllerWithoutAnAuthorizerTakesANodesRequestsButNotAClients() {
    var earlier = new DefaultKafkaPrincipalBuilder(null, null);
    var now = new ClientPrincipals();
    var node = new KafkaPrincipal("User", "CN=Takt node");
    var client = new KafkaPrincipal("User", ClientPrincipals.newSubject("shop"));
    assertThat(earlier.deserialize(now.serialize(node))).isEqualTo(node);
    assertThat(now.deserialize(earlier.serialize(node))).isEqualTo(node);
    assertThat(now.deserialize(now.serialize(client))).isEqualTo(client);
    assertThatThrownBy(() -> earlier.deserialize(now.serialize(client)))
        .isInstanceOf(SerializationException.class);
  }
}

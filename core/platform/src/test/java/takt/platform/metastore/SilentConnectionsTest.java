package takt.platform.metastore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.DataOutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.IOUtils;
import org.apache.zookeeper.server.quorum.auth.QuorumAuth;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthLearner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.platform.ClusterSettings.Transport;
import takt.platform.HostAndPort;
import takt.platform.ZooKeeperLogin;

class SilentConnectionsTest {
  @TempDir Path dir;

  @Test
  void aMemberIsHeardAtTheElectionsPortHoweverManySayNothing() throws Exception {
    List<Socket> silent = new ArrayList<>();
    try (TestEnsemble ensemble = new TestEnsemble(dir, Transport.LOOPBACK)) {
      int leader = ensemble.awaitAll();
      HostAndPort port =
          new MemberPorts(ensemble.access.settings().members().get(leader)).election();
      System.setProperty("zookeeper.fips-mode", "false");
      QuorumAuthLearner member =
          new SaslQuorumAuthLearner(
              true,
              QuorumAuth.QUORUM_KERBEROS_SERVICE_PRINCIPAL_DEFAULT_VALUE,
              ZooKeeperLogin.section(ensemble.access.secret()));
      for (int i = 0; i < 600; i++) {
        silent.add(new Socket(port.host(), port.port()));
        Thread.sleep(1); // The port's backlog is short, and a dial that it drops waits a second.
      }
      try (Socket socket = new Socket(port.host(), port.port())) {
        socket.setSoTimeout(60_000);
        new DataOutputStream(socket.getOutputStream()).writeLong(9); // Who dials comes first.
        assertThatNoException().isThrownBy(() -> member.authenticate(socket, port.host()));
      }
    } finally {
      silent.forEach(IOUtils::closeQuietly);
    }
  }

  /** One after another, these would hold the leader's port for over three minutes. */
  @Test
  void connectionsThatSayNothingKeepNoFollowerOut() throws Exception {
    List<Socket> silent = new ArrayList<>();
    try (TestEnsemble ensemble = new TestEnsemble(dir, Transport.LOOPBACK)) {
      int leader = ensemble.awaitAll();
      int follower = (leader + 1) % 3;
      ensemble.kill(follower);
      MemberPorts ports = new MemberPorts(ensemble.access.settings().members().get(leader));
      for (int i = 0; i < 20; i++) {
        silent.add(new Socket(ports.quorum().host(), ports.quorum().port()));
      }
      ensemble.start(follower);
      ensemble.awaitAll();

      // One that does not prove the secret is still hung up on, and is told nothing of the history.
      try (Socket stranger = new Socket(ports.quorum().host(), ports.quorum().port())) {
        stranger.setSoTimeout(60_000);
        stranger.getOutputStream().write(new byte[8]);
        stranger.shutdownOutput();
        assertThat(stranger.getInputStream().readAllBytes()).hasSizeLessThan(32);
      }
    } finally {
      silent.forEach(IOUtils::closeQuietly);
    }
  }
}

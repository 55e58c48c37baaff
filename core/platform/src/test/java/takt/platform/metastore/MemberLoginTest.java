package takt.platform.metastore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthServer;
import org.junit.jupiter.api.Test;
import takt.platform.Secret;
import takt.platform.ZooKeeperLogin;

class MemberLoginTest {
  private static final String FIPS_MODE = "zookeeper.fips-mode";

  private final Secret secret = Secret.generate();
  private final MemberLogin login = new MemberLogin(secret);

  @Test
  void onlyTheMemberThatWasMeantIsLinked() throws IOException {
    assertThat(verdicts(login.dialer(() -> 2), login.acceptor(2))).containsOnly(true);
    assertThat(verdicts(login.dialer(() -> 2), login.acceptor(3))).containsOnly(false);
  }

  @Test
  void anotherSecretIsRefused() throws IOException {
    MemberLogin stranger = new MemberLogin(Secret.generate());
    assertThat(verdicts(stranger.dialer(() -> 2), login.acceptor(2))).containsOnly(false);
  }

  @Test
  void eitherEndMayHaveZooKeepersOwnLogin() throws IOException {
    String section = ZooKeeperLogin.section(secret);
    System.setProperty(FIPS_MODE, "false");
    try {
      assertThat(verdicts(new SaslQuorumAuthLearner(true, "any/any", section), login.acceptor(2)))
          .containsOnly(true);
      assertThat(verdicts(login.dialer(() -> 2), new SaslQuorumAuthServer(true, section, Set.of())))
          .containsOnly(true);
    } finally {
      System.clearProperty(FIPS_MODE);
    }
  }

  /** Whether each end takes the connection. */
  private static List<Boolean> verdicts(QuorumAuthLearner dialer, QuorumAuthServer acceptor)
      throws IOException {
    try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<Boolean> accepted =
          CompletableFuture.supplyAsync(
              () -> {
                try (Socket socket = port.accept()) {
                  acceptor.authenticate(
                      socket,
                      new DataInputStream(new BufferedInputStream(socket.getInputStream())));
                  return true;
                } catch (IOException e) {
                  return false;
                }
              });
      try (Socket socket = new Socket(port.getInetAddress(), port.getLocalPort())) {
        dialer.authenticate(socket, "any");
      } catch (IOException e) {
        return List.of(false, accepted.join());
      }
      return List.of(true, accepted.join());
    }
  }
}

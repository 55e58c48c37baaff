package takt.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReservedPortsTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @Test
  void aServerMayComeAndGoOnAReservedPort() throws IOException {
    int port = ReservedPorts.take();
    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(() -> new Socket(LOOPBACK, port).close())
          .isInstanceOf(ConnectException.class);
      try (ServerSocket server = new ServerSocket(port, 1, LOOPBACK);
          Socket client = new Socket(LOOPBACK, port);
          Socket accepted = server.accept()) {
        assertThat(accepted.getPort()).isEqualTo(client.getLocalPort());
      }
    }
  }

  @Test
  void nobodyWhoAsksForAFreePortGetsAReservedOne() throws IOException {
    Set<Integer> reserved = new HashSet<>();
    for (int i = 0; i < 100; i++) {
      assertThat(reserved.add(ReservedPorts.take())).isTrue();
    }
    for (int i = 0; i < 2_000; i++) {
      try (ServerSocket other = new ServerSocket(0, 1, LOOPBACK)) {
        assertThat(reserved).doesNotContain(other.getLocalPort());
      }
    }
  }
}

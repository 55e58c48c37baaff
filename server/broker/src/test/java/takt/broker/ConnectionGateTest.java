package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.PlaintextChannelBuilder;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ConnectionGateTest {
  private static final byte[] REQUEST = {0, 0, 0, 1, 7};
  private final Queue<Runnable> readings = new ArrayDeque<>();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acceptingGoesOnDuringALookUpAndKafkaReadsOnlyWhatIsLetIn(boolean letIn, @TempDir Path empty)
      throws IOException {
    var peers = new LoopbackPeers(empty, address -> letIn, readings::add);
    var plain = new PlaintextChannelBuilder(null);
    plain.configure(Map.of());
    try (var listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var client = new Socket(InetAddress.getLoopbackAddress(), port(listener));
        var unused = doors(port(listener), peers);
        var metrics = new Metrics();
        var selector = new Selector(-1, metrics, Time.SYSTEM, "test", plain, new LogContext())) {
      client.getOutputStream().write(REQUEST);
      SocketChannel accepted = listener.accept();
      accepted.configureBlocking(false);
      while (accepted.socket().getInputStream().available() < REQUEST.length) {
        Thread.onSpinWait();
      }
      ConnectionGate.accepted(accepted);
      selector.register("client", accepted);
      ConnectionGate.poll(selector, 0);
      assertThat(selector.completedReceives()).as("before the verdict").isEmpty();

      while (!readings.isEmpty()) {
        readings.remove().run();
      }
      while (selector.completedReceives().isEmpty() && selector.disconnected().isEmpty()) {
        ConnectionGate.poll(selector, 100);
      }
      assertThat(selector.completedReceives()).hasSize(letIn ? 1 : 0);
    }
  }

  private static ConnectionGate doors(int port, LoopbackPeers peers) {
    return new ConnectionGate(
        new Ensemble.Member("127.0.0.1", port, 1, 2), Optional.of(peers), () -> true);
  }

  private static int port(ServerSocketChannel listener) {
    return listener.socket().getLocalPort();
  }
}

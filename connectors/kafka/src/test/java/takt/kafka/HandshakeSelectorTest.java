package takt.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HandshakeSelectorTest {
  @Test
  void aSilentTlsHandshakeLastsAsLongAsTheBrokersAreKnownToNeed() throws Exception {
    var settings = Map.of("security.protocol", "SSL", "socket.connection.setup.timeout.ms", "1");
    var config = new KafkaConnection("127.0.0.1:1", settings).wireConfig();
    AtomicLong neededMs = new AtomicLong(600_000);
    try (var broker = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        var metrics = new Metrics();
        var selector = new HandshakeSelector(config, metrics, new LogContext(), neededMs::get)) {
      selector.connect("0", (InetSocketAddress) broker.getLocalSocketAddress(), -1, -1);
      for (int polls = 0; polls < 10; polls++) {
        selector.poll(10);
        assertThat(selector.disconnected()).isEmpty();
      }
      neededMs.set(0);
      selector.poll(10);
      assertThat(selector.disconnected()).containsOnlyKeys("0");
    }
  }
}

package takt.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.knownbugs.KnownBug;

/** A client without TLS meets a broker that has it. */
@Timeout(120)
class TlsAlertTest {
  private static final byte[] ALERT = {0x15, 3, 3, 0, 2, 2, 0x50};
  private static final String CLIENT = "meets-tls";
  private static final long MOST_BYTES = 100 << 20;

  @Test
  @KnownBug(id = "N243", failsWith = "bytes that the client has taken")
  void itDoesNotTakeTheAlertForTheSizeOfAnAnswer() throws Exception {
    try (ServerSocket broker = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + broker.getLocalPort();
      Admin admin = new KafkaConnection(address, Map.of("client.id", CLIENT)).admin();
      try {
        for (int tries = 0; tries < 10 && allocatedBytes() < MOST_BYTES; tries++) {
          try (Socket connection = broker.accept()) {
            connection.getOutputStream().write(ALERT);
            connection.shutdownOutput();
            connection.getInputStream().readAllBytes();
          } catch (SocketException reset) {
            // The client has closed with bytes unread.
          }
        }
        assertThat(allocatedBytes()).as("bytes that the client has taken").isLessThan(MOST_BYTES);
      } finally {
        admin.close(Duration.ZERO);
      }
    }
  }

  private static long allocatedBytes() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().endsWith(CLIENT))
        .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.getId()))
        .sum();
  }
}

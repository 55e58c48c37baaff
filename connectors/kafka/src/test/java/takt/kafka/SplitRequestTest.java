package takt.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(120)
class SplitRequestTest {
  /** ApiVersions, in version 0 and without a client's name. */
  private static final byte[] REQUEST = HexFormat.of().parseHex("0000000a0012000000000001ffff");

  private static final Duration DELAYED_ACK = Duration.ofMillis(40);

  /** Linux acknowledges a connection's first few segments at once anyway. */
  private static final int FIRST_FEW = 20;

  @Test
  @EnabledOnOs(OS.LINUX)
  void aRequestInTwoWritesDoesNotWaitForADelayedAcknowledgement() throws IOException {
    String[] address = SharedBroker.BOOTSTRAP.split(":", 2);
    try (Socket socket = new Socket(address[0], Integer.parseInt(address[1]))) {
      int quick = 0;
      for (int round = 0; round < FIRST_FEW + 200 && quick < 20; round++) {
        long startNanos = System.nanoTime();
        socket.getOutputStream().write(REQUEST, 0, 6);
        socket.getOutputStream().write(REQUEST, 6, REQUEST.length - 6);
        DataInputStream answer = new DataInputStream(socket.getInputStream());
        answer.skipNBytes(answer.readInt());
        if (round >= FIRST_FEW && System.nanoTime() - startNanos < DELAYED_ACK.toNanos() / 2) {
          quick++;
        }
      }
      assertThat(quick).isEqualTo(20);
    }
  }
}

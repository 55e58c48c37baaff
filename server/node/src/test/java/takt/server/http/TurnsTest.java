package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import takt.platform.Daemons;
import takt.platform.HostAndPort;

class TurnsTest {
  @Test
  void aClientThatStopsReadingLosesItsTurnToOneThatWaits() throws Exception {
    Turns turns = new Turns(1, Duration.ofSeconds(2), "no turn");
    CompletableFuture<IOException> cut = new CompletableFuture<>();
    WebServer server = new WebServer("test", HostAndPort.loopback(0), Optional.empty());
    BlockingExchange.Handler endless =
        exchange -> {
          try (Turns.Turn turn = turns.take()) {
            exchange.sendResponseHeaders(200, 0);
            OutputStream out = turn.watch(exchange.getResponseBody());
            while (true) {
              out.write(new byte[1 << 20]);
            }
          } catch (IOException e) {
            cut.complete(e);
            Thread.interrupted();
          }
        };
    server.start(
        new WebServer.Handlers(
            head -> Optional.empty(), endless, task -> Daemons.start("test", task)));
    try (Socket client = new Socket()) {
      client.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port()));
      client.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(client.getInputStream().read()).isEqualTo('H');
      turns.take().close();
      assertThat(cut.get()).isNotNull();
    } finally {
      server.close();
    }
  }

  @Test
  void aTurnThatIsNotWaitingForItsClientIsKept() {
    Turns turns = new Turns(1, Duration.ofMillis(300), "no turn");
    try (Turns.Turn unused = turns.take()) {
      assertThatThrownBy(turns::take).hasMessage("no turn");
    }
  }
}

package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TurnsTest {
  @Test
  void aClientThatStopsReadingLosesItsTurnToOneThatWaits() throws Exception {
    Turns turns = new Turns(1, Duration.ofSeconds(2), "no turn");
    CompletableFuture<IOException> cut = new CompletableFuture<>();
    HttpApi.configureServers();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1);
    server.createContext(
        "/",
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
        });
    server.start();
    try (Socket client = new Socket()) {
      client.connect(server.getAddress());
      client.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(client.getInputStream().read()).isEqualTo('H');
      turns.take().close();
      assertThat(cut.get()).isNotNull();
    } finally {
      server.stop(0);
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

package takt.connectors.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A registry that answers some requests with 429. */
class LimitedRegistryTest {
  private static final int VERSIONS = 12;

  private final AtomicInteger calls = new AtomicInteger();
  private HttpServer server;

  private Registry refusing(IntPredicate isRefused) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String last = exchange.getRequestURI().getPath().replaceAll(".*/", "");
          int version = last.equals("latest") ? VERSIONS : Integer.parseInt(last);
          int status =
              isRefused.test(calls.incrementAndGet()) ? 429 : version > VERSIONS ? 404 : 200;
          String body =
              status == 200
                  ? "{\"id\":%d,\"version\":%d,\"schema\":\"s\"}".formatted(100 + version, version)
                  : "{\"error_code\":%d02}".formatted(status);
          exchange.getResponseHeaders().add("Retry-After", "0");
          exchange.sendResponseHeaders(status, body.length());
          try (var out = exchange.getResponseBody()) {
            out.write(body.getBytes(UTF_8));
          }
        });
    server.start();
    return new Registry(
        List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())), null, null);
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aHistoryThatIsLongerThanTheLimitIsReadWithoutBeginningAgain() throws IOException {
    Registry registry = refusing(call -> call % 5 == 0);

    assertThat(registry.idsBefore(100 + VERSIONS, "s"))
        .hasSize(VERSIONS - 1)
        .startsWith(101)
        .isSorted();
    assertThat(calls).as("14 requests, and a repeat of each that was refused").hasValue(17);
  }

  @Test
  void oneThatRefusesAllIsNamed() throws IOException {
    Registry registry = refusing(call -> true);
    assertThatThrownBy(() -> registry.latest("s")).hasMessageContaining("429");
  }
}

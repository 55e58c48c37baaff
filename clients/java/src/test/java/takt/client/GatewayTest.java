package takt.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.platform.HostAndPort;

/** Each stand-in for a gateway gives its statuses in turn, and then the last one for ever. */
@Timeout(60)
class GatewayTest {
  private static final int HANGS_UP = 0;
  private static final int SILENT = 1;
  private static final String ROWS = "{\"decisions\":[{\"decision\":\"APPROVE\"}],\"rejects\":[]}";

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> keys = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {HANGS_UP, SILENT, 429, 503, 504})
  void aCallGoesOnToTheNextGatewayWithTheSameKey(int first) throws IOException {
    try (Gateway gateway = Gateway.connect(List.of(serve(first), serve(200)), "t")) {
      assertThat(gateway.decide("pay", "k", "{}")).isEqualTo(new Decision(7, 7, 7, ROWS));
    }
    assertThat(keys).containsExactly("k", "k");
  }

  @ParameterizedTest
  @CsvSource({"409, 1", "422, 1"})
  void aRefusalEndsACallThatHasStoredNothing(int status, int tries) throws IOException {
    try (Gateway gateway = Gateway.connect(List.of(serve(status), serve(status)), "t")) {
      assertThatThrownBy(() -> gateway.decide("pay", "k", "{}"))
          .isInstanceOfSatisfying(DecideException.class, e -> assertThat(e.isOpen()).isFalse())
          .hasMessage("" + status);
    }
    assertThat(keys).hasSize(tries);
  }

  @Test
  void aCallThatIsRefusedUntilItsPatienceEndsHasStoredNothing() throws IOException {
    try (Gateway gateway = Gateway.connect(List.of(serve(429), serve(429)), "t")) {
      assertThatThrownBy(gateway.decideAsync("pay", "", "k", "{}", Duration.ofSeconds(6))::join)
          .cause()
          .isInstanceOfSatisfying(DecideException.class, e -> assertThat(e.isOpen()).isFalse())
          .hasMessage("429");
    }
    assertThat(keys).hasSizeBetween(4, 20).containsOnly("k");
  }

  @Test
  void aRefusalDoesNotHideThatAnEarlierTryMayHaveBeenStored() throws IOException {
    CompletableFuture<Decision> call;
    try (Gateway gateway = Gateway.connect(List.of(serve(504, 429)), "t")) {
      call = gateway.decideAsync("pay", "", "k", "{}", Duration.ofMinutes(5));
      while (keys.size() < 3) {
        Waits.sleep(10);
      }
    }
    assertThatThrownBy(call::join)
        .cause()
        .isInstanceOfSatisfying(DecideException.class, e -> assertThat(e.isOpen()).isTrue());
  }

  @Test
  void theManualsExampleGetsItsRow() throws IOException {
    List<String> urls = List.of(serve(200));
    String token = "t";
    String json = "{}";
    try (Gateway gateway = Gateway.connect(urls, token)) {
      Decision decision = gateway.decide("pay", "payment-17", json);
      String verdict = decision.rows("decisions").get(0).get("decision").asText();
      assertThat(verdict).isEqualTo("APPROVE");
      assertThat(decision.rejection()).isEmpty();
    }
  }

  @Test
  void aCallOutlastsARoundOfRefusals() throws IOException {
    try (Gateway gateway = Gateway.connect(List.of(serve(503, 200, 429, 200)), "t")) {
      assertThat(gateway.decide("pay", "k", "{}")).isEqualTo(new Decision(7, 7, 7, ROWS));
      assertThat(catchThrowable(() -> gateway.decide("pay", "l", "{}")))
          .as("the failure after one round of 429")
          .isNull();
    }
  }

  @Test
  void oneTimeoutEndsAllConnectionsThatWereIdleByThen() throws IOException {
    int burst = 64;
    Set<InetSocketAddress> forgotten = ConcurrentHashMap.newKeySet();
    Phaser allOpen = new Phaser(burst);
    String url =
        serve(
            caller -> {
              if (forgotten.size() == burst) {
                return forgotten.contains(caller) ? SILENT : 200;
              }
              forgotten.add(caller);
              allOpen.arriveAndAwaitAdvance();
              return 200;
            });
    try (Gateway gateway = Gateway.connect(List.of(url), "t")) {
      Stream.generate(() -> gateway.decideAsync("pay", "", "k", "{}", Duration.ofSeconds(30)))
          .limit(burst)
          .toList()
          .forEach(CompletableFuture::join);
      keys.clear();
      assertThat(gateway.decide("pay", "l", "{}").json()).isEqualTo(ROWS);
    }
    assertThat(keys).hasSizeBetween(1, 2);
  }

  private String serve(int... statuses) throws IOException {
    AtomicInteger requests = new AtomicInteger();
    return serve(caller -> statuses[Math.min(statuses.length - 1, requests.getAndIncrement())]);
  }

  private String serve(ToIntFunction<InetSocketAddress> statusFor) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 128);
    server.setExecutor(task -> new Thread(task).start());
    server.createContext(
        "/v1/decide/pay",
        exchange -> {
          keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
          int status = statusFor.applyAsInt(exchange.getRemoteAddress());
          if (status == HANGS_UP) {
            throw new IOException("hangs up");
          } else if (status != SILENT) {
            Stream.of(Decision.BATCH_HEADER, Decision.PARTITION_HEADER, Decision.OFFSET_HEADER)
                .forEach(name -> exchange.getResponseHeaders().add(name, "7"));
            exchange.sendResponseHeaders(status, 0);
            exchange
                .getResponseBody()
                .write((status == 200 ? ROWS : "{\"error\":\"" + status + "\"}").getBytes(UTF_8));
            exchange.close();
          }
        });
    server.start();
    servers.add(server);
    return "http://" + HostAndPort.loopback(server.getAddress().getPort());
  }
}

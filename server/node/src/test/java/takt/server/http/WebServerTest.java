package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.client.NoRoomException;
import takt.platform.Daemons;
import takt.platform.HostAndPort;

/** A path that starts with /call takes no thread. Both kinds answer with their body's length. */
@Timeout(60)
class WebServerTest {
  private static final int BUDGET_BYTES = 256 << 20;

  private final BlockingQueue<Call> held = new LinkedBlockingQueue<>();
  private WebServer server;

  @BeforeEach
  void start() throws IOException {
    server =
        new WebServer(
            "test", HostAndPort.loopback(0), Optional.empty(), new ByteBudget(BUDGET_BYTES));
    Call.Handler calls =
        (call, body) -> {
          if (call.path().equals("/call/held")) {
            held.add(call);
          } else if (call.path().endsWith("/where")) {
            call.reply("[\"" + call.path() + "\"]", Map.of());
          } else {
            call.reply("[" + body.length + "]", Map.of());
          }
        };
    server.start(
        new WebServer.Handlers(
            head -> Call.pathOf(head).startsWith("/call") ? Optional.of(calls) : Optional.empty(),
            exchange ->
                Request.reply(
                    exchange, 200, List.of(exchange.getRequestBody().readAllBytes().length)),
            task -> Daemons.start("test", task)));
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void requestsThatComeTogetherAreAnsweredInOrderAlsoAfterTheClientsEnd() throws IOException {
    String chunked =
        "POST /call HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n";

    assertThat(
            send(
                post("/other", 1)
                    + post("/call", 2)
                    + chunked
                    + post("/other", 600_000)
                    + post("/call", 5)))
        .containsSubsequence("[1]", "[2]", "[3]", "[600000]", "[5]");
  }

  @Test
  void aBodyThatIsRefusedIsPassedOverAndTakesNoRoom() throws IOException {
    String chunked =
        "POST /call HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n200000\r\n"
            + "x".repeat(2 << 20)
            + "\r\n0\r\n\r\n";

    assertThat(send(post("/call", 2 << 20) + chunked + post("/call", 4)))
        .containsSubsequence(" 413 ", " 413 ", "[4]");
    while (server.budget.usedBytes() > 0 && !Thread.currentThread().isInterrupted()) {
      Thread.onSpinWait(); // The server hears of the connection's end after its client.
    }
    assertThat(server.budget.usedBytes()).isZero();
  }

  @Test
  void aCallMayHaveAWholeUrlAsProxiesSendIt() throws IOException {
    assertThat(send(post("http://host:1/call/where?to=http://a/b", 0)))
        .contains("[\"/call/where\"]");
    assertThat(send(post("/call/where?to=http://a/b", 0))).contains("[\"/call/where\"]");
  }

  @Test
  void whatIsNotHttpIsToldSo() throws IOException {
    assertThat(send("hello\r\n\r\n")).contains(" 400 ", "not valid HTTP");
    assertThat(send("GET /%zz HTTP/1.1\r\n\r\n")).contains(" 400 ");
    assertThat(send("POST /call HTTP/1.1\r\nContent-Length: -1\r\n\r\n")).contains(" 400 ");
    assertThat(send("POST /call HTTP/1.1\r\nContent-Length: 9\r\n\r\nshort")).isEmpty();
  }

  @Test
  void callsWaitWithoutThreads() throws Exception {
    int threadsBefore = Thread.activeCount();
    List<Socket> sockets = new ArrayList<>();
    List<Call> calls = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.port()));
      sockets.get(i).getOutputStream().write(post("/call/held", 1).getBytes(UTF_8));
      calls.add(held.take());
    }
    assertThat(Thread.activeCount()).isLessThan(threadsBefore + 100);

    calls.forEach(call -> call.refuse(new HttpError(429, "no")));
    for (Socket socket : sockets) {
      try (socket) {
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith(" 429");
      }
    }
  }

  private static String post(String path, int bodyBytes) {
    return "POST "
        + path
        + " HTTP/1.1\r\nContent-Length: "
        + bodyBytes
        + "\r\n\r\n"
        + "x".repeat(bodyBytes);
  }

  private String send(String requests) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void anAnswerHasItsRoomUntilTheClientHasTakenIt() throws Exception {
    String large = "1".repeat(BUDGET_BYTES / 8);
    try (Socket first = new Socket(InetAddress.getLoopbackAddress(), server.port());
        Socket second = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      first.getOutputStream().write(post("/call/held", 1).getBytes(UTF_8));
      held.take().reply(large, Map.of());
      second.getOutputStream().write(post("/call/held", 1).getBytes(UTF_8));
      Call waiting = held.take();
      assertThatThrownBy(() -> waiting.reply(large, Map.of())).isInstanceOf(NoRoomException.class);

      first.shutdownOutput();
      assertThat(first.getInputStream().readAllBytes().length).isGreaterThan(large.length());
      waiting.reply(large, Map.of());
    }
  }

  @Test
  void anAnswerThatNobodyReadsIsCutOnceOthersNeedItsRoom() throws Exception {
    try (Socket deaf = new Socket()) {
      deaf.setReceiveBufferSize(4096);
      deaf.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port()));
      deaf.getOutputStream().write(post("/call/held", 1).getBytes(UTF_8));
      held.take().reply("1".repeat(6 << 20), Map.of());

      var other = server.budget.share(Duration.ofMinutes(1)).lease();
      server.ofConnections.lease().reserve(50 << 20);
      other.reserve(180 << 20);
      assertThat(server.budget.usedBytes()).isEqualTo(230 << 20);
    }
  }

  @Test
  void tooManyHeadersAreRefused() throws IOException {
    String request = "GET /other HTTP/1.1\r\n%s\r\n";
    assertThat(send(request.replace("%s", "a:b\r\n".repeat(FewHeaders.MAX_HEADERS))))
        .contains(" 200 ");
    assertThat(send(request.replace("%s", "a:b\r\n".repeat(FewHeaders.MAX_HEADERS + 1))))
        .contains(" 431 ");
  }

  @Test
  void withoutRoomOnlyUsualHeadersAreRead() throws IOException {
    for (long left = BUDGET_BYTES; left > 0; left -= ByteBudget.SMALL_BYTES) {
      server.budget.share(Duration.ZERO).lease().reserve(ByteBudget.SMALL_BYTES);
    }
    assertThat(send("GET /other HTTP/1.1\r\nHost: a\r\n\r\n")).contains(" 200 ");
    assertThat(send(post("/call", 2))).contains(" 429 ");
    assertThat(send(post("/other", 600_000))).contains(" 200 ");

    while (server.budget.usedBytes() > BUDGET_BYTES) {
      Thread.onSpinWait(); // The server hears of that connection's end after its client.
    }
    server.ofConnections.lease().reserve(BUDGET_BYTES / 8);
    assertThat(send("POST /call/held HTTP/1.1\r\n" + "a:b\r\n".repeat(200) + "\r\n")).isEmpty();
  }
}

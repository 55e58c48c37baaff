package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.base.Roster;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.NotLeaderException;
import takt.platform.Access;
import takt.platform.ClusterSettings;
import takt.server.ingest.Ingest;

/** What a standby refuses by itself, over TLS. Its metastore is a socket that never answers. */
@Timeout(60)
class GuardsTest {
  private static final ClusterView VIEW_OF_EPOCH_1 =
      new ClusterView(1, 0, Roster.EMPTY, Map.of(), List.of(), List.of(), 0, 0);

  private static ServerSocket metastore;
  private static Access access;
  private static HttpApi api;
  private static HttpClient http;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    metastore = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    ClusterSettings settings =
        new ClusterSettings(
            "127.0.0.1:" + metastore.getLocalPort(), 3, ClusterSettings.Transport.TLS);
    access = Access.create(folder.resolve("cluster"), settings, List.of());
    api = HttpApi.bind(access, "standby", "127.0.0.1", "127.0.0.1", 0);
    api.routes()
        .add(
            "GET",
            "/breaks",
            request -> {
              request.stream("text/plain").write(new byte[100_000]);
              throw new TaktException("overtaken");
            });
    api.start(answering(CompletableFuture.failedFuture(new NotLeaderException())));
    http = HttpClient.newBuilder().sslContext(access.tls().orElseThrow().jdkContext()).build();
  }

  private static Admin answering(CompletableFuture<?> answer) {
    return (Admin)
        Proxy.newProxyInstance(
            Admin.class.getClassLoader(),
            new Class<?>[] {Admin.class},
            (self, method, arguments) -> answer);
  }

  @AfterAll
  static void stop() throws IOException {
    api.close();
    metastore.close();
  }

  private static HttpResponse<String> send(
      String method, String path, String authorization, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(api.url() + path))
            .header("Authorization", authorization)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    return http.send(request, HttpResponse.BodyHandlers.ofString());
  }

  private static String bearer() {
    return "Bearer " + access.secret().token();
  }

  @Test
  void unfinishedRequestsShutNobodyOut() throws Exception {
    try (var unused = new UnfinishedRequests(URI.create(api.url()).getPort(), 3000)) {
      assertThat(send("GET", "/health", "", "").statusCode()).isEqualTo(200);
      assertThat(send("GET", "/unknown", bearer(), "").statusCode()).isEqualTo(404);
    }
  }

  @Test
  void anAnswerThatMayBreakOffIsRefusedInHttp10() throws Exception {
    URI uri = URI.create(api.url());
    try (var socket =
        access
            .tls()
            .orElseThrow()
            .jdkContext()
            .getSocketFactory()
            .createSocket(uri.getHost(), uri.getPort())) {
      socket
          .getOutputStream()
          .write(
              ("GET /breaks HTTP/1.0\r\nAuthorization: " + bearer() + "\r\n\r\n").getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith(" 505");
    }
  }

  @Test
  void aCoordinatorWithoutTheMetastoreNeitherLeadsNorIsReady() throws Exception {
    try (HttpApi leader = leaderOfEpoch1()) {
      var request = HttpRequest.newBuilder(URI.create(leader.url() + "/health/leader")).build();

      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).statusCode())
          .isEqualTo(503);
      assertThat(leader.whyCutOff()).contains("metastore");
    }
  }

  @Test
  void norDoesItTakeInputByWhatItKnowsOfTheJobs() throws Exception {
    try (HttpApi leader = leaderOfEpoch1()) {
      assertThat(ingestAt(leader).statusCode()).isEqualTo(429);
    }
  }

  /** The handler's own route stands in front, since this test's metastore never answers. */
  @Test
  void aLeaderOfAnEarlierEpochTakesNoInput() throws Exception {
    AtomicLong latest = new AtomicLong(1);
    Admin deposed = answering(CompletableFuture.completedFuture(VIEW_OF_EPOCH_1));
    try (HttpApi leader = HttpApi.bind(access, "leader", "127.0.0.1", "127.0.0.1", 0);
        Ingest ingest =
            new Ingest(deposed, leader.client(), patience -> OptionalLong.of(latest.get()))) {
      ingest.addTo(leader.routes());
      leader.start(deposed);
      assertThat(ingestAt(leader).body()).contains("has no job");

      latest.set(2);
      assertThat(ingestAt(leader).body()).contains("no coordinator leads");
    }
  }

  @Test
  void oneJobsSlowSendersLeaveAnotherItsPlaces() throws Exception {
    URI uri = URI.create(api.url());
    String head =
        "POST /v1/ingest/slow HTTP/1.1\r\nContent-Length: 9\r\nAuthorization: %s\r\n\r\n{"
            .formatted(bearer());
    Semaphore refused = new Semaphore(0);
    List<Socket> senders = new ArrayList<>();
    try {
      for (int i = 0; i < 140; i++) {
        Socket sender =
            access
                .tls()
                .orElseThrow()
                .jdkContext()
                .getSocketFactory()
                .createSocket(uri.getHost(), uri.getPort());
        senders.add(sender);
        sender.getOutputStream().write(head.getBytes(UTF_8));
        Scanner answer = new Scanner(sender.getInputStream(), UTF_8);
        new Thread(() -> refused.release(answer.findWithinHorizon(" 429", 12) == null ? 0 : 1))
            .start();
      }
      refused.acquire(140 - 32);

      assertThat(ingestAt(api).body()).contains("the metastore does not answer");
    } finally {
      for (Socket sender : senders) {
        sender.close();
      }
    }
  }

  @Test
  void aBrowserWhoseTokenCannotBeCheckedGetsAPageThatTriesAgain() throws Exception {
    HttpRequest page =
        HttpRequest.newBuilder(URI.create(api.url() + "/"))
            .headers("Authorization", "Bearer takt_any", "Accept", "text/html")
            .build();
    HttpResponse<String> answer = http.send(page, HttpResponse.BodyHandlers.ofString());

    assertThat(answer.statusCode()).isEqualTo(503);
    assertThat(answer.headers().firstValue("Refresh")).isPresent();
    assertThat(answer.body()).startsWith("<!doctype html>").contains("metastore");
  }

  @Test
  void norDoesItCallItselfTheLeaderInItsMetrics() throws Exception {
    Admin deposed = answering(CompletableFuture.completedFuture(VIEW_OF_EPOCH_1));
    try (HttpApi leader = HttpApi.bind(access, "leader", "127.0.0.1", "127.0.0.1", 0)) {
      new WatchRoutes(deposed, leader.client(), new MetastorePulse(() -> 2), () -> "", Map::of)
          .addTo(leader.routes());
      leader.start(deposed);
      HttpRequest scrape =
          HttpRequest.newBuilder(URI.create(leader.url() + "/metrics"))
              .header("Authorization", bearer())
              .build();

      assertThat(http.send(scrape, HttpResponse.BodyHandlers.ofString()).body())
          .contains("\ntakt_leader 0\n");
    }
  }

  private static HttpApi leaderOfEpoch1() {
    HttpApi leader = HttpApi.bind(access, "leader", "127.0.0.1", "127.0.0.1", 0);
    leader.start(answering(CompletableFuture.completedFuture(VIEW_OF_EPOCH_1)));
    return leader;
  }

  private static HttpResponse<String> ingestAt(HttpApi leader) throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create(leader.url() + "/v1/ingest/a"))
            .header("Authorization", bearer())
            .POST(HttpRequest.BodyPublishers.ofString("{}"))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  /** The API's port stands for a member, since it too waits for a TLS handshake. */
  @Test
  void statusWithoutCertificatesIsAnError() {
    String member = URI.create(api.url()).getAuthority();
    var plain = new ClusterSettings(member, 3, ClusterSettings.Transport.LOOPBACK);
    try (var client =
        new TaktClient(new Access(plain, access.secret(), Optional.empty(), Optional.empty()))) {
      assertThatThrownBy(client::status).hasMessageContaining("the cluster uses TLS");
    }
  }

  @Test
  void onlyTheHealthChecksNeedNoSecret() throws Exception {
    for (String path :
        List.of(
            "/",
            "/status.js",
            "/metrics",
            "/v1/status",
            "/v1/jobs/a/batches",
            "/health/../metrics",
            "/unknown")) {
      for (String wrong : List.of("", "Bearer", bearer() + "0", "Basic !")) {
        assertThat(send("GET", path, wrong, "").statusCode()).as(path).isEqualTo(401);
      }
    }
    assertThat(send("GET", "/health", "", "").statusCode()).isEqualTo(200);
    assertThat(send("GET", "/health/leader", "", "").statusCode()).isEqualTo(503);
  }

  @Test
  void aBrowsersPasswordCannotChangeAnything() throws Exception {
    String basic =
        "Basic "
            + Base64.getEncoder().encodeToString(("me:" + access.secret().token()).getBytes(UTF_8));
    assertThat(send("GET", "/status.js", basic, "").statusCode()).isEqualTo(200);
    assertThat(send("POST", "/v1/jobs/a/cancel", basic, "").statusCode()).isEqualTo(401);
  }

  @Test
  void anOversizedBodyIsRefusedBeforeItIsSent() throws IOException {
    try (Socket socket =
        access
            .tls()
            .orElseThrow()
            .jdkContext()
            .getSocketFactory()
            .createSocket("127.0.0.1", URI.create(api.url()).getPort())) {
      String head =
          "POST /v1/jobs HTTP/1.1\r\nAuthorization: "
              + bearer()
              + "\r\nContent-Length: 9000000000\r\n\r\n";
      socket.getOutputStream().write(head.getBytes(UTF_8));
      assertThat(
              new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine())
          .contains(" 413 ");
    }
  }

  @Test
  void requestsThatWaitLeaveRoomForTheOthers() throws Exception {
    List<CompletableFuture<HttpResponse<String>>> waiting = new ArrayList<>();
    CountDownLatch begun = new CountDownLatch(128);
    CompletableFuture<Void> outage = new CompletableFuture<>();
    api.routes()
        .add(
            "GET",
            "/waits",
            request -> {
              begun.countDown();
              outage.join();
              request.reply(200, "");
            });
    HttpRequest waits =
        HttpRequest.newBuilder(URI.create(api.url() + "/waits"))
            .header("Authorization", bearer())
            .build();
    try {
      for (int i = 0; i < 128; i++) {
        waiting.add(http.sendAsync(waits, HttpResponse.BodyHandlers.ofString()));
      }
      begun.await();
      assertThat(send("GET", "/waits", bearer(), "").body()).contains("was not begun");
      assertThat(send("GET", "/health", "", "").statusCode()).isEqualTo(200);
      assertThat(send("POST", "/v1/jobs", bearer(), "null").statusCode()).isEqualTo(400);
      assertThat(send("GET", "/v1/jobs/a/batches?x", bearer(), "").statusCode()).isEqualTo(400);
    } finally {
      outage.complete(null);
    }
    waiting.forEach(answer -> assertThat(answer.join().statusCode()).isEqualTo(200));
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/jobs, jar, 400, lacks",
    "/v1/jobs, nme, 400, unknown key",
    "/v1/jobs/a/weights, refit, 413, limit"
  })
  void aLargeBodyOfUnknownLengthIsReadUpToItsLimit(
      String path, String key, int status, String message) throws Exception {
    byte[] body = ("{\"" + key + "\": \"" + "A".repeat(1 << 20) + "\"}").getBytes(UTF_8);
    HttpResponse<String> answer =
        http.send(
            HttpRequest.newBuilder(URI.create(api.url() + path))
                .header("Authorization", bearer())
                .POST(
                    HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(answer.body()).contains(message);
    assertThat(answer.statusCode()).isEqualTo(status);
  }

  @Test
  void anAnswerThatBreaksOffDoesNotLookWhole() {
    assertThatThrownBy(() -> send("GET", "/breaks", bearer(), "")).isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          POST | /v1/jobs | {"name": "a", "job": "fraud"} | 400 | lacks 'source'
          POST | /v1/jobs | {"nme": "a"} | 400 | unknown key 'nme'
          POST | /v1/jobs | {"batch_ms": 1.5} | 400 | 'batch_ms'
          POST | /v1/jobs | {"jar": "%%"} | 400 | 'jar'
          POST | /v1/jobs | {"name": | 400 | line 1
          POST | /v1/jobs | [] | 400 | not one JSON object
          POST | /v1/jobs | null | 400 | null
          GET | /v1/jobs/a/batches?from=1 | `` | 400 | from_batch
          GET | /v1/jobs/a/batches?from_batch=-1 | `` | 400 | whole number
          GET | /v1/jobs/a%2Fb | `` | 400 | name
          GET | /v1/jobs | `` | 405 | POST
          """)
  void aWrongRequestIsToldWhatIsWrong(
      String method, String path, String body, int status, String message) throws Exception {
    HttpResponse<String> answer = send(method, path, bearer(), body);
    assertThat(answer.body()).contains(message);
    assertThat(answer.statusCode()).isEqualTo(status);
  }
}

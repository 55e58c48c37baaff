package takt.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.cluster;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import takt.client.Json;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.NotLeaderException;
import takt.platform.Access;
import takt.platform.RealWorld;
import takt.server.http.HttpApi;
import takt.server.node.JvmFlags;

/** Answers that are far larger than the heap of the standby that gives them. */
@ExtendWith(Shared.class)
@Timeout(300)
class LargeAnswersTest {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir Path folder;
  private Process standby;
  private String url;

  /** Serves a cluster's HTTP API until its input ends. */
  public static void main(String[] args) throws IOException {
    HttpApi api = HttpApi.bind(Access.resolve(args[0]), "small", "127.0.0.1", "127.0.0.1", 0);
    api.routes()
        .add(
            "GET",
            "/defect/{job}",
            request -> {
              var unused =
                  api.client()
                      .watchCommits(
                          Long.parseLong(request.path("job")),
                          () -> {
                            throw new IllegalStateException("a defect on the client's loop");
                          });
              request.reply(200, "");
            });
    api.start(
        (Admin)
            Proxy.newProxyInstance(
                Admin.class.getClassLoader(),
                new Class<?>[] {Admin.class},
                (self, method, arguments) ->
                    CompletableFuture.failedFuture(new NotLeaderException())));
    Files.writeString(Path.of(args[1]), api.url());
    System.exit(System.in.read());
  }

  @BeforeEach
  void start() throws IOException {
    Path address = folder.resolve("url");
    List<String> command = new ArrayList<>(JvmFlags.common());
    command.add(0, Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-Xmx200m",
            "-XX:+ExitOnOutOfMemoryError",
            "-cp",
            System.getProperty("java.class.path"),
            LargeAnswersTest.class.getName(),
            cluster().folder().toString(),
            address.toString()));
    standby =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("log").toFile())
            .start();
    Shared.await("the standby", () -> address.toFile().length() > 0);
    url = Files.readString(address);
  }

  @AfterEach
  void stop() {
    standby.destroyForcibly().onExit().join();
  }

  private HttpRequest request(String path) {
    return HttpRequest.newBuilder(URI.create(url + path))
        .header("Authorization", "Bearer " + cluster().access().secret().token())
        .build();
  }

  /** Asks again after a 503, as the manual says. */
  private HttpResponse<Stream<String>> get(String path) {
    while (true) {
      var answer = http.sendAsync(request(path), BodyHandlers.ofLines()).join();
      if (answer.statusCode() != 503) {
        return answer;
      }
      answer.body().close();
    }
  }

  private void run(String name, String input, String records, String body) throws IOException {
    Path source = Files.writeString(folder.resolve(name + ".jsonl"), input);
    takt(
            "submit",
            "--name",
            name,
            Jars.build(folder, name, records, body).toString(),
            "--source",
            "files:" + source)
        .ok();
    client().awaitEnd(name, status -> {});
  }

  @Test
  void severalReadersGetABatchThatIsLargerThanTheHeap() throws IOException {
    run(
        "bulky",
        "{\"rows\": 220000}\n",
        "public record Order(long rows) {} public record Row(long number, String blob) {}",
        """
        pipeline.source(Order.class).<Row>flatMap(Row.class, (order, out) -> {
          for (long i = 0; i < order.rows(); i++) {
            out.emit(new Row(i, "x".repeat(1000) + i));
          }
        }).output("out");
        """);
    Supplier<Long> soundRows =
        () ->
            get("/v1/jobs/bulky/outputs/out")
                .body()
                .skip(1)
                .map(row -> row.split(",x+", 2))
                .filter(cells -> cells[0].endsWith(cells[1]))
                .map(cells -> cells[1])
                .distinct()
                .count();
    List<CompletableFuture<Long>> readers =
        Stream.generate(
                () -> CompletableFuture.supplyAsync(soundRows, task -> new Thread(task).start()))
            .limit(3)
            .toList();

    assertThat(readers.stream().map(CompletableFuture::join)).containsOnly(220_000L);
  }

  @Test
  void aShortOutputIsSentThoughAnothersRowsDoNotFit() throws IOException {
    run(
        "uneven",
        "{\"rows\": 4096}\n",
        "public record Order(long rows) {} public record Page(String text) {}",
        """
        var orders = pipeline.source(Order.class);
        orders.<Page>flatMap(Page.class, (order, out) -> {
          for (long i = 0; i < order.rows(); i++) {
            out.emit(new Page("x".repeat(8000) + i));
          }
        }).output("pages");
        orders.output("page");
        """);

    assertThat(get("/v1/jobs/uneven/outputs/page").body()).containsExactly("rows", "4096");
    assertThat(get("/v1/jobs/uneven/outputs/rejects?format=json").body()).isEmpty();
  }

  @Test
  void aLongListIsSentAndALongerOneIsRefused() throws IOException {
    run(
        "lengthy",
        "{\"shop\": 1, \"count\": 700000}\n{\"shop\": 2, \"count\": 2500000}\n",
        """
        public record Burst(long shop, long count) {}
        public record Sale(long id, long cents) {}
        static final ListSpec<Sale> SALES = ListSpec.of("sales", Sale.class);
        """,
        """
        pipeline.source(Burst.class).keyBy(Burst::shop).with(SALES)
            .map(StateSpec.of("seen", Long.class), Long.class, (burst, seen, context) -> {
              for (long id = 0; id < burst.count(); id++) {
                seen.list(SALES).add(new Sale(id, -id));
              }
              return burst.count();
            }).output("sizes");
        """);
    String sales =
        IntStream.range(0, 700_000)
            .mapToObj(id -> "{\"id\":" + id + ",\"cents\":" + -id + "}")
            .collect(Collectors.joining(",", "\"value\":[", "]}"));

    var refusal = get("/v1/jobs/lengthy/state/sales?key=2");
    assertThat(refusal.statusCode()).isEqualTo(507);
    assertThat(refusal.body()).singleElement().asString().contains("takt state");
    assertThat(get("/v1/jobs/lengthy/state/sales?key=1").body().map(line -> line.endsWith(sales)))
        .containsExactly(true);

    String[] old = getInHttp10("/v1/jobs/lengthy/state/sales?key=1").split("\r\n\r\n", 2);
    assertThat(old[0]).startsWith("HTTP/1.1 200");
    assertThat(old[0]).containsIgnoringCase("Content-Length: " + old[1].length());
    assertThat(old[1].endsWith(sales + "\n")).isTrue();
  }

  private String getInHttp10(String path) throws IOException {
    URI server = URI.create(url);
    try (Socket socket = new Socket(server.getHost(), server.getPort())) {
      String token = cluster().access().secret().token();
      String head = "GET " + path + " HTTP/1.0\r\nAuthorization: Bearer " + token + "\r\n\r\n";
      socket.getOutputStream().write(head.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void nestedListsAndMapsAreShownAsTheyWereStored() throws IOException {
    Random random = new Random(1);
    Map<String, Object> value =
        Map.of(
            "shop", 1,
            "flags", Stream.generate(random::nextBoolean).limit(130).toList(),
            "shorts", random.ints(9, -30_000, 30_000).toArray(),
            "texts",
                random.ints(200, 0, 20).mapToObj(n -> n < 5 ? null : "é\"😀".repeat(n)).toList(),
            "lists", Map.of("none", List.of(), "some", random.longs(64).toArray()));
    run(
        "nested",
        Json.text(value).replace("null", "\"\"") + "\n",
        """
        public record All(long shop, boolean[] flags, short[] shorts, String[] texts,
            java.util.Map<String, java.util.List<Long>> lists) {}
        """,
        """
        pipeline.source(All.class).keyBy(All::shop)
            .map(StateSpec.of("last", All.class), Long.class, (all, last, context) -> {
              java.util.Arrays.asList(all.texts()).replaceAll(text -> text.isEmpty() ? null : text);
              last.set(all);
              return all.shop();
            }).output("shops");
        """);
    String answer = get("/v1/jobs/nested/state/last?key=1").body().collect(Collectors.joining());

    assertThat(Json.MAPPER.readTree(answer).get("value"))
        .as(answer)
        .isEqualTo(Json.MAPPER.readTree(Json.text(value)));
  }

  @Test
  void aThrowOnTheLoopOfItsClientEndsTheNode() {
    takt("submit", "--name=ticking", "fraud", "--source=" + new SampleTraffic(9, 600).paced()).ok();
    long id = client().catalog().jobOrThrow("ticking").id();
    var unused = http.sendAsync(request("/defect/" + id), BodyHandlers.discarding());

    Shared.await("the node's end", () -> !standby.isAlive());
    assertThat(standby.exitValue()).isEqualTo(RealWorld.HALTED);
  }
}

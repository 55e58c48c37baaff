package takt.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import takt.cli.jobs.Jars;
import takt.client.DecideException;
import takt.client.Decision;
import takt.client.Gateway;
import takt.client.Json;
import takt.engine.job.DeleteOption;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.tools.bench.BenchCluster;

/** Calls for decisions, on a real cluster. Its job numbers the parts that each account has had. */
@Timeout(240)
class DecideTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static KafkaCluster cluster;
  private static byte[] jar;

  /** Each calls one coordinator. */
  private static List<Gateway> gateways;

  @BeforeAll
  static void start() throws IOException {
    cluster = new KafkaCluster(dir.resolve("cluster"));
    String secret = cluster.local.access().secret().token();
    BenchCluster.await("both gateways", () -> cluster.client.status().gateways().size() == 2);
    gateways =
        cluster.client.status().gateways().stream()
            .map(url -> Gateway.connect(List.of(url), secret))
            .toList();
    String records =
        """
        public record Order(long account, int parts) {}
        public record Part(long number) {}
        public record WiderPart(long number, String note) {}
        """;
    String body =
        """
        Stream<Order> orders = options.text("sources", "one").equals("one")
            ? pipeline.source(Order.class)
            : pipeline.source("shop", Order.class).union(pipeline.source("app", Order.class));
        Stream<Part> parts = orders.filter(order -> order.parts() != 0)
            .keyBy(Order::account)
            .<Long, Part>flatMap(StateSpec.of("count", Long.class), Part.class, (order, count, out) -> {
              if (order.parts() == -2) {
                throw new IllegalStateException("holds the batch");
              } else if (order.parts() < 0) {
                throw new RejectedException("no parts");
              }
              for (int i = 0; i < order.parts(); i++) {
                count.set(count.orElse(0L) + 1);
                out.emit(new Part(count.orElse(0L)));
              }
            });
        if (options.text("rows", "narrow").equals("wider")) {
          parts.map(WiderPart.class, part -> new WiderPart(part.number(), "new")).output("parts");
        } else {
          parts.output("parts");
        }
        """;
    jar = Files.readAllBytes(Jars.build(dir, "orders", records, body));
  }

  @AfterAll
  static void stop() {
    gateways.forEach(Gateway::close);
    cluster.close();
  }

  @Test
  void anAnswerHasJustTheRecordsOwnRowsInOrderOrItsReject() {
    submit("rows");

    assertThat(decide(0, "rows", "a", order(1, 2)).json())
        .isEqualTo("{\"parts\":[{\"number\":1},{\"number\":2}],\"rejects\":[]}");
    assertThat(decide(1, "rows", "b", order(1, 0)).json())
        .isEqualTo("{\"parts\":[],\"rejects\":[]}");
    assertThat(decide(0, "rows", "c", order(1, -1)).rejection().orElseThrow()).contains("no parts");
    assertThat(decide(1, "rows", "d", "{\n  \"account\": \"x\"\n}").rejection()).isPresent();
    assertThat(numbers(decide(0, "rows", "e", "{\n  \"account\": 1,\n  \"parts\": 9000\n}\n")))
        .isEqualTo(LongStream.range(3, 9003).boxed().toList());
    assertRefused(507, () -> decide(1, "rows", "f", order(2, 200_000)));
  }

  @Test
  void aKeyThatBothGatewaysGetAtOnceIsScoredOnce() {
    submit("races");
    List<List<CompletableFuture<Decision>>> pairs = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      String key = "key" + i;
      pairs.add(
          gateways.stream()
              .map(each -> each.decideAsync("races", "", key, order(7, 1), Duration.ofMinutes(2)))
              .toList());
    }

    pairs.forEach(pair -> assertThat(pair.get(0).join()).isEqualTo(pair.get(1).join()));
    assertThat(pairs.stream().flatMap(pair -> numbers(pair.get(0).join()).stream()).sorted())
        .isEqualTo(LongStream.rangeClosed(1, 300).boxed().toList());
    assertThat(cluster.client.job("races").records()).isEqualTo(300);
  }

  @Test
  void aRepeatGetsItsFirstAnswerAfterAnUpgradeAndAStopAndRefusalsStoreNothing() {
    submit("repeats");
    Decision first = decide(0, "repeats", "a", order(1, 1));
    cluster.client.upgrade("repeats", "orders.jar", jar, Map.of("rows", "wider"));
    assertThat(decide(0, "repeats", "b", order(1, 1)).json())
        .contains("{\"number\":2,\"note\":\"new\"}");
    assertThat(cluster.ingestOnce("repeats", "a", order(1, 1)).body())
        .contains("\"first_offset\":" + first.offset());
    assertRefused(422, () -> decide(0, "repeats", "a", order(1, 2)));
    assertRefused(400, () -> decide(0, "repeats", "c", order(1, 1) + order(1, 1)));

    cluster.client.stop("repeats");
    BenchCluster.await("the stop", () -> cluster.client.job("repeats").state() == JobState.STOPPED);
    assertThat(decide(1, "repeats", "a", order(1, 1))).isEqualTo(first);
    assertRefused(409, () -> decide(1, "repeats", "c", order(1, 5)));

    cluster.client.resume("repeats");
    assertThat(numbers(decide(1, "repeats", "c", order(1, 1)))).containsExactly(3L);
  }

  @Test
  void theMetricsCountTheRecordsThatWaitAndThePageSeesTheBrokers() {
    submit("waiting");
    BenchCluster.await(
        "a broker",
        () -> cluster.get("/page/nodes").matches("(?s).*\"kafka\"[^}]*\"alive\":true.*"));
    cluster.client.stop("waiting");
    BenchCluster.await("the stop", () -> cluster.client.job("waiting").state() == JobState.STOPPED);
    assertThat(cluster.ingestOnce("waiting", "a", order(1, 1)).statusCode()).isEqualTo(200);

    BenchCluster.await(
        "the backlog",
        () -> cluster.get("/metrics").contains("takt_job_backlog_records{name=\"waiting\"} 1\n"));
  }

  @Test
  void aBodyWithSpacesAroundItIsTheSameRequestByEitherWayIn() {
    submit("spaced");
    String body = " " + order(1, 1).strip() + " \n";
    assertThat(cluster.ingestOnce("spaced", "a", body).statusCode()).isEqualTo(200);
    assertThat(numbers(decide(0, "spaced", "a", body))).containsExactly(1L);

    assertThat(numbers(decide(0, "spaced", "b", body))).containsExactly(2L);
    assertThat(cluster.ingestOnce("spaced", "b", body).statusCode()).isEqualTo(200);
    assertThat(numbers(decide(0, "spaced", "c", body))).containsExactly(3L);
  }

  @Test
  void aCallGoesToTheSourceThatItNamesOfTheJobThatHasTheNameNow() {
    assertRefused(404, () -> decide(0, "renamed", "a", order(1, 1)));
    submit("renamed");
    assertThat(numbers(decide(0, "renamed", "a", order(1, 2)))).containsExactly(1L, 2L);
    cluster.client.cancel("renamed");
    cluster.client.delete("renamed", Set.of(DeleteOption.DROP_UNPUBLISHED));
    cluster.client.submit(
        new Submission(
                "renamed",
                "orders.jar",
                jar,
                Map.of("sources", "two"),
                "",
                "store",
                Settings.DEFAULT)
            .withSources(
                Map.of(
                    "shop",
                    cluster.address("shop?partitions=1"),
                    "app",
                    cluster.address("app?partitions=1"))));

    assertRefused(400, () -> decide(0, "renamed", "a", order(1, 1)));
    Decision second =
        gateways
            .get(0)
            .decideAsync("renamed", "app", "a", order(1, 1), Duration.ofMinutes(2))
            .join();
    assertThat(second.partition()).isEqualTo(10_000);
    assertThat(numbers(second)).containsExactly(1L);
  }

  @Test
  void aJobThatStandsStillLeavesACallOpenRefusesNewOnesAndAnswersRepeats() throws Exception {
    submit("held", "&backlog=1");
    Decision first = decide(0, "held", "a", order(1, 1));
    assertThat(decide(1, "held", "b", order(2, 1)).batch()).isGreaterThan(first.batch());

    HttpResponse<String> open =
        cluster.post(
            cluster.client.status().gateways().get(0) + "/v1/decide/held?wait_ms=1",
            order(1, -2),
            List.of("Idempotency-Key", "c"));
    assertThat(open.statusCode()).isEqualTo(504);
    assertThat(open.body()).contains("the outcome is open");
    assertRefused(429, () -> decide(0, "held", "d", order(1, 5)));
    assertThat(decide(0, "held", "a", order(1, 1))).isEqualTo(first);

    JsonNode place = Json.MAPPER.readTree(cluster.ingestOnce("held", "c", order(1, -2)).body());
    cluster.client.skip("held", place.get("partition") + ":" + place.get("first_offset"));
    assertThat(decide(0, "held", "c", order(1, -2)).rejection()).isPresent();
    assertThat(numbers(decide(0, "held", "d", order(1, 1)))).containsExactly(2L);
  }

  @Test
  void aCallWhoseJobIsDeletedStaysOpen() throws Exception {
    submit("redeployed");
    decide(0, "redeployed", "a", order(1, 1));
    String url = cluster.client.status().gateways().get(0) + "/v1/decide/redeployed?wait_ms=60000";
    var call =
        CompletableFuture.supplyAsync(
            () -> cluster.post(url, order(1, -2), List.of("Idempotency-Key", "b")));
    BenchCluster.await(
        "the hold",
        () -> cluster.client.inspect("redeployed").waitingFor().contains("holds the batch"));
    cluster.client.cancel("redeployed");
    cluster.client.delete("redeployed", Set.of(DeleteOption.DROP_UNPUBLISHED));

    assertThat(call.get().statusCode()).isEqualTo(503);
    assertThat(call.get().body()).contains("the outcome is open");
  }

  @Test
  void whileItsTopicIsUnsafeAJobTakesNoNewInputAndSaysWhy() throws Exception {
    String setting = "retention.ms";
    submit("unsafe");
    Decision first = decide(0, "unsafe", "a", order(1, 1));
    String url = cluster.client.status().gateways().get(0) + "/v1/decide/unsafe";
    AtomicInteger keys = new AtomicInteger();
    IntSupplier call =
        () ->
            cluster
                .post(url, order(2, 0), List.of("Idempotency-Key", "k" + keys.incrementAndGet()))
                .statusCode();

    // Takt's brokers let no such change be made to the input itself.
    String ofKeys = "takt-requests-" + cluster.topics.describe("unsafe").orElseThrow().topicId();
    set(ofKeys, setting, "3600000");
    BenchCluster.await(
        "the status", () -> cluster.client.inspect("unsafe").waitingFor().contains(setting));
    BenchCluster.await("a refused call", () -> call.getAsInt() == 409);
    HttpResponse<String> refused = cluster.ingestOnce("unsafe", "b", order(1, 5));
    assertThat(refused.statusCode()).isEqualTo(409);
    assertThat(refused.body()).contains(setting + "=3600000");
    assertThat(decide(0, "unsafe", "a", order(1, 1))).isEqualTo(first);

    set(ofKeys, setting, "-1");
    BenchCluster.await("an answered call", () -> call.getAsInt() == 200);
    assertThat(numbers(decide(0, "unsafe", "b", order(1, 1)))).containsExactly(2L);
  }

  private static void set(String topic, String setting, String value) throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    cluster.topics.admin().incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
  }

  private static void submit(String name) {
    submit(name, "");
  }

  /** Returns once the job commits, so that a slow start is not taken for overload. */
  private static void submit(String name, String options) {
    String source = cluster.address(name + "?partitions=2" + options);
    cluster.client.submit(
        new Submission(name, "orders.jar", jar, Map.of(), source, "store", Settings.DEFAULT));
    BenchCluster.await("a commit", () -> cluster.client.job(name).committedBatch() >= 0);
  }

  private static String order(long account, int parts) {
    return "{\"account\":%d,\"parts\":%d}".formatted(account, parts);
  }

  private static Decision decide(int gateway, String job, String key, String json) {
    return gateways.get(gateway).decide(job, key, json);
  }

  private static List<Long> numbers(Decision decision) {
    return decision.rows("parts").stream().map(row -> row.get("number").asLong()).toList();
  }

  private static void assertRefused(int status, Runnable call) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            DecideException.class,
            e -> assertThat(e.status()).as(e.getMessage()).isEqualTo(status));
  }
}

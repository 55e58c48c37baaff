package takt.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import takt.cli.jobs.Jars;
import takt.tools.bench.BenchCluster;

/** Keys, headers and tombstones, from Kafka's own producer to its own consumer. */
@Timeout(240)
class MessagesTest {
  private static final int PARTITIONS = 5;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static KafkaCluster cluster;
  private static KafkaProducer<byte[], String> producer;
  private static String jar;

  @BeforeAll
  static void start() throws IOException {
    cluster = new KafkaCluster(dir.resolve("cluster"));
    producer = new KafkaProducer<>(brokers(), new ByteArraySerializer(), new StringSerializer());
    String records =
        """
        public record Sale(long id, long merchant) {}
        public record Merchant(long id) {}
        public record Traced(Sale sale, long at, MessageKey key, Headers headers) {}
        public record Decision(MessageKey key, long id, Headers headers, boolean known, long at) {}
        """;
    String body =
        """
        Stream<Traced> sales = options.text("read", "messages").equals("messages")
            ? pipeline.messages("sales", Sale.class)
                .map(Traced.class, m -> new Traced(m.value(), m.timestampMs(), m.key(), m.headers()))
            : pipeline.source("sales", Sale.class).map(Traced.class, it -> new Traced(it, 0, null, null));
        var merchants = pipeline.source("merchants", Merchant.class).broadcast("shops", Long.class, Merchant::id);
        var decisions = sales.lookUp(merchants, Decision.class, (it, rows) -> {
          boolean known = rows.get(it.sale().merchant()) != null;
          return new Decision(it.key(), it.sale().id(), it.headers(), known, it.at());
        });
        decisions.output("out");
        decisions.count("known", java.util.List.of("true"), it -> "" + it.known());
        """;
    jar = Jars.build(dir, "traced", records, body).toString();
  }

  @AfterAll
  static void stop() {
    producer.close();
    cluster.close();
  }

  @Test
  void aTraceReachesItsDecisionAndATombstoneDeletesAMerchant() throws Exception {
    takt(
        "submit",
        jar,
        "--option",
        "read=values",
        "--source",
        "sales=" + cluster.address("sales") + "?partitions=1",
        "--source",
        "merchants=" + cluster.address("merchants") + "?partitions=1",
        "--sink",
        cluster.address("out") + "?partitions=" + PARTITIONS);
    send("merchants", "7".getBytes(UTF_8), "{\"id\":7}", List.of());
    awaitRecords(1);
    takt("upgrade", jar, "--option", "read=messages");
    send("merchants", "8".getBytes(UTF_8), "{\"id\":8}", List.of());
    awaitRecords(2);

    Map<String, Integer> idOfRow = new HashMap<>();
    for (int id = 0; id < 60; id++) {
      if (id == 30) {
        awaitRecords(32);
        send("merchants", "7".getBytes(UTF_8), null, List.of());
        awaitRecords(33);
      }
      long atMs =
          send("sales", keyOf(id), "{\"id\":%d,\"merchant\":7}".formatted(id), headersOf(id));
      idOfRow.put("{\"id\":%d,\"known\":%b,\"at\":%d}".formatted(id, id < 30, atMs), id);
    }

    int[] lastOfKey = new int[10];
    for (ConsumerRecord<byte[], String> row : consume(60)) {
      assertThat(idOfRow).containsKey(row.value());
      int id = idOfRow.remove(row.value());
      List<Header> headers = List.of(row.headers().toArray());
      assertThat(row.key()).isEqualTo(keyOf(id));
      assertThat(headers.subList(0, 3)).isEqualTo(headersOf(id));
      assertThat(headers.get(3).key()).isEqualTo("batch");
      if (row.key() != null) {
        assertThat(row.partition())
            .isEqualTo(Utils.toPositive(Utils.murmur2(row.key())) % PARTITIONS);
        assertThat(id).isGreaterThan(lastOfKey[id % 10]);
        lastOfKey[id % 10] = id;
      }
    }
    assertThat(takt("state", "shops", "7")).contains("\"value\":null");
    assertThat(takt("state", "shops", "8")).contains("\"value\":{\"id\":8}");
    assertThat(get("/v1/jobs/traced/state/shops?key=8")).contains("\"value\":{\"id\":8}");
    assertThat(get("/metrics"))
        .contains("takt_job_counter_total{name=\"traced\",counter=\"known\",label=\"true\"} 30\n");
    takt("cancel");
    assertThat(takt("state", "shops", "8").strip())
        .isEqualTo(
            "{\"batch\":%d,\"committed_batch\":%<d,\"value\":{\"id\":8}}",
            cluster.client.job("traced").committedBatch());
    assertThat(
            KafkaCluster.takt("status", "--json", "--cluster", cluster.local.folder().toString()))
        .contains("\"counters\":{\"known.true\":30,\"known.other\":30}");
    assertThat(cluster.stored("traced", "rejects")).isEmpty();
    assertThat(takt("read", "--output", "out"))
        .startsWith("@key,id,@headers,known,at\n")
        .contains("%FF%01,1,trace=t1&trace&raw=%00%FE,true,");
  }

  private static byte @Nullable [] keyOf(int id) {
    return id % 10 == 0 ? null : new byte[] {-1, (byte) (id % 10)};
  }

  private static List<Header> headersOf(int id) {
    return List.of(
        new RecordHeader("trace", ("t" + id).getBytes(UTF_8)),
        new RecordHeader("trace", null),
        new RecordHeader("raw", new byte[] {0, -2}));
  }

  /** Returns the record's timestamp. */
  private static long send(
      String topic, byte @Nullable [] key, @Nullable String value, List<Header> headers)
      throws Exception {
    return producer.send(new ProducerRecord<>(topic, 0, key, value, headers)).get().timestamp();
  }

  private static List<ConsumerRecord<byte[], String>> consume(int count) {
    List<ConsumerRecord<byte[], String>> rows = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(brokers(), new ByteArrayDeserializer(), new StringDeserializer())) {
      consumer.assign(
          IntStream.range(0, PARTITIONS).mapToObj(p -> new TopicPartition("out", p)).toList());
      consumer.seekToBeginning(List.of());
      while (rows.size() < count) {
        consumer.poll(Duration.ofMillis(100)).forEach(rows::add);
      }
    }
    return rows;
  }

  private static String get(String path) throws Exception {
    String url = cluster.client.catalog().leader().orElseThrow().coordinator().http();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Authorization", "Bearer " + cluster.local.access().secret().token())
            .build();
    return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body();
  }

  private static void awaitRecords(int count) {
    BenchCluster.await(count + " records", () -> cluster.client.job("traced").records() >= count);
  }

  private static Map<String, Object> brokers() {
    return Map.of("bootstrap.servers", cluster.local.kafka());
  }

  private static String takt(String command, String... arguments) {
    List<String> all =
        new ArrayList<>(
            List.of(command, "--cluster", cluster.local.folder().toString(), "--name", "traced"));
    all.addAll(List.of(arguments));
    return KafkaCluster.takt(all.toArray(String[]::new));
  }
}

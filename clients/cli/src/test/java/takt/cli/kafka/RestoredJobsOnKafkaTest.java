package takt.cli.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.cli.SeaweedFs;
import takt.cli.jobs.Jars;
import takt.commands.cluster.LocalCluster;
import takt.engine.job.ArchiveStore;
import takt.engine.job.JobState;
import takt.runtime.Drops;
import takt.s3.Bucket;
import takt.s3.S3Address;
import takt.tools.bench.BenchCluster;

/** Restored jobs beside their originals, with a real broker and a real S3 server. */
@Timeout(300)
@EnabledIf(value = "takt.cli.Installed#seaweedFs", disabledReason = "needs weed on the PATH")
class RestoredJobsOnKafkaTest {
  private static final Map<String, String> INPUT_SCHEMAS =
      Map.of(
          "avro",
          "{\"type\":\"record\",\"name\":\"In\",\"fields\":[{\"name\":\"id\",\"type\":\"long\"}]}",
          "protobuf",
          "syntax = \"proto3\"; message In { int64 id = 1; }");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static SeaweedFs server;
  private static KafkaCluster cluster;
  private static Path jar;

  @BeforeAll
  static void start() throws IOException {
    server = new SeaweedFs(dir.resolve("s3"));
    Path folder = dir.resolve("cluster");
    assertThat(
            server.takt(
                "cluster", "up", "--dir=" + folder, "--workers=2", "--cores=1", "--kafka=1"))
        .startsWith("0");
    cluster = new KafkaCluster(LocalCluster.open(folder));
    String records =
        """
        public record In(long id) {}
        public record Narrow(String text) {}
        public record Wide(String text, long extra) {}
        """;
    String body =
        """
        var texts = pipeline.source(In.class).map(String.class, it -> {
          if (it.id() < 0) {
            throw new IllegalStateException("out of order");
          }
          return "<" + it.id() + ">";
        });
        if (options.text("row", "").equals("wide")) {
          texts.map(Wide.class, it -> new Wide(it, 7)).output("out");
          texts.map(Narrow.class, Narrow::new).output("added");
        } else {
          texts.map(Narrow.class, Narrow::new).output("out");
        }
        """;
    jar = Jars.build(dir, "texts", records, body);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"avro", "protobuf"})
  void aRestoredJobReadsAndWritesWithItsOriginalJobsSchemas(String format) throws Exception {
    try (TinyRegistry registry = new TinyRegistry()) {
      String options = "&format=" + format + "&registry=" + registry.address();
      String source = "--source=" + address(format, options);
      String sink = "--sink=" + address(format + "-out", options);
      String restoredJob = format + "-restored";
      assertThat(submit(format, "" + jar, source, sink, "--archive=" + archive(format)))
          .startsWith("0");
      assertThat(rowsAfter(1, format, registry)).containsExactly("<1>");
      upgrade(format, "wide");
      assertThat(rowsAfter(2, format, registry)).containsExactly("<1>", "<2> extra");

      assertThat(
              submit(restoredJob, "--from=" + archive(format), "--option=row=wide", source, sink))
          .startsWith("0");
      awaitTakeover(format);
      assertThat(rowsAfter(3, format, registry)).endsWith("<3> extra");
      upgrade(restoredJob, "narrow");

      assertThat(rowsAfter(4, format, registry))
          .containsExactly("<1>", "<2> extra", "<3> extra", "<4>");
      assertThat(rowsOf(format + "-out.added", 2, registry)).containsExactly("<2>", "<3>");
      cluster.client.cancel(restoredJob);
    }
  }

  /** The restored job keeps a copy of the archive and has no sink, so only the cuts tell of it. */
  @Test
  void aReplicaGivesARestoredJobUnlessItIsStaleAndThenTheOriginalJobAnswersNoMore()
      throws Exception {
    String source = "--source=" + address("calls", "");
    assertThat(submit("old", "" + jar, source, "--archive=" + archive("calls"))).startsWith("0");
    BenchCluster.await("a decision", () -> decide("old", 1).statusCode() == 200);
    String answer = decide("old", 1).body();
    ArchiveStore replica = archive("replica");
    copy(archive("calls"), replica);
    upgrade("old", "narrow");
    String[] from = {"--from=" + replica, "--archive=" + replica, source};

    assertThat(submit("restored", from)).startsWith("1").contains(replica + " is stale");
    assertThat(decide("old", 1).body()).isEqualTo(answer);

    copy(archive("calls"), replica);
    BenchCluster.await("a decision", () -> decide("old", 2).statusCode() == 200);
    String later = decide("old", 2).body();
    assertThat(submit("restored", from[0], from[1], source, "--option=row=narrow")).startsWith("0");
    awaitTakeover("old");

    assertThat(decide("old", 2).statusCode()).isEqualTo(503);
    BenchCluster.await(
        "the restored job's decision", () -> decide("restored", 2).statusCode() == 200);
    assertThat(decide("restored", 2).body()).isEqualTo(later);
    cluster.client.cancel("restored");
  }

  @Test
  void aRestoredJobThatIsHeldWhereItsOriginalJobWasTakesAChangeOnlyOnTheOperatorsWord()
      throws Exception {
    String source = "--source=" + address("held", "");
    assertThat(submit("held", "" + jar, source, "--archive=" + archive("held"))).startsWith("0");
    assertThat(cluster.ingestOnce("held", "a", "{\"id\":-1}").statusCode()).isEqualTo(200);
    awaitHold("held");
    assertThat(submit("next", "--from=" + archive("held"), "--archive=" + archive("held"), source))
        .startsWith("0");
    awaitHold("next");

    assertThat(takt("skip", "next", "0:0")).startsWith("1").contains("accept=other_answers");
    assertThat(takt("reconnect", "next", source + "&accept=other_answers")).startsWith("0");
    assertThat(takt("skip", "next", "0:0")).startsWith("0");
    BenchCluster.await("a decision", () -> decide("next", 1).statusCode() == 200);
    awaitTakeover("held");
    cluster.client.cancel("next");
  }

  private static void awaitHold(String job) {
    BenchCluster.await(
        "the hold",
        () ->
            cluster.client.status().jobs().stream()
                .anyMatch(
                    its -> its.name().equals(job) && its.waitingFor().contains("out of order")));
  }

  private static void awaitTakeover(String job) {
    BenchCluster.await("its end", () -> cluster.client.job(job).state() == JobState.FAILED);
    assertThat(cluster.client.job(job).failure()).contains("another job has taken over");
  }

  private static HttpResponse<String> decide(String job, int id) {
    String url = cluster.client.catalog().leader().orElseThrow().coordinator().http();
    return cluster.post(
        url + "/v1/decide/" + job, "{\"id\":" + id + "}", List.of("Idempotency-Key", "k" + id));
  }

  /** Sends the record with this id, and gives the sink's rows once there are as many. */
  private static List<String> rowsAfter(int id, String format, TinyRegistry registry)
      throws Exception {
    int schema = registry.idOf(format.toUpperCase(Locale.ROOT), INPUT_SCHEMAS.get(format));
    byte[] value =
        format.equals("avro") ? new byte[] {(byte) (2 * id)} : new byte[] {0, 8, (byte) id};
    byte[] framed = ByteBuffer.allocate(5 + value.length).putInt(1, schema).put(5, value).array();
    try (var producer = cluster.topics.connection().producer(Map.of(), Map.of())) {
      producer.send(new ProducerRecord<>(format, framed)).get();
    }
    return rowsOf(format + "-out", id, registry);
  }

  private static List<String> rowsOf(String topic, int count, TinyRegistry registry) {
    List<String> rows = new ArrayList<>();
    var bytes = new ByteArrayDeserializer();
    try (var consumer =
        new KafkaConsumer<>(Map.of("bootstrap.servers", cluster.local.kafka()), bytes, bytes)) {
      TopicPartition out = new TopicPartition(topic, 0);
      consumer.assign(List.of(out));
      consumer.seek(out, 0);
      while (rows.size() < count) {
        consumer
            .poll(Duration.ofMillis(100))
            .forEach(row -> rows.add(describe(row.value(), registry)));
      }
    }
    return rows;
  }

  /** A row's text, and whether its schema has the further column. */
  private static String describe(byte[] row, TinyRegistry registry) {
    String schema = registry.schemaOf(ByteBuffer.wrap(row).getInt(1)).get("schema");
    String text = new String(row, ISO_8859_1).replaceAll("(?s).*(<[0-9]>).*", "$1");
    return schema.contains("extra") ? text + " extra" : text;
  }

  /** The description is read first, so that all objects that it names are there. */
  private static void copy(ArchiveStore from, ArchiveStore to) throws IOException {
    byte[] description = from.readVersioned(ArchiveStore.DESCRIPTION).bytes();
    for (String name : from.list("").keySet()) {
      to.write(name, from.readVersioned(name).bytes());
    }
    to.write(ArchiveStore.DESCRIPTION, description);
  }

  private static void upgrade(String job, String row) throws IOException {
    cluster.client.upgrade(
        job, "texts.jar", Files.readAllBytes(jar), Map.of("row", row, Drops.OPTION, "*"));
  }

  private static String address(String topic, String options) {
    return cluster.address(topic + "?partitions=1" + options);
  }

  private static ArchiveStore archive(String prefix) {
    return new Bucket(
        SeaweedFs.clientOf(server.port(), SeaweedFs.SECRET),
        new S3Address(SeaweedFs.BUCKET, prefix));
  }

  private static String submit(String job, String... arguments) throws IOException {
    return takt("submit", job, arguments);
  }

  private static String takt(String verb, String job, String... arguments) throws IOException {
    Stream<String> first = Stream.of(verb, "--cluster=" + cluster.local.folder(), "--name=" + job);
    return server.takt(Stream.concat(first, Stream.of(arguments)).toArray(String[]::new));
  }
}

package takt.kafka.source.schemas;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.send;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.Semantics;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.connectors.Pins;
import takt.connectors.format.DecodeException;
import takt.connectors.registry.Registry;
import takt.kafka.SharedBroker;
import takt.kafka.source.KafkaSourceProvider;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.ReaderRun;

@Timeout(60)
class SchemaLogTest {
  private static final String SCHEMA =
      """
      {"schema":"{\\"type\\":\\"record\\",\\"name\\":\\"W\\",\
      \\"fields\\":[{\\"name\\":\\"text\\",\\"type\\":\\"string\\"}]}"}
      """;

  /** The text "a" under schema 7. */
  private static final byte[] RECORD = {0, 0, 0, 0, 7, 2, 'a'};

  private volatile int status = 404;
  private volatile String schema = SCHEMA;

  private final Map<String, String> byPath = new ConcurrentHashMap<>();

  private HttpServer startRegistry() throws IOException {
    var registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    registry.createContext(
        "/",
        exchange -> {
          String own = byPath.get(exchange.getRequestURI().getPath());
          byte[] body =
              (own != null ? own : status == 200 ? schema : "{\"error_code\":40403}")
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(own != null ? 200 : status, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    registry.start();
    return registry;
  }

  @Test
  void aJobKeepsItsAnswersAtAnotherAddressOfItsRegistry() throws Exception {
    var registry = startRegistry();
    String topic = newTopic(1);
    String options = "format=avro&registry=http://localhost:" + registry.getAddress().getPort();
    String moved = SharedBroker.address(topic, options + "/moved");
    var provider = new KafkaSourceProvider();
    try (ReaderRun live = new ReaderRun(topic, options)) {
      send(topic, 0, 0, "stands for the record at offset 0");
      assertThatThrownBy(() -> decode(live.source, 0)).isInstanceOf(DecodeException.class);
      status = 200;
      assertThat(decode(live.source, 1)).isEqualTo(new ReaderRun.Word("a"));

      String reconnected = provider.repin(live.pinned, moved, live.job);
      for (String pinned :
          List.of(
              reconnected,
              provider.repin(reconnected, moved, live.job),
              provider.pin(moved, live.job),
              provider.pinFrom(moved, provider.facts(live.pinned), live.job))) {
        try (Source later = provider.open(pinned, live.job)) {
          assertThatThrownBy(() -> decode(later, 0)).hasMessageContaining("schema 7");
          assertThat(decode(later, 1)).isEqualTo(new ReaderRun.Word("a"));
        }
      }
      PinnedTopic again = PinnedTopic.read(provider.repin(reconnected, moved + "/again", live.job));
      assertThat(again.cuts().connection()).isEqualTo(again.connection());

      // A topic that lacks the move, as one that is made anew does, gets it with the next answer.
      String unnoted =
          Pins.with(
              provider.pin(moved + "/unnoted", live.job), "", "first_registry", "http://first");
      try (Source later = provider.open(unnoted, live.job)) {
        assertThat(decode(later, 1)).isEqualTo(new ReaderRun.Word("a"));
      }
      assertThat(PinnedTopic.read(provider.pin(moved + "/unnoted", live.job)).registryAddress())
          .isEqualTo("http://first");

      status = 404;
      assertThatThrownBy(() -> provider.repin(live.pinned, moved, live.job))
          .hasMessageContaining("no schema under the id 7");
      status = 200;
      schema = SCHEMA.replace("W", "Other");
      assertThatThrownBy(() -> provider.repin(live.pinned, moved, live.job))
          .hasMessageContaining("another schema under the id 7");
    } finally {
      registry.stop(0);
    }
  }

  @Test
  void everyRunReadsARecordAsTheFirstDidWhateverTheRegistrySaysSince() throws Exception {
    var registry = startRegistry();
    String topic = newTopic(1);
    String options = "format=avro&registry=http://localhost:" + registry.getAddress().getPort();
    try (ReaderRun live = new ReaderRun(topic, options)) {
      send(topic, 0, 0, "stands for the record at offset 0");
      send(topic, 0, 0, "and at 1");
      status = 503;
      assertThatThrownBy(() -> decode(live.source, 0))
          .isExactlyInstanceOf(IOException.class)
          .hasNoCause();
      status = 404;
      assertThatThrownBy(() -> decode(live.source, 0)).isInstanceOf(DecodeException.class);
      status = 200;
      assertThat(decode(live.source, 2)).isEqualTo(new ReaderRun.Word("a"));
      for (int later : new int[] {200, 404, 503}) {
        status = later;
        try (Source replay = new KafkaSourceProvider().open(live.pinned, live.job)) {
          assertThatThrownBy(() -> decode(replay, 1))
              .isInstanceOf(DecodeException.class)
              .hasMessageContaining("schema 7");
          assertThat(decode(replay, 2)).isEqualTo(new ReaderRun.Word("a"));
        }
      }
      status = 200;
      try (ReaderRun range = new ReaderRun(topic, options + "&end=latest")) {
        assertThatThrownBy(() -> decode(range.source, 1)).hasMessageContaining("schema 7");
        assertThat(decode(range.source, 2)).isEqualTo(new ReaderRun.Word("a"));
      }
    } finally {
      registry.stop(0);
    }
  }

  @Test
  void anEntryKeepsItsBytes() throws IOException {
    var schema = new Registry.Schema("AVRO", "t", Map.of("n", "r"));
    assertThat(Pins.write(1, new SchemaLog.Entry("http://h", 7, schema, Map.of(2, 9L))))
        .isEqualTo(
            """
            {"version":1,"registry":"http://h","id":7,\
            "schema":{"type":"AVRO","text":"t","references":{"n":"r"}},"unknown_before":{"2":9}}\
            """);
    assertThat(Pins.write(2, new SchemaLog.Move("http://b", "http://a")))
        .isEqualTo("{\"version\":2,\"registry\":\"http://b\",\"from\":\"http://a\"}");
  }

  @Test
  void aNewJobSwapsNoValuesAfterTheRegistryHasGivenAnIdOutAgain() throws Exception {
    var registry = startRegistry();
    String topic = newTopic(1);
    String options = "format=avro&registry=http://localhost:" + registry.getAddress().getPort();
    String note = "{\\\"name\\\":\\\"note\\\",\\\"type\\\":\\\"string\\\"}";
    byte[] ab = {0, 0, 0, 0, 7, 2, 'a', 2, 'b'};
    status = 200;
    schema = SCHEMA.replace("]", "," + note + "]");
    try (ReaderRun old = new ReaderRun(topic, options)) {
      send(topic, 0, 0, "stands for the record at offset 0");
      assertThat(old.source.decoder(0, ReaderRun.Word.class).decodeAt(0, ab, 0, ab.length).text())
          .isEqualTo("a");

      schema = SCHEMA.replace("[", "[" + note + ",");
      try (ReaderRun next = new ReaderRun(topic, options + "&start=latest")) {
        assertThat(
                next.source.decoder(0, ReaderRun.Word.class).decodeAt(1, ab, 0, ab.length).text())
            .as("the record of the newer schema")
            .isEqualTo("b");
      }
      var provider = new KafkaSourceProvider();
      try (Source replay = provider.open(old.pinned, old.job)) {
        assertThat(replay.decoder(0, ReaderRun.Word.class).decodeAt(0, ab, 0, ab.length).text())
            .isEqualTo("a");
      }
      assertThatThrownBy(() -> provider.pin(SharedBroker.address(topic, options), old.job))
          .hasMessageContainingAll("another schema under the id 7", ".schemas");

      // The records of both schemas stay, when the registry is restored or lost again.
      schema = SCHEMA.replace("]", "," + note + "]");
      for (int answer : new int[] {200, 404}) {
        status = answer;
        for (String end : new String[] {"", "&end=latest"}) {
          String backfill = SharedBroker.address(topic, options + end);
          assertThatThrownBy(() -> provider.pin(backfill, old.job))
              .hasMessageContaining("another schema under the id 7");
        }
      }
    } finally {
      registry.stop(0);
    }
  }

  /** Has a running job read schema 7, and then gives that id to one that the job cannot read. */
  private ReaderRun jobWhoseIdIsReused(HttpServer registry) throws Exception {
    status = 200;
    var run =
        new ReaderRun(
            newTopic(1),
            "format=avro&registry=http://localhost:" + registry.getAddress().getPort());
    assertThat(decode(run.source, 0).text()).isEqualTo("a");
    schema = SCHEMA.replace("text", "note");
    return run;
  }

  @Test
  void aRunningJobAsksAgainOnceTheTopicOfSchemasIsDeleted() throws Exception {
    var registry = startRegistry();
    try (ReaderRun run = jobWhoseIdIsReused(registry)) {
      PinnedTopic pinned = PinnedTopic.read(run.pinned);
      try (Admin admin =
          Admin.create(
              Map.<String, Object>of("bootstrap.servers", pinned.connection().bootstrap()))) {
        admin.deleteTopics(List.of(SchemaLog.name(pinned.cuts()))).all().get();
      }
      while (!(catchThrowable(() -> decode(run.source, 1)) instanceof DecodeException)) {
        Thread.sleep(200);
        run.source.partitions();
      }
      assertThatThrownBy(() -> decode(run.source, 1)).hasMessageContaining("no column named text");
    } finally {
      registry.stop(0);
    }
  }

  /** Producers keep their ids too, so their records may still mean the first schema. */
  @Test
  void aJobKeepsTheFirstSchemaOfAnIdOnEveryWorker() throws Exception {
    var registry = startRegistry();
    try (ReaderRun run = jobWhoseIdIsReused(registry)) {
      assertThat(decode(run.source, 1).text()).isEqualTo("a");
      run.moveToAnotherWorker();
      assertThat(decode(run.source, 1).text()).isEqualTo("a");
    } finally {
      registry.stop(0);
    }
  }

  private static ReaderRun.Word decode(Source source, long offset) throws IOException {
    return source.decoder(0, ReaderRun.Word.class).decodeAt(offset, RECORD, 0, RECORD.length);
  }

  @Test
  void aJobThatIsSubmittedBeforeAnIdIsReusedTakesItsNewSchema() throws Exception {
    var registry = startRegistry();
    String topic = newTopic(1);
    String options = "format=avro&registry=http://localhost:" + registry.getAddress().getPort();
    status = 200;
    try (ReaderRun old = new ReaderRun(topic, options)) {
      assertThat(decode(old.source, 0).text()).isEqualTo("a");
      status = 404;
      try (ReaderRun next = new ReaderRun(topic, options + "&start=latest")) {
        byPath.put("/schemas/ids/7", SCHEMA.replace("text", "note"));
        assertThatThrownBy(() -> decode(next.source, 1))
            .hasMessageContaining("no column named text");
      }
    } finally {
      registry.stop(0);
    }
  }

  @Test
  void aServerThatLagsBehindAReusedIdBringsNoOldSchemaBack() throws Exception {
    var registry = startRegistry();
    String topic = newTopic(1);
    String options = "format=avro&registry=http://localhost:" + registry.getAddress().getPort();
    status = 200;
    try (ReaderRun old = new ReaderRun(topic, options)) {
      assertThat(decode(old.source, 0).text()).isEqualTo("a");
      status = 404;
      try (ReaderRun next = new ReaderRun(topic, options + "&start=latest")) {
        byPath.put("/subjects/" + topic + "-value/versions/latest", withId(6));
        assertThatThrownBy(() -> decode(next.source, 1)).hasMessageContaining("had none");

        byPath.put("/schemas/ids/7", SCHEMA.replace("text", "note"));
        assertThatThrownBy(() -> decode(next.source, 2))
            .hasMessageContaining("no column named text");
      }
    } finally {
      registry.stop(0);
    }
  }

  @Test
  void aJobWaitsForAnIdThatOnlyOneServerBehindABalancerLacks() throws Exception {
    var registry = startRegistry();
    String topic = newTopic(1);
    String options = "format=avro&registry=http://localhost:" + registry.getAddress().getPort();
    byte[] later = {0, 0, 0, 0, 8, 2, 'a'};
    status = 200;
    try (ReaderRun old = new ReaderRun(topic, options)) {
      assertThat(decode(old.source, 0).text()).isEqualTo("a");
      assertThat(old.source.decoder(0, ReaderRun.Word.class).decodeAt(1, later, 0, 7)).isNotNull();
      status = 404;
      byPath.put("/schemas/ids/8", SCHEMA);
      try (ReaderRun next = new ReaderRun(topic, options + "&start=latest")) {
        assertThatThrownBy(() -> decode(next.source, 2))
            .isExactlyInstanceOf(IOException.class)
            .hasMessageContainingAll("lacks the id 7", "accept=deleted_schemas");

        byPath.put("/schemas/ids/7", SCHEMA.replace("text", "note"));
        assertThatThrownBy(() -> decode(next.source, 2))
            .as("the record that it waited at, under the id's new schema")
            .hasMessageContaining("no column named text");
      }
    } finally {
      registry.stop(0);
    }
  }

  private static String withId(int id) {
    return "{\"id\":" + id + "," + SCHEMA.substring(1);
  }

  @Test
  void newJobsReadAStoredSchemaOnceItsDeletionIsAccepted() throws Exception {
    var registry = startRegistry();
    String topic = newTopic(1);
    String options =
        "start=latest&format=avro&registry=http://localhost:" + registry.getAddress().getPort();
    byPath.put("/subjects/" + topic + "-value/versions/latest", withId(8));
    try {
      for (int answer : new int[] {200, 404, 404}) {
        status = answer;
        try (ReaderRun job = new ReaderRun(topic, options)) {
          if (answer == 404) {
            assertThatThrownBy(() -> decode(job.source, 0)).hasMessageContaining("lacks the id 7");
            job.reconnect(options + "&accept=deleted_schemas");
          }
          assertThat(decode(job.source, 0).text()).isEqualTo("a");
        }
      }
    } finally {
      registry.stop(0);
    }
  }

  @Test
  void underEarlierRulesTheyNeedNoLaterIdThere() throws Exception {
    var registry = startRegistry();
    String topic = newTopic(1);
    String options =
        "start=latest&format=avro&registry=http://localhost:" + registry.getAddress().getPort();
    try {
      for (int answer : new int[] {200, 404, 404}) {
        status = answer;
        try (ReaderRun job = new ReaderRun(topic, options);
            Source source =
                new KafkaSourceProvider()
                    .open(
                        job.pinned,
                        new SourceContext(
                            "old",
                            1,
                            job.job.intervalMs(),
                            ReaderRun.Word.class,
                            Set.of(),
                            Semantics.V5))) {
          assertThat(decode(source, 0).text()).isEqualTo("a");
        }
      }
    } finally {
      registry.stop(0);
    }
  }

  @Test
  void aServerThatLagsBringsNoOldSchemaBackToAJobThatWasSubmittedAfterTheReuse() throws Exception {
    var registry = startRegistry();
    String topic = newTopic(1);
    String options = "format=avro&registry=http://localhost:" + registry.getAddress().getPort();
    status = 200;
    try (ReaderRun old = new ReaderRun(topic, options)) {
      assertThat(decode(old.source, 0).text()).isEqualTo("a");
      byPath.put("/schemas/ids/7", SCHEMA.replace("text", "note"));
      try (ReaderRun next = new ReaderRun(topic, options + "&start=latest")) {
        byPath.clear();
        status = 404;
        assertThatThrownBy(() -> decode(next.source, 1))
            .hasMessageContaining("no column named text");
      }
    } finally {
      registry.stop(0);
    }
  }

  record Timed(long text) {}

  /** That is how a topic of schemas fills again after it was deleted. */
  @Test
  void aUnitDoesNotDependOnWhichRecordComesFirst() throws Exception {
    assertTheFirstVersionsUnitHolds("-value", Semantics.V5);
    assertTheFirstVersionsUnitHolds("-value", Semantics.LATEST);
  }

  @Test
  void norIfTheSubjectHasAnotherName() throws Exception {
    assertTheFirstVersionsUnitHolds("-Payment", Semantics.LATEST);
  }

  private void assertTheFirstVersionsUnitHolds(String endOfSubject, Semantics rules)
      throws Exception {
    var registry = startRegistry();
    String topic = newTopic(1);
    try (ReaderRun run =
            new ReaderRun(
                topic, "format=avro&registry=http://localhost:" + registry.getAddress().getPort());
        Source source =
            new KafkaSourceProvider()
                .open(
                    run.pinned,
                    new SourceContext(
                        "timed", 1, run.job.intervalMs(), Timed.class, Set.of(), rules))) {
      for (int id = 1; id <= 2; id++) {
        String type =
            "{'type':'long','logicalType':'timestamp-%s'}".formatted(id == 1 ? "millis" : "micros");
        String answer =
            "{\"id\":%d,\"version\":%d,".formatted(id, id)
                + SCHEMA.substring(1).replace("\\\"string\\\"", type.replace("'", "\\\""));
        byPath.put("/schemas/ids/" + id, answer);
        byPath.put("/subjects/" + topic + endOfSubject + "/versions/" + id, answer);
      }
      var decoder = source.decoder(0, Timed.class);

      assertThatThrownBy(() -> decoder.decodeAt(0, new byte[] {0, 0, 0, 0, 2, 2}, 0, 6))
          .hasMessageContaining("reads that number as timestamp-millis");
      assertThat(decoder.decodeAt(1, new byte[] {0, 0, 0, 0, 1, 2}, 0, 6).text()).isOne();
    } finally {
      registry.stop(0);
    }
  }
}

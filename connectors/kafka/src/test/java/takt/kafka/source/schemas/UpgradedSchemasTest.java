package takt.kafka.source.schemas;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.Semantics;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.connectors.format.DecodeException;
import takt.kafka.SharedBroker;
import takt.kafka.source.KafkaSourceProvider;

/** What a submit and an upgrade fix and check of a source that has a registry. */
@Timeout(120)
class UpgradedSchemasTest {
  private static final int MILLIS = 1;
  private static final int MICROS = 2;

  record Moment(long at) {}

  record Named(String name) {}

  private final KafkaSourceProvider provider = new KafkaSourceProvider();
  private final Map<String, Map<String, Object>> answers = new ConcurrentHashMap<>();
  private final String topic = SharedBroker.newTopic(1);
  private final HttpServer registry =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  /** The schemas lie under a subject that is not named after the topic. */
  UpgradedSchemasTest() throws Exception {
    registry.createContext("/", this::answer);
    registry.start();
    register("connect.name", "io.debezium.time.Timestamp", "io.debezium.time.MicroTimestamp");
  }

  @AfterEach
  void stop() {
    registry.stop(0);
  }

  @Test
  void aNewJobTakesTheUnitOfTheLatestRecordsAndItsExportKeepsIt() throws Exception {
    send(MILLIS, MICROS);
    SourceContext job = job(Moment.class, Semantics.LATEST);
    String pinned = provider.pin(address(), job);
    send(MILLIS);

    assertThat(read(pinned, Semantics.LATEST, MILLIS, MICROS)).containsExactly(MICROS);
    String restored = provider.pinFrom(address(), provider.facts(pinned), job);
    assertThat(read(restored, Semantics.LATEST, MILLIS, MICROS)).containsExactly(MICROS);
  }

  @Test
  void theNextJarKeepsTheUnitThatItsJobHasRead() throws Exception {
    send(MILLIS, MICROS, MILLIS);
    String pinned = provider.pin(address(), job(Moment.class, Semantics.V5_TOLERANT));
    assertThat(read(pinned, Semantics.V5_TOLERANT, MILLIS, MICROS)).hasSize(2);

    String next = upgraded(pinned, Semantics.V5_TOLERANT, 2);

    assertThat(read(next, Semantics.LATEST, MILLIS, MICROS)).containsExactly(MICROS);
    assertThat(read(next, Semantics.V5_TOLERANT, MILLIS, MICROS)).hasSize(2);
  }

  @Test
  void anUpgradeTakesNoUnitFromRecordsThatWereRejected() throws Exception {
    register("logicalType", "timestamp-millis", "timestamp-micros");
    send(MICROS, MILLIS);
    for (Semantics before : List.of(Semantics.V4, Semantics.V5)) {
      String pinned = provider.pin(address(), job(Moment.class, before));
      assertThat(read(pinned, before, MICROS, MILLIS)).containsExactly(MICROS);

      assertThat(read(upgraded(pinned, before, 2), Semantics.LATEST, MILLIS, MICROS))
          .containsExactly(MICROS);
    }
  }

  @Test
  void aFieldKeepsItsUnitAndOnlyANewOneGetsThatOfTheRecords() throws Exception {
    String reading = provider.pin(address(), job(Moment.class, Semantics.LATEST));
    String ignoring = provider.pin(address(), job(Named.class, Semantics.LATEST));
    send(MICROS);

    assertThat(upgraded(reading, Semantics.LATEST, 1)).isEqualTo(reading);
    assertThat(read(reading, Semantics.LATEST, MICROS, MILLIS)).containsExactly(MILLIS);
    assertThat(read(upgraded(ignoring, Semantics.LATEST, 1), Semantics.LATEST, MILLIS, MICROS))
        .containsExactly(MICROS);
  }

  @Test
  void aSchemaOfAnotherContextIsFoundButAReusedIdIsNoFault() throws Exception {
    String pinned = provider.pin(address(), job(Moment.class, Semantics.V5));
    assertThat(read(pinned, Semantics.V5, MILLIS)).hasSize(1);
    assertThat(RegistryMoves.foreignSchema(pinned)).isEmpty();

    Map<String, Object> other = Map.of("schema", schema("doc", "another"));
    answers.put("/schemas/ids/1?subject=" + topic + "-value", other);
    assertThat(RegistryMoves.foreignSchema(pinned).orElseThrow())
        .contains("another context's schema for the id 1", ".schemas");

    answers.put("/schemas/ids/1", other);
    assertThat(RegistryMoves.foreignSchema(pinned)).isEmpty();
  }

  private static String upgraded(String pinned, Semantics before, long reached) throws IOException {
    return FieldUnits.added(
        pinned, job(Moment.class, Semantics.LATEST), before, Map.of(0, reached));
  }

  private static SourceContext job(Class<?> type, Semantics rules) {
    return new SourceContext("t", 1, 100, type, Set.of(), rules);
  }

  private String address() {
    return SharedBroker.address(
        topic, "format=avro&registry=http://localhost:" + registry.getAddress().getPort());
  }

  private static byte[] record(int id) {
    return new byte[] {0, 0, 0, 0, (byte) id, 2, 0};
  }

  private void send(int... ids) throws Exception {
    for (int id : ids) {
      SharedBroker.send(topic, 0, 0, new String(record(id), UTF_8));
    }
  }

  /** Gives the ids whose records a new worker does not reject. */
  private List<Integer> read(String pinned, Semantics rules, int... ids) throws IOException {
    List<Integer> read = new ArrayList<>();
    try (Source source = provider.open(pinned, job(Moment.class, rules))) {
      assertThat(source.partitions()).isOne();
      for (int id : ids) {
        try {
          source.decoder(0, Moment.class).decodeAt(0, record(id), 0, record(id).length);
          read.add(id);
        } catch (DecodeException rejected) {
          assertThat(rejected).hasMessageContaining("as an Instant");
        }
      }
    }
    return read;
  }

  private void register(String property, String millis, String micros) {
    answers.put("/schemas/ids/" + MILLIS, Map.of("schema", schema(property, millis)));
    answers.put("/schemas/ids/" + MICROS, Map.of("schema", schema(property, micros)));
  }

  private static String schema(String property, String value) {
    return """
        {"type":"record","name":"M","fields":
        [{"name":"at","type":{"type":"long","%s":"%s"}},{"name":"name","type":"string"}]}"""
        .formatted(property, value);
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      Object found = answers.get(exchange.getRequestURI().toString());
      byte[] bytes =
          new ObjectMapper().writeValueAsBytes(found == null ? Map.of("error_code", 40401) : found);
      exchange.sendResponseHeaders(found == null ? 404 : 200, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}

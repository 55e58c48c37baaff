package takt.kafka.source.schemas;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Semantics;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.connectors.format.DecodeException;
import takt.kafka.SharedBroker;
import takt.kafka.source.KafkaSourceProvider;

/**
 * Before semantics V6, all workers read an Avro time in one unit, though the topic had no schema at
 * submit.
 */
@Timeout(120)
class TimeUnitsTest {
  record Moment(long at) {}

  private static final SourceContext JOB =
      new SourceContext("t", 1, 100, Moment.class, Set.of(), Semantics.V5);

  private final Map<String, Map<String, Object>> answers = new ConcurrentHashMap<>();
  private final String topic = SharedBroker.newTopic(1);
  private final HttpServer registry =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private volatile boolean subjectsFail;

  TimeUnitsTest() throws Exception {
    registry.createContext("/", this::answer);
    registry.start();
  }

  @AfterEach
  void stop() {
    registry.stop(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cuts=none", "end=latest"})
  void withoutStoredAnswersTheSubjectsOldestUnitHolds(String option) throws IOException {
    String pinned = pin(option);
    register(topic + "-value", 2, "micros");
    register(topic + "-value", 3, "millis");

    assertThat(readByANewWorker(pinned, 2, 3)).containsExactly(2);
    assertThat(readByANewWorker(pinned, 3, 2)).containsExactly(2);
  }

  @Test
  void andMillisecondsIfItHasNone() throws IOException {
    String pinned = pin("cuts=none");
    register("another", 1, "micros");
    register("another", 2, "millis");

    assertThat(readByANewWorker(pinned, 1, 2)).containsExactly(2);
    assertThat(readByANewWorker(pinned, 2, 1)).containsExactly(2);
  }

  @Test
  void aRangeTakesTheUnitOfTheLiveJob() throws IOException {
    String live = pin("");
    register("another", 1, "millis");
    register("another", 2, "micros");

    assertThat(readByANewWorker(live, 2, 1)).containsExactly(2);
    assertThat(readByANewWorker(pin("end=latest"), 1, 2)).containsExactly(2);
  }

  @Test
  void aRegistryThatCannotSayRejectsNothing() throws IOException {
    String pinned = pin("cuts=none");
    register(topic + "-value", 1, "micros");
    subjectsFail = true;

    assertThatThrownBy(() -> readByANewWorker(pinned, 1)).isExactlyInstanceOf(IOException.class);
  }

  private String pin(String option) throws IOException {
    String format = "format=avro&registry=http://localhost:" + registry.getAddress().getPort();
    String options = option.isEmpty() ? format : format + "&" + option;
    return new KafkaSourceProvider().pin(SharedBroker.address(topic, options), JOB);
  }

  /** Gives the ids whose records are not rejected. */
  private static List<Integer> readByANewWorker(String pinned, int... ids) throws IOException {
    List<Integer> read = new ArrayList<>();
    try (Source source = new KafkaSourceProvider().open(pinned, JOB)) {
      assertThat(source.partitions()).isOne();
      for (int id : ids) {
        byte[] record = {0, 0, 0, 0, (byte) id, 2};
        try {
          source.decoder(0, Moment.class).decodeAt(0, record, 0, record.length);
          read.add(id);
        } catch (DecodeException rejected) {
          assertThat(rejected).hasMessageContaining("as an Instant");
        }
      }
    }
    return read;
  }

  /** The id is the version too. */
  private void register(String subject, int id, String unit) {
    String schema =
        """
        {"type":"record","name":"M","fields":
        [{"name":"at","type":{"type":"long","logicalType":"timestamp-%s"}}]}"""
            .formatted(unit);
    String versions = "/subjects/" + subject + "/versions/";
    List.of("/schemas/ids/" + id, versions + id, versions + "latest")
        .forEach(path -> answers.put(path, Map.of("schema", schema, "version", id)));
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      Object body = answers.getOrDefault(path, Map.of("error_code", 40401));
      byte[] bytes = new ObjectMapper().writeValueAsString(body).getBytes(UTF_8);
      int status = answers.containsKey(path) ? 200 : 404;
      exchange.sendResponseHeaders(
          subjectsFail && path.startsWith("/subjects") ? 503 : status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}

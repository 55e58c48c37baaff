package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.LogSink;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Tip;
import takt.api.connector.SinkContext;
import takt.kafka.SharedBroker;

/** Two registries that differ in the id of a sink's first schema, and agree on that of its next. */
@Timeout(120)
class SchemaIdsTest {
  private static final String NEW_COLUMN = "added";

  private final KafkaSinkProvider provider = new KafkaSinkProvider();
  private final String topic = SharedBroker.newName();
  private HttpServer server;
  private String first;
  private String other;

  @BeforeEach
  void startRegistries() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    first = addressWithRegistry(1);
    other = addressWithRegistry(2);
    server.start();
  }

  @AfterEach
  void stopRegistries() {
    server.stop(0);
  }

  @Test
  void aSchemaThatAnUpgradeHasReplacedKeepsItsId() throws IOException {
    SinkContext upgraded = widened();
    String pinned = provider.widen(provider.pin(first, OpenSink.JOB), OpenSink.JOB, upgraded);
    assertThat(PinnedSink.read(pinned).earlierSchemas()).hasSize(1);

    assertRefused(() -> provider.repin(pinned, other, upgraded));
  }

  /** The topics are a mirror, since the export names others of their names. */
  @Test
  void rowsInAMirrorKeepTheirIds() throws Exception {
    try (OpenSink mirror = OpenSink.begin(first)) {
      var row = new Logs.Loose(List.of(new Logs.Entry(null, new byte[] {0, 0, 0, 0, 1, 0}, -1)));
      var append = new Logs.Append(0, mirror.start(0), List.of(row), 0);
      mirror.logs().append(List.of(append), System.currentTimeMillis()).get(0).get();
      mirror.list(mirror.start(mirror.listLog()), 0);
      var tips = List.of(new Tip(1, 1, 1), new Tip(0, 0, 2), new Tip(1, 1, 3));
      var reached = new LogSink.Opening(mirror.opening().plan(), 1, tips);
      String facts = provider.facts(mirror.pinned(), OpenSink.JOB, reached);

      assertRefused(() -> provider.pinFrom(other, facts, OpenSink.JOB));
    }
  }

  @Test
  void soDoRowsInAMirrorWithAnotherNameAndNoListOfBatches() throws Exception {
    String facts = provider.facts(provider.pin(first, OpenSink.JOB), OpenSink.JOB);
    String mirror = other.replace(topic, "copy-" + topic);
    provider.pinFrom(mirror, facts, OpenSink.JOB);
    SharedBroker.send("copy-" + topic, 0, System.currentTimeMillis(), "\0\0\0\0\1\0");

    assertRefused(() -> provider.pinFrom(mirror, facts, OpenSink.JOB));
    provider.pinFrom(first.replace(topic, "copy-" + topic), facts, OpenSink.JOB);
  }

  @Test
  void andThoseOfAnExportedJobWhoseSuccessorHasMoreColumns() throws Exception {
    try (OpenSink sink = OpenSink.begin(first)) {
      String facts = provider.facts(sink.pinned(), OpenSink.JOB, sink.opening());
      String pinned = provider.pinFrom(first, facts, widened());

      assertRefused(() -> provider.repin(pinned, other, widened()));
    }
  }

  private static SinkContext widened() {
    List<SinkContext.Column> columns = new ArrayList<>(Word.OUTPUTS.get(0).columns());
    columns.add(new SinkContext.Column(NEW_COLUMN, SinkContext.Type.TEXT));
    var outputs = List.of(new SinkContext.Output("words", columns), Word.OUTPUTS.get(1));
    return new SinkContext("job", OpenSink.JOB.jobId(), outputs);
  }

  private static void assertRefused(ThrowingCallable change) {
    assertThat(String.valueOf(catchThrowable(change)))
        .as("the refusal of the other registry")
        .contains("kept the ids");
  }

  private String addressWithRegistry(int firstId) {
    server.createContext(
        "/" + firstId,
        exchange -> {
          try (exchange) {
            String schema = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            boolean isOfWords = exchange.getRequestURI().getPath().contains(topic + "-value");
            int id = !isOfWords ? 10 : schema.contains(NEW_COLUMN) ? 11 : firstId;
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(("{\"id\":" + id + "}").getBytes(UTF_8));
          }
        });
    String registry = "http://localhost:" + server.getAddress().getPort() + "/" + firstId;
    return SharedBroker.address(topic, "format=avro&registry=" + registry);
  }
}

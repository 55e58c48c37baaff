package takt.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.cli.Main;
import takt.client.TaktClient;
import takt.commands.cluster.LocalCluster;
import takt.commands.cluster.LocalCluster.Options;
import takt.commands.cluster.Waiting;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.engine.job.JobState;
import takt.reference.FraudLoop;
import takt.reference.FraudRow;
import takt.reference.TimedLog;
import takt.reference.Weights;

/**
 * Starts this build on a cluster's folder that a release wrote, runs its jobs to their end, and
 * compares every row with the plain loop's. {@code src/test/releases/make} says what each holds.
 */
@Timeout(900)
class ReleasedDataTest {
  private static final Path RELEASES = Path.of("src/test/releases");
  private static final Path PROFILE = RELEASES.resolve("profile.json");
  private static final long INTERVAL_MS = 100;
  private static final long PATIENCE_MS = 300_000;
  private static final List<String> COLUMNS =
      List.of("batch", "partition", "offset", "txn_id", "score", "decision");

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"})
  void jobsGoOnAndEndExact(String release) throws Exception {
    unpack(RELEASES.resolve(release + ".zip.zst"));
    Path folder = dir.resolve("cluster");
    try (ServerSocket unused = takeTurn(LocalCluster.open(folder))) {
      LocalCluster cluster = LocalCluster.up(folder, Options.workers(1).temporary());
      try (TaktClient client = new TaktClient(cluster.access())) {
        long stoppedAfter = client.job("stopped").committedBatch();
        takt("resume", "stopped");
        String source = "synthetic:" + PROFILE.toAbsolutePath();
        takt("submit", "restored", "--from", dir.resolve("export").toString(), "--source", source);
        for (String job : List.of("killed", "stopped", "restored")) {
          Waiting.until(PATIENCE_MS, () -> !client.job(job).state().isActive());
          assertThat(client.job(job).state())
              .as("%s", client.job(job))
              .isEqualTo(JobState.FINISHED);
        }
        assertThat(decisions(stoppedAfter + 1)).isNotEmpty().isNotEqualTo(decisions(0));
        assertStored("killed", 0);
        assertStored("stopped", 0);
        assertStored("restored", stoppedAfter + 1);
        assertThat(published(cluster.kafka()).stream().sorted()).isEqualTo(decisions(0));
      } finally {
        cluster.down();
      }
    }
  }

  private void unpack(Path archive) throws IOException {
    try (ZipInputStream zip =
        new ZipInputStream(new ZstdInputStream(Files.newInputStream(archive)))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path path = dir.resolve(entry.getName());
        if (entry.isDirectory()) {
          Files.createDirectories(path);
        } else {
          Files.copy(zip, path);
        }
        String rights = entry.isDirectory() ? "rwx------" : "rw-------";
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(rights));
      }
    }
  }

  /**
   * The ports are part of the data, so builds on one machine take turns by the port before them.
   */
  private static ServerSocket takeTurn(LocalCluster cluster) throws Exception {
    int port = cluster.nodes().get(0).port() - 1;
    while (true) {
      try {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
      } catch (BindException taken) {
        Thread.sleep(200);
      }
    }
  }

  private void assertStored(String job, long firstBatch) throws IOException {
    assertThat(takt("read", job, "--output", "decisions").sorted())
        .as("decisions of " + job)
        .isEqualTo(decisions(firstBatch));
    assertThat(takt("read", job, "--output", "rejects").map(ReleasedDataTest::origin).sorted())
        .as("rejects of " + job)
        .isNotEmpty()
        .isEqualTo(expected(FraudRow.Reject.class, firstBatch));
  }

  private static String origin(String row) {
    return Stream.of(row.split(",", 4)).limit(3).collect(Collectors.joining(","));
  }

  private static List<String> decisions(long firstBatch) throws IOException {
    return expected(FraudRow.Decision.class, firstBatch);
  }

  private static List<String> expected(Class<? extends FraudRow> kind, long firstBatch)
      throws IOException {
    SyntheticLog log = new SyntheticLog(Profile.read(PROFILE));
    List<FraudRow> rows = new ArrayList<>();
    FraudLoop.run(
        new TimedLog(
            log.partitions(), log.batches(INTERVAL_MS), INTERVAL_MS, log::firstOffsetAt, log::read),
        Weights.DEFAULT,
        rows::add);
    return rows.stream()
        .filter(row -> kind.isInstance(row) && row.batch() >= firstBatch)
        .map(ReleasedDataTest::text)
        .sorted()
        .toList();
  }

  private static String text(FraudRow row) {
    String origin = row.batch() + "," + row.partition() + "," + row.offset();
    return row instanceof FraudRow.Decision d
        ? origin + "," + d.txnId() + "," + d.score() + "," + d.decision()
        : origin;
  }

  /** All of the sink's rows, which must be in batch order in each partition. */
  private static List<String> published(String brokers) throws IOException {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", brokers, "isolation.level", "read_committed");
    ObjectMapper json = new ObjectMapper();
    List<String> rows = new ArrayList<>();
    Map<Integer, List<Long>> batches = new HashMap<>();
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor("answers").stream()
              .map(each -> new TopicPartition(each.topic(), each.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(each -> consumer.position(each) < ends.get(each))) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
          JsonNode row = json.readTree(record.value());
          rows.add(COLUMNS.stream().map(c -> row.get(c).asText()).collect(Collectors.joining(",")));
          batches
              .computeIfAbsent(record.partition(), none -> new ArrayList<>())
              .add(row.get("batch").asLong());
        }
      }
    }
    batches.values().forEach(ofPartition -> assertThat(ofPartition).isSorted());
    return rows;
  }

  /** Runs a command on a job, and gives the lines after its first. */
  private Stream<String> takt(String command, String job, String... more) {
    String cluster = dir.resolve("cluster").toString();
    String[] all =
        Stream.concat(Stream.of(command, "--cluster", cluster, "--name", job), Stream.of(more))
            .toArray(String[]::new);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    StringWriter err = new StringWriter();
    int exit = Main.commandLine(out, all).setErr(new PrintWriter(err, true)).execute(all);
    assertThat(exit).as("%s", err).isZero();
    return out.toString(UTF_8).lines().skip(1);
  }
}

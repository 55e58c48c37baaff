package takt.cli.kafka;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import takt.cli.jobs.Jars;
import takt.server.node.Role;
import takt.tools.bench.BenchCluster;

/** Outputs that an upgrade adds to a job with a Kafka sink. */
@Timeout(300)
@EnabledIf(value = "takt.cli.Installed#kcat", disabledReason = "needs kcat")
class AddedOutputTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static KafkaCluster cluster;
  private static Path jar;

  @BeforeAll
  static void start() throws IOException {
    cluster = new KafkaCluster(dir.resolve("cluster"));
    String body =
        """
        var all = pipeline.source(In.class);
        for (String name : options.text("outputs", "").split(",")) {
          all.output(name);
        }
        """;
    jar = Jars.build(dir, "copies", "public record In(long id) {}", body);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  /** Each worker sleeps through one upgrade, and wakes with the logs' earlier numbers. */
  @Test
  void eachGetsItsTopicAndKeepsItAfterAnExport() throws IOException {
    String source = "--source=" + cluster.address("in?partitions=1");
    String sink = "--sink=" + cluster.address("out?partitions=2&key=id");
    takt("submit", "grows", "" + jar, "--option=outputs=main", source, sink);
    send(0);
    requireRows("out", 0, 20);
    String outputs = "main";
    for (int turn = 0; turn < 3; turn++) {
      outputs = "new" + turn + "," + outputs;
      int first = 20 * (turn + 1);
      String sleeper = cluster.local.nodes(Role.WORKER).get(turn).id();
      cluster.local.pause(sleeper);
      try {
        upgrade("grows", outputs);
        send(first);
      } finally {
        cluster.local.resume(sleeper);
      }
      requireRows("out.new" + turn, first, first + 20);
    }
    takt("stop", "grows");
    takt("export", "grows", "--to=" + dir.resolve("export"));
    String from = "--from=" + dir.resolve("export");
    takt("submit", "grown", from, "--option=outputs=" + outputs, source, sink);
    send(80);
    requireRows("out", 0, 100);
    takt("stop", "grown");
    upgrade("grown", outputs + ",late");
    upgrade("grown", outputs + ",late,later");
    takt("resume", "grown");
    send(100);

    requireRows("out", 0, 120);
    takt("stop", "grown");
    Map.of("new0", 20, "new1", 40, "new2", 60, "late", 100, "later", 100)
        .forEach((output, first) -> requireRows("out." + output, first, 120));
    assertThat(cluster.consume("out.rejects", 6)).hasSize(6).doesNotHaveDuplicates();
  }

  @Test
  void anUpgradeIsRefusedIfThatTopicIsTheJobsInput() {
    String source = "--source=" + cluster.address("loop.back?partitions=1");
    String sink = "--sink=" + cluster.address("loop");
    takt("submit", "loops", "" + jar, "--option=outputs=main", source, sink);

    assertThatThrownBy(() -> upgrade("loops", "main,back")).hasMessageContaining("loop.back");
    assertThat(cluster.client.job("loops").revision()).isZero();
    cluster.client.cancel("loops");
  }

  @Test
  void oneGetsItsOwnTopicAlsoIfTheRejectsGoElsewhere() throws IOException {
    String source = "--source=" + cluster.address("apart-in?partitions=1");
    String sink = "--sink=" + cluster.address("apart");
    String rejects = "--sink=rejects=" + cluster.address("refuse");
    takt("submit", "apart", "" + jar, "--option=outputs=main", source, sink, rejects);
    upgrade("apart", "main,audit");
    cluster.kcat("{\n" + String.join("\n", rows(0, 3)) + "\n", "-P", "-t", "apart-in");

    requireRows("apart", 0, 3);
    requireRows("apart.audit", 0, 3);
    takt("stop", "apart");
    assertThat(cluster.consume("refuse", 1)).hasSize(1);
    assertThat(cluster.consume("apart.rejects", 0)).isEmpty();
  }

  /** A malformed record, and twenty sound ones. */
  private static void send(int first) {
    String lines = rows(first, first + 20).stream().collect(joining("\n", "{\n", "\n"));
    cluster.kcat(lines, "-P", "-t", "in");
  }

  private static List<String> rows(int first, int end) {
    return IntStream.range(first, end).mapToObj(id -> "{\"id\":" + id + "}").toList();
  }

  private static void requireRows(String topic, int first, int end) {
    assertThat(cluster.consume(topic, end - first))
        .containsExactlyInAnyOrderElementsOf(rows(first, end));
  }

  private static void upgrade(String job, String outputs) throws IOException {
    cluster.client.upgrade(job, "copies.jar", Files.readAllBytes(jar), Map.of("outputs", outputs));
    BenchCluster.await(
        "the upgrade", () -> cluster.client.catalog().jobOrThrow(job).upgrade() == null);
  }

  private static void takt(String verb, String job, String... arguments) {
    Stream<String> first = Stream.of(verb, "--cluster=" + cluster.local.folder(), "--name=" + job);
    KafkaCluster.takt(Stream.concat(first, Stream.of(arguments)).toArray(String[]::new));
  }
}

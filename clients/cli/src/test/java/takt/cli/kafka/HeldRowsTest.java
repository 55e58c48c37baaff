package takt.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import takt.cli.jobs.Jars;
import takt.kafka.TopicEnds;
import takt.tools.bench.BenchCluster;

/** A job whose second topic takes no rows, so that the brokers hold those of its first. */
@Timeout(300)
@EnabledIf(value = "takt.cli.Installed#kcat", disabledReason = "needs kcat")
class HeldRowsTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static KafkaCluster cluster;
  private static String jar;
  private int sent;

  @BeforeAll
  static void start() throws IOException {
    cluster = new KafkaCluster(dir.resolve("cluster"));
    String body = "var all = pipeline.source(In.class); all.output(\"a\"); all.output(\"b\");";
    jar = Jars.build(dir, "twice", "public record In(long id) {}", body).toString();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aCancelledJobOpensThemInOrderOnceTheTopicTakesRows() throws Exception {
    holdRows("drained");
    takt("submit", "reader", jar, "--source=" + cluster.address("drained"));
    long stored = end("drained");
    BenchCluster.await("held rows", () -> cluster.client.job("reader").records() >= stored);
    takt("cancel", "reader");

    takt("cancel", "drained");
    setLimit("drained.b", 1 << 20);

    assertThat(cluster.consume("drained", (int) stored + 1)).doesNotHaveDuplicates();
    assertThat(end("drained.b")).isGreaterThanOrEqualTo(stored);
  }

  @Test
  void thoseThatStayHeldBarOtherJobsUntilTheyAreDropped() throws Exception {
    holdRows("left");
    takt("cancel", "left");
    assertThatThrownBy(() -> submit("next", "left"))
        .hasMessageContainingAll(
            "job 'left' holds rows back",
            "If it still runs",
            "Only if it is lost, use 'takt release'");

    takt("delete", "left", "--drop-unpublished");
    assertThat(cluster.consume("left", (int) end("left"))).doesNotHaveDuplicates();
    KafkaCluster.takt(
        "release",
        "left",
        "--cluster=" + cluster.local.folder(),
        "--brokers=" + cluster.local.kafka());
  }

  private void holdRows(String name) throws Exception {
    submit(name, name);
    send(name);
    cluster.consume(name + ".b", 1);
    setLimit(name + ".b", 20);
    BenchCluster.await(
        "rows ahead",
        () -> {
          send(name);
          return end(name) >= end(name + ".b") + 3;
        });
    assertThat(served(name)).isLessThanOrEqualTo(end(name + ".b") + 1);
  }

  /** In a batch of its own. */
  private void send(String job) {
    cluster.kcat("{\"id\":" + sent++ + "}\n", "-P", "-t", job + "-in");
    BenchCluster.await("the record", () -> cluster.client.job(job).records() == sent);
  }

  private static long served(String topic) throws IOException {
    try (var consumer = cluster.topics.connection().consumer()) {
      List<TopicPartition> partition = List.of(new TopicPartition(topic, 0));
      consumer.assign(partition);
      consumer.seekToBeginning(partition);
      return (long) consumer.poll(Duration.ofSeconds(30)).count()
          + consumer.poll(Duration.ofMillis(300)).count();
    }
  }

  private static long end(String topic) {
    try {
      return TopicEnds.of(cluster.topics.connection(), topic, 1).get(0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void setLimit(String topic, int bytes) throws Exception {
    var limit = new ConfigEntry("max.message.bytes", "" + bytes);
    var change = List.of(new AlterConfigOp(limit, AlterConfigOp.OpType.SET));
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    cluster.topics.admin().incrementalAlterConfigs(Map.of(resource, change)).all().get();
  }

  private static void submit(String job, String topic) {
    String source = "--source=" + cluster.address(job + "-in?partitions=1");
    takt("submit", job, jar, source, "--sink=" + cluster.address(topic));
  }

  private static void takt(String verb, String job, String... arguments) {
    Stream<String> first = Stream.of(verb, "--cluster=" + cluster.local.folder(), "--name=" + job);
    KafkaCluster.takt(Stream.concat(first, Stream.of(arguments)).toArray(String[]::new));
  }
}

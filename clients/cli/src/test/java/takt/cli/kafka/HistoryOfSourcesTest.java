package takt.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.cli.kafka.KafkaCluster.takt;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.cli.jobs.Jars;
import takt.tools.bench.BenchCluster;

/** A job with two sources whose history comes at different times. */
@Timeout(240)
class HistoryOfSourcesTest {
  private static final String RECORDS =
      "public record In(long t) {} public record Out(long start, long n) {}";
  private static final String BODY =
      """
      pipeline.source("first", In.class).watermarks(In::t, java.time.Duration.ZERO)
          .union(pipeline.source("second", In.class).watermarks(In::t, java.time.Duration.ZERO))
          .keyBy(Long.class, in -> 0L)
          .window("w", Windows.tumbling(java.time.Duration.ofSeconds(1)), In::t)
          .aggregate(Aggregator.count(), Out.class, (key, window, n) -> new Out(window.startMs(), n))
          .outputWithOrigin("out");
      """;

  @Test
  void theStatusNamesTheSilentSourceAndALaterJobGivesTheSameRows(@TempDir Path dir)
      throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(dir.resolve("cluster"))) {
      String at = "--cluster=" + cluster.local.folder();
      String jar =
          Jars.build(Files.createDirectory(dir.resolve("jar")), "two", RECORDS, BODY).toString();
      String first = "--source=first=" + cluster.address("first?format=csv&partitions=1");
      String second = "--source=second=" + cluster.address("second?format=csv&partitions=1");
      Path file = Files.writeString(dir.resolve("long.csv"), "t\n" + "1000\n".repeat(10_001));
      assertThatThrownBy(
              () ->
                  takt("submit", at, "--name=seeded", jar, "--source=first=files:" + file, second))
          .hasMessageContaining("records=10000000");

      takt("submit", at, "--name=live", jar, first, second);
      String history = "1000\n".repeat(10) + "2000\n".repeat(10);
      cluster.kcat(history, "-P", "-t", "first");
      BenchCluster.await(
          "the wait", () -> takt("status", at).contains("waits for source 'second'"));
      assertThat(cluster.stored("live", "out")).isEmpty();

      cluster.kcat(history, "-P", "-t", "second");
      BenchCluster.await("a window", () -> !cluster.stored("live", "out").isEmpty());
      List<String> rows = cluster.stored("live", "out");
      assertThat(rows).singleElement().asString().endsWith(",1000,20");

      takt("submit", at, "--name=again", jar, first, second);
      BenchCluster.await("that window", () -> !cluster.stored("again", "out").isEmpty());
      assertThat(cluster.stored("again", "out")).isEqualTo(rows);
    }
  }
}

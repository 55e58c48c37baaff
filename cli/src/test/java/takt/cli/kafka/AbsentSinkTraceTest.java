package takt.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import takt.console.cluster.LocalCluster;

/** Input counts as cut once its batch is committed, whether or not the sink has it. */
@Timeout(240)
@EnabledIf(value = "takt.cli.Installed#kcat", disabledReason = "needs kcat on the PATH")
class AbsentSinkTraceTest {
  @Test
  void aJobLeavesItsTraceWhileTheSinkIsAway(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws Exception {
    try (KafkaCluster cluster = small(dir.resolve("cluster"))) {
      try (KafkaCluster sink = small(dir.resolve("sink"))) {
        cluster.submitFraud("live", cluster.address("in?partitions=1"), sink.address("out"));
      }
      String trace =
          cluster.topics.names().stream()
              .filter(name -> name.startsWith("takt-cuts-"))
              .findAny()
              .orElseThrow()
              .replace("takt-cuts-", "takt-reached-");
      var unused = cluster.topics.createIfMissing(trace, 1, Map.of());
      cluster.kcat(KafkaJobsTest.lines(0, 1), "-P", "-t", "in");
      assertThat(cluster.consume(trace, 1)).containsOnly("takt1 1");
    }
  }

  private static KafkaCluster small(Path dir) throws IOException {
    return new KafkaCluster(
        LocalCluster.up(
            dir, LocalCluster.Options.workers(1).withCores(1).withKafka(1).temporary()));
  }
}

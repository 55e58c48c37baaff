package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.client.TaktClient;
import takt.commands.cluster.LocalCluster;

/** Has a cluster of its own, whose only worker loses every checkpoint of a stopped job. */
@Timeout(180)
class LostCheckpointTest {
  @Test
  void stateExportAndReplayDoWithoutIt(@TempDir Path folder) throws IOException {
    LocalCluster cluster =
        LocalCluster.up(
            folder.resolve("cluster"),
            LocalCluster.Options.workers(1).withReplicas(1).withCores(1).temporary());
    try (TaktClient client = new TaktClient(cluster.access())) {
      String source = new SampleTraffic(12, 600).paced();
      String jar = Jars.counter(folder, 1, "long").toString();
      takt(cluster, "submit", "--name", "j", jar, "--source", source).ok();
      Shared.await("batch 4", () -> client.job("j").committedBatch() >= 4);
      takt(cluster, "stop", "--name", "j").ok();
      long first = client.job("j").committedBatch();
      takt(cluster, "resume", "--name", "j").ok();
      Shared.await("more batches", () -> client.job("j").committedBatch() >= first + 4);
      takt(cluster, "stop", "--name", "j").ok();
      long last = client.job("j").committedBatch();
      String row = takt(cluster, "read", "--name", "j", "--output", "counts").rows().get(0);
      String card = row.substring(0, row.indexOf(','));
      String state = takt(cluster, "state", "--name", "j", "seen", card).ok();
      assertThat(state).doesNotContain("null");

      loseCheckpoints(cluster);

      assertThat(takt(cluster, "state", "--name", "j", "seen", card).ok()).isEqualTo(state);
      String export = folder.resolve("export").toString();
      assertThat(takt(cluster, "export", "--name", "j", "--to", export).ok().strip())
          .isEqualTo(Long.toString(last + 1));
      Shared.Result replay = takt(cluster, "replay", "--name", "j", "--from-batch", "" + last);
      assertThat(replay.rows()).hasSize(1);
      assertThat(replay.err()).contains("from the job's start", "as they were committed");
    } finally {
      cluster.down();
    }
  }

  private static void loseCheckpoints(LocalCluster cluster) throws IOException {
    cluster.kill("worker-0");
    try (Stream<Path> files = Files.list(cluster.dir("worker-0").resolve("data"))) {
      for (Path file : files.filter(each -> each.toString().contains("CHECKPOINT")).toList()) {
        Files.delete(file);
      }
    }
    cluster.start("worker-0");
  }
}

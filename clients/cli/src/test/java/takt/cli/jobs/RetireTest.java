package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.takt;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.client.JobStatus;
import takt.client.TaktClient;
import takt.commands.cluster.LocalCluster;
import takt.reference.Weights;

/** Has a cluster of its own, with one copy, so that a block which is not handed over is lost. */
@Timeout(180)
class RetireTest {
  @Test
  void aRetiredWorkerTakesNoOutputWithIt(@TempDir Path folder) {
    LocalCluster cluster =
        LocalCluster.up(
            folder.resolve("cluster"),
            LocalCluster.Options.workers(2).withReplicas(1).withCores(1).temporary());
    try (TaktClient client = new TaktClient(cluster.access())) {
      SampleTraffic traffic = new SampleTraffic(12, 3);
      takt(cluster, "submit", "--name", "moved", "fraud", "--source", traffic.paced()).ok();
      Shared.await("batch 4", () -> client.job("moved").committedBatch() >= 4);
      takt(cluster, "retire", "worker-0").ok();
      cluster.kill("worker-0");

      assertThat(
              SampleTraffic.withoutTimes(
                  takt(cluster, "read", "--name", "moved", "--batches", "--follow").rows()))
          .isEqualTo(traffic.digests(Long.MAX_VALUE, Weights.DEFAULT));
      JobStatus job = client.job("moved");
      assertThat(takt(cluster, "read", "--name", "moved", "--output", "decisions").rows())
          .hasSize((int) (job.records() - job.rejects()));
    } finally {
      cluster.down();
    }
  }
}

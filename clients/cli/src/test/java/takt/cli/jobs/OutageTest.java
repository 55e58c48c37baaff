package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.cluster;
import static takt.cli.jobs.Shared.takt;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import takt.client.JobStatus;
import takt.client.Json;
import takt.commands.cluster.LocalCluster;
import takt.commands.cluster.LocalNode;
import takt.reference.Weights;

/** Each test leaves every node running again. */
@ExtendWith(Shared.class)
@Timeout(240)
class OutageTest {
  private static JsonNode status() throws IOException {
    return Json.MAPPER.readTree(takt("status", "--json").ok());
  }

  private static List<String> nodes(JsonNode status, String key, boolean value) {
    return status
        .get("nodes")
        .valueStream()
        .filter(node -> node.get(key).asBoolean() == value)
        .map(node -> node.get("id").asText())
        .toList();
  }

  @AfterEach
  void restore() {
    cluster().nodes().stream()
        .map(LocalNode::id)
        .filter(id -> cluster().pid(id).isPresent())
        .forEach(cluster()::resume);
    LocalCluster.up(cluster().folder(), LocalCluster.Options.workers(Shared.WORKERS).temporary());
  }

  @Test
  void aSubmitAndAFollowerRideOutAFrozenLeaderAndAKilledWorker() throws IOException {
    SampleTraffic traffic = new SampleTraffic(8, 8);
    long epoch = status().get("epoch").asLong();
    String frozen = Shared.leader();
    cluster().pause(frozen);
    takt("submit", "--name", "rough", "fraud", "--source", traffic.paced()).ok();
    CompletableFuture<Shared.Result> batches =
        Shared.inBackground("read", "--name", "rough", "--batches", "--follow");
    CompletableFuture<Shared.Result> rows =
        Shared.inBackground("read", "--name", "rough", "--output", "decisions", "--follow");
    Shared.awaitBatches("rough", 10);
    cluster().kill("worker-1");

    JsonNode status = status();
    assertThat(status.get("epoch").asLong()).isGreaterThan(epoch);
    assertThat(nodes(status, "alive", false)).containsExactlyInAnyOrder(frozen, "worker-1");
    assertThat(nodes(status, "leader", true)).contains(Shared.leader()).doesNotContain(frozen);
    cluster().resume(frozen);
    cluster().start("worker-1");

    assertThat(SampleTraffic.withoutTimes(batches.join().rows()))
        .isEqualTo(traffic.digests(Long.MAX_VALUE, Weights.DEFAULT));
    JobStatus job = client().job("rough");
    assertThat(rows.join().rows())
        .hasSize((int) (job.records() - job.rejects()))
        .doesNotHaveDuplicates();
  }

  @Test
  void statusNamesEveryNodeWithoutAQuorum() throws IOException {
    cluster().pause("metastore-0");
    cluster().pause("metastore-1");
    JsonNode status = status();
    assertThat(nodes(status, "alive", false)).containsExactly("metastore-0", "metastore-1");
    assertThat(status.get("problem").asText())
        .contains("no majority", "metastore-0 or metastore-1");
    Shared.Result text = takt("status");
    assertThat(text.ok()).contains("no majority").doesNotContain("No jobs yet");
    assertThat(text.err()).contains("no majority");
    assertThat(status.get("nodes")).hasSameSizeAs(cluster().nodes());
    for (JsonNode node : status.get("nodes")) {
      String id = node.get("id").asText();
      assertThat(node.get("pid").asLong()).isEqualTo(cluster().pid(id).orElseThrow());
      assertThat(Path.of(node.get("dir").asText())).isDirectory().hasParent(cluster().folder());
    }
  }
}

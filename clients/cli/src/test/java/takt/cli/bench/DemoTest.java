package takt.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.cli.Main;
import takt.client.Json;
import takt.tools.bench.BenchCluster;

class DemoTest {
  @Test
  void theDemoLosesAWorkerGetsEveryRowRightAndLeavesNoProcess() throws IOException {
    List<ProcessHandle> before = ProcessHandle.current().children().toList();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    String[] args = {"demo", "--seconds", "4", "--seed", "7", "--json"};
    assertThat(Main.commandLine(out, args).execute(args)).isZero();
    JsonNode report = Json.MAPPER.readTree(out.toByteArray());
    assertThat(report.path("checked_rows").asLong()).isGreaterThan(report.path("records").asLong());
    assertThat(report.path("faults").findValuesAsText("kind")).containsExactly("kill-worker");
    BenchCluster.await(
        "the nodes to end", () -> ProcessHandle.current().children().allMatch(before::contains));
  }
}

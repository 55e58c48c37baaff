package takt.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.cli.jobs.Shared.await;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.cluster;
import static takt.cli.jobs.Shared.takt;

import com.fasterxml.jackson.databind.JsonNode;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.io.ByteArrayOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.Objects;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import takt.base.Fence;
import takt.base.Roster;
import takt.cli.Main;
import takt.cli.cluster.LocalCluster;
import takt.cli.cluster.LocalNode;
import takt.client.Json;
import takt.client.JobStatus;
import takt.client.TaktClient;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.Insight;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.engine.plan.Heartbeat;
import takt.reference.FraudLoop;
import takt.reference.Log;
import takt.reference.RefitLoop;
import takt.reference.Row;
import takt.reference.TimedLog;
import takt.reference.Weights;
import takt.server.http.HttpApi;
import takt.server.node.Role;

/** Each test leaves every node running again. */
@ExtendWith(Shared.class)
@Timeout(240)
class OutageTest {
  private static JsonNode status() throws IOException {
    return Json.MAPPER.readTree(takt("status", "--json").ok());
  }

  private static List<String> nodes(JsonNode status, String key, boolean value) {
    return status.get("nodes").valueStream().filter(node -> node.get(key).asBoolean() == value).map(node -> node.get("id").asText()).toList();
  }

  @AfterEach
  void restore() {
    cluster().nodes().stream().map(LocalNode::id).filter(id -> cluster().pid(id).isPresent()).forEach(cluster()::resume);
    LocalCluster.up(cluster().folder(), LocalCluster.Options.workers(Shared.WORKERS).temporary());
  }

  @Test
  void aSubmitAndAFollowerRideOutAFrozenLeaderAndAKilledWorker() throws IOException {
    Traffic traffic = new Traffic(8, 8);
    long epoch = status().get("epoch").asLong();
    String frozen = Shared.leader();
    cluster().pause(frozen);
    takt("submit", "--name", "rough", "fraud", "--source", traffic.paced()).ok();
    CompletableFuture<Shared.Result> batches = Shared.inBackground("read", "--name", "rough", "--batches", "--follow");
    CompletableFuture<Shared.Result> rows = Shared.inBackground("read", "--name", "rough", "--output", "decisions", "--follow");
    Shared.awaitBatches("rough", 10);
    cluster().kill("worker-1");

    JsonNode status = status();
    assertThat(status.get("epoch").asLong()).isGreaterThan(epoch);
    assertThat(nodes(status, "alive", false)).containsExactlyInAnyOrder(frozen, "worker-1");
    assertThat(nodes(status, "leader", true)).contains(Shared.leader()).doesNotContain(frozen);
    cluster().resume(frozen);
    cluster().start("worker-1");

    assertThat(Traffic.withoutTimes(batches.join().rows())).isEqualTo(traffic.digests(Long.MAX_VALUE, Weights.DEFAULT));
    JobStatus job = client().job("rough");
    assertThat(rows.join().rows()).hasSize((int) (job.records() - job.rejects())).doesNotHaveDuplicates();
  }

  @Test
  void statusNamesEveryNodeWithoutAQuorum() throws IOException {
    cluster().pause("metastore-0");
    cluster().pause("metastore-1");
    JsonNode status = status();
    assertThat(nodes(status, "alive", false)).containsExactly("metastore-0", "metastore-1");
    assertThat(status.get("problem").asText()).contains("metastore");
    assertThat(status.get("nodes")).hasSameSizeAs(cluster().nodes());
    for (JsonNode node : status.get("nodes")) {
      String id = node.get("id").asText();
      assertThat(node.get("pid").asLong()).isEqualTo(cluster().pid(id).orElseThrow());
      assertThat(Path.of(node.get("dir").asText())).isDirectory().hasParent(cluster().folder());
    }
  }
}

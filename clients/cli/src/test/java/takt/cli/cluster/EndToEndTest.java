package takt.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.base.Protocol;
import takt.cli.Main;
import takt.client.TaktClient;
import takt.commands.cluster.LocalCluster;
import takt.commands.cluster.LocalCluster.Options;
import takt.commands.cluster.LocalNode;
import takt.commands.cluster.Waiting;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.platform.HostAndPort;
import takt.reference.FraudLoop;
import takt.reference.FraudRow;
import takt.reference.TimedLog;
import takt.reference.Weights;

/** Real processes, driven through the command line. */
@Timeout(300)
class EndToEndTest {
  private static final String PROFILE =
      """
      {"seed": 7, "partitions": 6, "cards": 3000, "merchants": 200, "invalid_share": 0.01,
       "phases": [{"seconds": %d, "rate": 3000}]}""";

  @TempDir Path dir;

  @AfterEach
  void stop() {
    LocalCluster.open(dir).down();
  }

  @Test
  void outputEqualsThePlainLoopThroughAKilledWorkerARestartAndLostDisks() throws Exception {
    Options options = Options.workers(3).withCores(1).temporary();
    LocalCluster cluster = LocalCluster.up(dir, options);
    Profile profile = submit(8);
    awaitBatch(cluster, 10);
    cluster.kill("worker-1");
    awaitBatch(cluster, 30);
    List<String> seen = takt("read", "--name", "job", "--batches");
    LocalCluster.up(dir, options);

    cluster.down();
    assertThat(cluster.nodes()).allMatch(node -> cluster.pid(node.id()).isEmpty());
    PathUtils.deleteDirectory(cluster.dir("worker-1"));
    PathUtils.deleteDirectory(cluster.dir("metastore-0"));
    PathUtils.deleteDirectory(cluster.dir("coordinator-0"));
    assertThat(LocalCluster.up(dir, options).nodes()).isEqualTo(cluster.nodes());

    assertEqualsPlainLoop(profile);
    assertThat(takt("read", "--name", "job", "--batches")).startsWith(seen.toArray(String[]::new));

    for (LocalNode node : cluster.nodes()) {
      assertServesNoStranger(node);
    }
    assertThat(cluster.nodes()).allMatch(node -> cluster.pid(node.id()).isPresent());
  }

  /** The client, which is this process, stays on the earlier build throughout. */
  @Test
  void aJobRunsOnWhileTheNodesAreUpgradedToABuildWithOtherMessages(@TempDir Path later)
      throws Exception {
    LaterBuild.writeTo(later);
    Options options = Options.workers(3).withCores(1).temporary();
    LocalCluster cluster = LocalCluster.up(dir, options);
    Profile profile = submit(200);
    awaitBatch(cluster, 5);
    String classPath = System.getProperty("java.class.path");
    System.setProperty("java.class.path", later + File.pathSeparator + classPath);
    try (TaktClient client = new TaktClient(cluster.access())) {
      for (int index = 0; index < 3; index++) {
        for (LocalNode node : cluster.nodes()) {
          if (node.id().endsWith("-" + index)) {
            cluster.kill(node.id());
          }
        }
        LocalCluster.up(dir, options);
        awaitBatch(cluster, client.job("job").committedBatch() + 5);
      }
    } finally {
      System.setProperty("java.class.path", classPath);
    }

    List<String> committed = committedBatches();
    assertThat(plainLoop(profile, row -> {}))
        .hasSizeGreaterThan(committed.size())
        .startsWith(committed.toArray(String[]::new));
    for (LocalNode node : cluster.nodes()) {
      assertThat(cluster.dir(node.id()).resolve("stderr.log"))
          .content()
          .contains(LaterBuild.GREETING, " to " + (Protocol.VERSION + 1));
      assertThat(cluster.dir(node.id()).resolve("node.log"))
          .content()
          .doesNotContain("Dropped a message", "Refused ", "Stopping");
    }
  }

  @Test
  void aClusterWorksOverTls() throws Exception {
    LocalCluster.up(dir, Options.workers(2).withCores(1).withTls().temporary());
    assertEqualsPlainLoop(submit(1));
    assertThat(String.join("", takt("status", "--json"))).contains("https://");
  }

  private Profile submit(int seconds) throws IOException {
    Path file = Files.writeString(dir.resolve("profile.json"), PROFILE.formatted(seconds));
    takt("submit", "--name", "job", "fraud", "--source", "synthetic:" + file);
    return Profile.read(file);
  }

  private static void awaitBatch(LocalCluster cluster, long batch) {
    try (TaktClient client = new TaktClient(cluster.access())) {
      assertThat(Waiting.until(120_000, () -> client.job("job").committedBatch() >= batch))
          .isTrue();
    }
  }

  private void assertEqualsPlainLoop(Profile profile) {
    List<String> rows = new ArrayList<>(List.of("batch,partition,offset,txn_id,score,decision"));
    List<String> batches =
        plainLoop(
            profile,
            row -> {
              if (row instanceof FraudRow.Decision d) {
                rows.add(
                    "%d,%d,%d,%d,%d,%s"
                        .formatted(
                            d.batch(),
                            d.partition(),
                            d.offset(),
                            d.txnId(),
                            d.score(),
                            d.decision()));
              }
            });
    assertThat(takt("read", "--name", "job", "--output", "decisions", "--follow").stream().sorted())
        .isEqualTo(rows.stream().sorted().toList());
    assertThat(committedBatches()).isEqualTo(batches);
  }

  /** Each batch's number, count and digest. */
  private List<String> committedBatches() {
    return takt("read", "--name", "job", "--batches").stream()
        .skip(1)
        .map(line -> line.replaceFirst(",\\d+,\\d+$", ""))
        .toList();
  }

  private static List<String> plainLoop(Profile profile, Consumer<FraudRow> rows) {
    SyntheticLog log = new SyntheticLog(profile);
    return FraudLoop.run(
            new TimedLog(log.partitions(), log.batches(100), 100, log::firstOffsetAt, log::read),
            Weights.DEFAULT,
            rows)
        .stream()
        .map(b -> "%d,%d,%016x".formatted(b.batch(), b.records(), b.digest()))
        .toList();
  }

  /** On each of the node's ports: noise, a request for the jobs, and ZooKeeper's own commands. */
  private static void assertServesNoStranger(LocalNode node) throws IOException {
    byte[] noise = new byte[400];
    new Random(3).nextBytes(noise);
    String get = "GET /v1/jobs HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    for (int port = node.port(); port < node.port() + node.role().ports(); port++) {
      for (byte[] request : List.of(noise, get.getBytes(UTF_8), "envi".getBytes(UTF_8))) {
        String reply = exchange(port, request);
        if (reply.startsWith("HTTP/")) {
          assertThat(reply).as(node.id()).matches("(?s)HTTP/1.1 40[01] .*").doesNotContain("fraud");
        } else if (!reply.contains("not in the whitelist")) {
          assertThat(reply.length()).as("bytes from " + node.id()).isLessThanOrEqualTo(21);
        }
      }
    }
  }

  private static String exchange(int port, byte[] request) throws IOException {
    ByteArrayOutputStream reply = new ByteArrayOutputStream();
    try (Socket socket = new Socket()) {
      socket.setSoTimeout(1_000);
      try {
        socket.connect(HostAndPort.loopback(port).resolve());
        socket.getOutputStream().write(request);
        socket.shutdownOutput();
        socket.getInputStream().transferTo(reply);
      } catch (SocketException | SocketTimeoutException e) {
        // Hanging up or saying nothing is a refusal. Only the leading member opens its quorum port.
      }
    }
    return reply.toString(ISO_8859_1);
  }

  private List<String> takt(String... words) {
    String[] args =
        Stream.concat(Stream.of(words), Stream.of("--cluster", "" + dir)).toArray(String[]::new);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    assertThat(Main.commandLine(out, args).execute(args)).as(String.join(" ", args)).isZero();
    return out.toString(UTF_8).lines().toList();
  }
}

package takt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.client.TaktClient;
import takt.commands.cluster.LocalCluster;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.platform.Secret;
import takt.server.node.Role;
import takt.testsupport.KnownBug;

@Timeout(300)
class NewSecretTest {
  private static final LocalCluster.Options SHAPE =
      LocalCluster.Options.workers(1).withReplicas(1).withCores(1).temporary();

  private final HttpClient http = HttpClient.newHttpClient();

  @Test
  void requestsThatComeBeforeTheJobsAreEncryptedAnewEndNoCoordinator(@TempDir Path dir)
      throws Exception {
    LocalCluster cluster = LocalCluster.up(dir.resolve("cluster"), SHAPE);
    try {
      HttpRequest job = requestAfterANewSecret(cluster);

      var start = CompletableFuture.runAsync(() -> LocalCluster.up(cluster.folder(), SHAPE));
      while (!start.isDone()) {
        var unused = answerTo(job);
        Thread.sleep(20);
      }
      start.join();

      assertThat(cluster.nodes(Role.COORDINATOR))
          .allMatch(node -> cluster.pid(node.id()).isPresent());
      assertThat(answerTo(job)).contains("earlier");
    } finally {
      cluster.down();
    }
  }

  @Test
  @KnownBug(id = "R4-T58", failsWith = "[the new coordinator's process]")
  void norOneThatNeverRanWithTheFormerSecret(@TempDir Path dir) throws Exception {
    LocalCluster cluster = LocalCluster.up(dir.resolve("cluster"), SHAPE);
    try {
      HttpRequest job = requestAfterANewSecret(cluster);
      String asked =
          cluster.nodes(Role.COORDINATOR).stream()
              .filter(node -> node.port() + 1 == job.uri().getPort())
              .findAny()
              .orElseThrow()
              .id();
      try (Stream<Path> files = Files.walk(cluster.dir(asked))) {
        Files.delete(files.filter(file -> file.endsWith("job-keys")).findAny().orElseThrow());
      }
      cluster.nodes(Role.METASTORE).forEach(node -> cluster.start(node.id()));
      cluster.start(asked);
      while (cluster.pid(asked).isPresent() && !answerTo(job).contains("another secret")) {
        Thread.sleep(20);
      }
      cluster.nodes(Role.COORDINATOR).stream()
          .filter(node -> !node.id().equals(asked))
          .forEach(node -> cluster.start(node.id()));
      while (cluster.pid(asked).isPresent() && !answerTo(job).contains("\"earlier\"")) {
        Thread.sleep(20);
      }

      assertThat(cluster.pid(asked)).as("the new coordinator's process").isPresent();
    } finally {
      cluster.down();
    }
  }

  /** Submits a job, stops the cluster and changes its secret. The request is for that job. */
  private static HttpRequest requestAfterANewSecret(LocalCluster cluster) throws IOException {
    String url;
    try (TaktClient client = new TaktClient(cluster.access())) {
      String source =
          "synthetic:{\"seed\": 1, \"partitions\": 1, \"phases\": [{\"seconds\": 1, \"rate\": 10}]}";
      client.submit(
          new Submission(
              "earlier", "fraud", new byte[0], Map.of(), source, "store", Settings.DEFAULT));
      url = client.status().http();
    }
    cluster.down();
    String secret = Secret.generate().token();
    Files.writeString(cluster.folder().resolve("secret"), secret);
    return HttpRequest.newBuilder(URI.create(url + "/v1/jobs/earlier"))
        .header("Authorization", "Bearer " + secret)
        .build();
  }

  private String answerTo(HttpRequest request) throws InterruptedException {
    try {
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    } catch (IOException notYet) {
      return "";
    }
  }
}

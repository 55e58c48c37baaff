package takt.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import takt.base.Metastore;
import takt.commands.cluster.LocalCluster;
import takt.commands.cluster.LocalNode;
import takt.engine.job.Endpoint;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.meta.MetastorePaths;
import takt.platform.RealWorld;
import takt.server.node.Role;
import takt.tools.bench.BenchCluster;

/** A job goes on without its topic of cuts only when that is accepted. */
@Timeout(300)
@EnabledIf(value = "takt.cli.Installed#kcat", disabledReason = "needs kcat on the PATH")
class LostCutsTest {
  private static final String JOB = MetastorePaths.job("live");
  private static final String PINNED = "(\"accepts_loss\":false),\"topic_id\":\"[^\"]*\"";

  @Test
  void alsoOneOfAnEarlierRelease(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws Exception {
    var options = LocalCluster.Options.workers(1).withCores(1).withKafka(1).temporary();
    try (KafkaCluster cluster = new KafkaCluster(LocalCluster.up(dir, options));
        RealWorld world = RealWorld.client(cluster.local.access(), cause -> {})) {
      cluster.submitFraud("live", cluster.address("in?partitions=1"), cluster.address("out"));
      cluster.kcat(KafkaJobsTest.lines(0, 1), "-P", "-t", "in");
      assertThat(cluster.consume("out", 1)).hasSize(1);
      String pinned = pinnedSource(world);
      assertThat(pinned).containsPattern(PINNED);

      List<LocalNode> coordinators = cluster.local.nodes(Role.COORDINATOR);
      coordinators.forEach(node -> cluster.local.kill(node.id()));
      String older = pinned.replace("\"version\":6", "\"version\":5").replaceFirst(PINNED, "$1");
      BenchCluster.await("the older record", () -> store(world, older));
      coordinators.forEach(node -> cluster.local.start(node.id()));
      BenchCluster.await("the pin", () -> pinned.equals(pinnedSource(world)));
      cluster.kcat(KafkaJobsTest.lines(1, 2), "-P", "-t", "in");
      assertThat(cluster.consume("out", 2)).hasSize(2);

      cluster.topics.admin().deleteTopics(cutsAndMark(cluster)).all().get();
      BenchCluster.await("the stop", () -> cluster.client.job("live").state() == JobState.FAILED);
      assertThat(cluster.client.job("live").failure()).contains("cuts are lost");
      assertThat(cutsAndMark(cluster)).isEmpty();

      // The groups reach only to offset 2, so only the failed job's pin shows this loss.
      cluster.kcat(KafkaJobsTest.lines(2, 3), "-P", "-t", "in");
      assertThatThrownBy(
              () -> cluster.submitFraud("back", cluster.address("in"), cluster.address("other")))
          .hasMessageContaining("offsets 0 to 2");

      cluster.client.reconnect(
          "live", Map.of("", cluster.address("in?accept=lost_cuts")), Map.of());
      cluster.client.resume("live");
      assertThat(cluster.consume("out", 3)).hasSize(3).doesNotHaveDuplicates();
    }
  }

  private static List<String> cutsAndMark(KafkaCluster cluster) throws Exception {
    return cluster.topics.names().stream()
        .filter(name -> name.matches("takt-(cuts|reached)-in-.*"))
        .toList();
  }

  private static String pinnedSource(RealWorld world) {
    return read(world) instanceof Metastore.Found found
        ? JobRecord.FORMAT.decode(found.data()).spec().source().pinned()
        : "";
  }

  private static Metastore.Read read(RealWorld world) {
    CompletableFuture<Metastore.Read> read = new CompletableFuture<>();
    world.loop().execute(() -> world.metastore().readLatest(JOB, read::complete));
    return read.join();
  }

  private static boolean store(RealWorld world, String pinned) {
    if (!(read(world) instanceof Metastore.Found found)) {
      return false;
    }
    JobRecord job = JobRecord.FORMAT.decode(found.data());
    Endpoint old = job.spec().source();
    var ends =
        new JobLoader.Pinned(new Endpoint(old.scheme(), old.label(), pinned), job.spec().sink());
    byte[] bytes = JobRecord.FORMAT.encode(job.withSpec(job.spec().with(ends)));
    List<Metastore.Change> change = List.of(new Metastore.Update(JOB, found.version(), bytes));
    CompletableFuture<Metastore.Outcome> written = new CompletableFuture<>();
    world.loop().execute(() -> world.metastore().write(change, written::complete));
    return written.join() == Metastore.Outcome.DONE;
  }
}

package takt.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import takt.cli.Main;
import takt.cli.jobs.Jars;
import takt.commands.cluster.LocalCluster;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.testsupport.ReservedPorts;
import takt.tools.bench.BenchCluster;

/** A worker that rehearses shows a job's functions no record but those of its input. */
@Timeout(240)
class RealRecordsTest {
  private static final String CLASSES =
      """
      public record Sale(long shop) {}
      static long note(String file, long shop) {
        try (var out = new java.io.FileWriter(file, true)) {
          out.write(shop + "\\n");
          return shop;
        } catch (java.io.IOException e) {
          throw new java.io.UncheckedIOException(e);
        }
      }
      """;

  private static final String BODY =
      """
      String file = options.text("notes", "");
      pipeline.source(Sale.class).map(Long.class, sale -> note(file, sale.shop())).output("out");
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void aJobOnManyPartitionsActsOnlyOnItsInput() throws Exception {
    byte[] jar = Files.readAllBytes(Jars.build(dir, "sales", CLASSES, BODY));
    Path notes = dir.resolve("notes");
    var options = LocalCluster.Options.workers(1).withCores(1).withKafka(1).temporary();
    try (var cluster = new KafkaCluster(LocalCluster.up(dir.resolve("cluster"), options))) {
      Process worker = startRehearsingWorker(cluster.local.folder());
      try {
        BenchCluster.await(
            "the worker", () -> cluster.client.catalog().roster().seatOf("warm") >= 0);
        cluster.client.submit(
            new Submission(
                "sales",
                "sales.jar",
                jar,
                Map.of("notes", notes.toString()),
                cluster.address("sales") + "?partitions=8",
                "store",
                Settings.DEFAULT));
        List<String> shops = IntStream.range(7000, 7020).mapToObj(Integer::toString).toList();
        String body = "shop\n" + String.join("\n", shops);
        assertThat(cluster.ingest("sales", "text/csv", body).statusCode()).isEqualTo(200);
        BenchCluster.await("all rows", () -> cluster.client.job("sales").records() == shops.size());

        assertThat(Files.readAllLines(notes).stream().distinct().limit(100))
            .containsExactlyInAnyOrderElementsOf(shops);
        // One of the engine, at the worker's start, and one for the job.
        BenchCluster.await(
            "both rehearsals",
            () ->
                contentOf(dir.resolve("warm").resolve("node.log").toFile())
                        .split("Rehearsed ", -1)
                        .length
                    > 2);
      } finally {
        worker.destroyForcibly().waitFor();
      }
    }
  }

  private Process startRehearsingWorker(Path cluster) throws Exception {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx512m",
            "-XX:ActiveProcessorCount=2",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "node",
            "worker",
            "--cluster=" + cluster,
            "--dir=" + dir.resolve("warm"),
            "--id=warm",
            "--cores=1",
            "--listen=127.0.0.1:" + ReservedPorts.take(),
            "--health=127.0.0.1:" + ReservedPorts.take(),
            "--rehearse=true")
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve("warm.log").toFile())
        .start();
  }
}

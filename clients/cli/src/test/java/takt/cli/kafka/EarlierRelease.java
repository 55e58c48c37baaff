package takt.cli.kafka;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import takt.base.Metastore;
import takt.client.ExportFolder;
import takt.client.Exporter;
import takt.commands.cluster.LocalNode;
import takt.engine.job.Code;
import takt.engine.job.Export;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.meta.MetastorePaths;
import takt.platform.RealWorld;
import takt.runtime.Counts;
import takt.server.node.Role;
import takt.tools.bench.BenchCluster;

/** Makes stopped jobs and exports look as earlier releases left them: without input fields. */
final class EarlierRelease {
  private EarlierRelease() {}

  static void forgetFields(KafkaCluster cluster, List<String> jobs) {
    stop(cluster, jobs);
    List<LocalNode> coordinators = cluster.local.nodes(Role.COORDINATOR);
    coordinators.forEach(node -> cluster.local.kill(node.id()));
    try (RealWorld world = RealWorld.client(cluster.local.access(), cause -> {})) {
      for (String job : jobs) {
        BenchCluster.await("the record of " + job, () -> forgot(world, MetastorePaths.job(job)));
      }
    }
    coordinators.forEach(node -> cluster.local.start(node.id()));
  }

  static ExportFolder export(KafkaCluster cluster, String job, Path folder) throws IOException {
    stop(cluster, List.of(job));
    return withoutFields(cluster, job, folder, false, true);
  }

  /** As this release exports a stopped job that only an earlier one has run. */
  static ExportFolder exportOfItsJob(KafkaCluster cluster, String job, Path folder)
      throws IOException {
    return withoutFields(cluster, job, folder, true, true);
  }

  /** As {@link #export}, of a stopped job whose jar ran under tolerant rules. */
  static ExportFolder tolerantExport(KafkaCluster cluster, String job, Path folder)
      throws IOException {
    return withoutFields(cluster, job, folder, false, false);
  }

  private static ExportFolder withoutFields(
      KafkaCluster cluster, String job, Path folder, boolean hasFacts, boolean hasStrictJar)
      throws IOException {
    Export it = Exporter.export(cluster.client, job, folder, notice -> {});
    Export.CodeNote code = it.code();
    return new ExportFolder(
        ExportFolder.open(folder).store(),
        new Export(
            it.job(),
            it.jobId(),
            it.exportedAtMs(),
            it.settled(),
            it.descent(),
            new Export.CodeNote(
                code.name(),
                code.jarBytes(),
                code.jarChecksum(),
                code.options(),
                code.shape(),
                List.of(),
                List.of(),
                List.of(),
                "",
                hasStrictJar),
            it.source(),
            it.sink(),
            it.intervalMs(),
            it.keyGroups(),
            it.firstIteration(),
            it.cuts(),
            it.carry(),
            it.parameters(),
            it.chunks(),
            hasFacts ? it.connectors() : null,
            Counts.NONE,
            it.packs(),
            List.of(),
            null));
  }

  private static void stop(KafkaCluster cluster, List<String> jobs) {
    jobs.forEach(cluster.client::stop);
    BenchCluster.await(
        "the stop",
        () -> jobs.stream().allMatch(job -> cluster.client.job(job).state() == JobState.STOPPED));
  }

  private static boolean forgot(RealWorld world, String path) {
    CompletableFuture<Metastore.Read> read = new CompletableFuture<>();
    world.loop().execute(() -> world.metastore().readLatest(path, read::complete));
    if (!(read.join() instanceof Metastore.Found found)) {
      return false;
    }
    JobRecord job = JobRecord.FORMAT.decode(found.data());
    Code code = job.spec().code();
    Code without = code.replacing(code.shape(), code.dropped(), List.of());
    byte[] bytes = JobRecord.FORMAT.encode(job.withSpec(job.spec().with(without)));
    List<Metastore.Change> change = List.of(new Metastore.Update(path, found.version(), bytes));
    CompletableFuture<Metastore.Outcome> written = new CompletableFuture<>();
    world.loop().execute(() -> world.metastore().write(change, written::complete));
    return written.join() == Metastore.Outcome.DONE;
  }
}

package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import takt.base.Messenger;
import takt.base.Roster;
import takt.client.ExportFolder;
import takt.client.TaktClient;
import takt.commands.cluster.LocalCluster;
import takt.engine.job.Export;
import takt.engine.job.Pack;
import takt.engine.log.Checkpoint;
import takt.engine.log.LayerChecks;
import takt.engine.meta.Scope;
import takt.platform.RealWorld;
import takt.reference.Weights;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.client.BlockClient;

@ExtendWith(Shared.class)
@Timeout(180)
class ExportTest {
  @TempDir Path folder;

  private long export(String job, String to) {
    return Long.parseLong(takt("export", "--name", job, "--to", to).ok().strip());
  }

  private String path(String name) {
    return folder.resolve(name).toString();
  }

  @Test
  void aJobGoesOnInAClusterOfAnotherSizeAsItWouldHave() throws IOException {
    SampleTraffic traffic = new SampleTraffic(21, 12);
    takt("submit", "--name", "mover", "fraud", "--source", traffic.paced(), "--checkpoint", "200ms")
        .ok();
    Shared.awaitBatches("mover", 3);
    String weights = Files.writeString(folder.resolve("weights"), "[1,2,3,4,5,6,7,8,9]").toString();
    long changed =
        Long.parseLong(takt("weights", "--name", "mover", "--file", weights).ok().strip());
    Shared.await("a checkpoint", () -> client().job("mover").checkpointBatch() >= changed);
    long first = export("mover", path("export"));
    takt("delete", "--name", "mover").failsWith("cancel it first");
    takt("cancel", "--name", "mover").ok();
    takt("delete", "--name", "mover").ok();
    List<String> expected =
        traffic.digests(120, Weights.DEFAULT.changedFrom(changed, 1, 2, 3, 4, 5, 6, 7, 8, 9));

    LocalCluster other =
        LocalCluster.up(
            folder.resolve("other"), LocalCluster.Options.workers(1).withCores(3).temporary());
    try {
      takt(
              other,
              "submit",
              "--name",
              "moved",
              "--from",
              path("export"),
              "--source",
              traffic.unpaced(),
              "--wait")
          .ok();
      Shared.Result read = takt(other, "read", "--name", "moved", "--batches");
      assertThat(SampleTraffic.withoutTimes(read.rows()))
          .isEqualTo(expected.subList((int) first, 120));
      assertThat(read.err()).contains("its first batch is " + first);
      takt(other, "read", "--name", "moved", "--batches", "--from-batch", "" + (first - 1))
          .failsWith("started from an export", "first batch is " + first);
      assertThat(takt(other, "replay", "--name", "moved", "--from-batch", "119").rows())
          .containsExactly(expected.get(119) + ",0");
      takt(other, "replay", "--name", "moved", "--from-batch", "0")
          .failsWith("batches " + first + " to 119", "the job that was exported");
      assertThat(isOnBothSides(other, "moved", first - 1)).as("imported on both sides").isTrue();
    } finally {
      other.down();
    }
  }

  static boolean isOnBothSides(LocalCluster cluster, String job, long batch) {
    CompletableFuture<Boolean> mirrored = new CompletableFuture<>();
    try (TaktClient client = new TaktClient(cluster.access());
        RealWorld world = RealWorld.client(cluster.access(), mirrored::completeExceptionally)) {
      Checkpoint.Layer layer =
          client.catalog().head(client.catalog().jobOrThrow(job)).bases(false).stream()
              .filter(base -> base.batch() == batch)
              .findFirst()
              .orElseThrow()
              .layers()
              .get(0);
      Roster roster = client.catalog().roster();
      Scope scope = new Scope(world);
      scope.execute(
          () -> {
            Blocks blocks = new BlockClient(world, new Messenger(world));
            blocks.use(roster);
            LayerChecks.chunksOf(
                scope,
                blocks,
                layer,
                chunks ->
                    blocks.check(
                        chunks.orElseThrow().stream().map(BlockRef::mirror).toList(),
                        () -> true,
                        mirrored::complete));
          });
      return mirrored.join();
    }
  }

  @Test
  void anIterativeJobGoesOnWithItsNextIteration() {
    String source = new SampleTraffic(22, 2).unpaced();
    takt("submit", "--name", "fit-1", "refit", "--iterations", "1000000", "--source", source).ok();
    Shared.awaitBatches("fit-1", 5);
    takt("stop", "--name", "fit-1").ok();
    long first = export("fit-1", path("export"));
    assertThat(first).isEqualTo(client().job("fit-1").committedBatch() + 1);
    takt("submit", "--name", "fit-2", "--from", path("export"), "--source", source)
        .failsWith("[iterations]");
    takt(
            "submit",
            "--name",
            "fit-2",
            "--from",
            path("export"),
            "--source",
            source,
            "--iterations",
            "" + (first + 20),
            "--wait")
        .ok();
    takt("resume", "--name", "fit-1").ok();
    Shared.awaitBatches("fit-1", 20);

    assertThat(takt("read", "--name", "fit-2", "--output", "model").rows())
        .isEqualTo(
            takt("read", "--name", "fit-1", "--output", "model", "--from-batch", "" + first)
                .rows()
                .subList(0, 20));
  }

  @Test
  void whatDoesNotFitTheExportIsRefusedByName() throws IOException {
    String source = new SampleTraffic(23, 600).paced();
    takt(
            "submit",
            "--name",
            "strict",
            Jars.counter(folder, 1, "long").toString(),
            "--source",
            source,
            "--checkpoint",
            "1h")
        .ok();
    Shared.awaitBatches("strict", 3);
    takt("export", "--name", "strict", "--to", path("export"))
        .failsWith("no checkpoint", "takt stop");
    takt("stop", "--name", "strict").ok();
    export("strict", path("export"));
    takt("export", "--name", "strict", "--to", path("export")).failsWith("not an empty folder");
    try (Stream<Path> files = Files.list(folder)) {
      assertThat(files).noneMatch(file -> file.getFileName().toString().startsWith("."));
    }

    submitFrom(source, Jars.counter(folder, 2, "String").toString())
        .failsWith("does not fit", "seen");
    submitFrom(source, "--batch", "50ms").failsWith("100ms, not 50ms");
    submitFrom(source, "--key-groups", "2").failsWith("key groups");
    submitFrom(new SampleTraffic(24, 600).paced()).failsWith("not the exported job's", "profile");
    Export export = ExportFolder.open(folder.resolve("export")).export();
    String state = export.packsOf(Pack.STATE).get(0).name();
    for (String name : List.of("checkpoint", state, export.packsOf(Pack.JAR).get(0).name())) {
      Path file = folder.resolve("export").resolve(name);
      byte[] whole = Files.readAllBytes(file);
      byte[] flipped = whole.clone();
      flipped[whole.length / 2] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, whole.length - 1))) {
        Files.write(file, damaged);
        submitFrom(source).failsWith(file.toString(), "damaged");
      }
      Files.delete(file);
      submitFrom(source).failsWith(name);
      Files.write(file, whole);
    }
    assertThat(client().catalog().latestJob("from-export")).isEmpty();

    submitFrom(source).ok();
    Shared.awaitBatches("from-export", 2);
  }

  private Shared.Result submitFrom(String source, String... more) {
    Stream<String> usual =
        Stream.of("--name", "from-export", "--from", path("export"), "--source", source);
    return takt("submit", Stream.concat(usual, Stream.of(more)).toArray(String[]::new));
  }
}

package takt.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.cli.kafka.FaultyProxy.Fault.CUT_ANSWER;
import static takt.cli.kafka.FaultyProxy.Fault.CUT_REQUEST;
import static takt.cli.kafka.FaultyProxy.Fault.ERROR;
import static takt.cli.kafka.FaultyProxy.Fault.LOSE_ANSWER;
import static takt.cli.kafka.FaultyProxy.Fault.THROTTLE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import takt.cli.SeaweedFs;
import takt.client.ExportFolder;
import takt.commands.cluster.LocalCluster;
import takt.engine.job.ArchiveStore;
import takt.engine.job.DeleteOption;
import takt.engine.job.Export;
import takt.engine.job.Growth;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Pack;
import takt.engine.log.Head;
import takt.s3.Bucket;
import takt.s3.S3Address;
import takt.tools.bench.BenchCluster;

/** What an archive needs of its store, and a whole takeover, on a real S3 server. */
@Timeout(300)
@EnabledIf(value = "takt.cli.Installed#seaweedFs", disabledReason = "needs weed on the PATH")
class ArchiveInS3Test {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static SeaweedFs server;
  private static FaultyProxy proxy;

  private final byte[] large = new byte[1 << 20];

  @BeforeAll
  static void start() throws IOException {
    server = new SeaweedFs(dir.resolve("s3"));
    proxy = new FaultyProxy(server.port());
  }

  @AfterAll
  static void stop() throws IOException {
    proxy.close();
    server.close();
  }

  @Test
  void aWriteIsConditionalOnTheVersion() throws IOException {
    ArchiveStore store = store(server.port(), "conditions");
    assertThat(store.versionOf("a")).isEqualTo(ArchiveStore.ABSENT);
    String first = store.replace("a", ArchiveStore.ABSENT, new byte[] {1}).orElseThrow();
    String second = store.replace("a", first, new byte[] {2, 3}).orElseThrow();

    assertThat(store.replace("a", first, large)).isEmpty();
    assertThat(store.replace("a", ArchiveStore.ABSENT, large)).isEmpty();
    assertThat(store.replace("b", first, large)).isEmpty();
    assertThat(store.versionOf("a"))
        .isEqualTo(second)
        .isEqualTo(store.readVersioned("a").version());
    assertThat(store.read("a", 1, 100)).containsExactly(3);
    assertThat(store.read("a", 5, 100)).isEmpty();
    assertThat(store.read("b", 0, 100)).isEmpty();
  }

  @Test
  void throttlingErrorsAndCutsThatPassCostOnlyTime() throws IOException {
    ArchiveStore store = store(proxy.port(), "passing");
    new Random(1).nextBytes(large);
    for (FaultyProxy.Fault fault : List.of(THROTTLE, ERROR, CUT_REQUEST, LOSE_ANSWER, CUT_ANSWER)) {
      proxy.faults.add(fault == CUT_ANSWER ? ERROR : fault);
      store.write(fault.name(), large);
      proxy.faults.add(fault);
      assertThat(store.read(fault.name(), 0, large.length)).as(fault.name()).isEqualTo(large);
      assertThat(proxy.faults).isEmpty();
    }
    proxy.faults.add(LOSE_ANSWER);
    assertThat(store.create("once", new byte[1])).as("a write that meets itself").isTrue();
  }

  @Test
  void aWriteWhoseAnswerIsLostIsNotTakenForAnothers() throws IOException {
    ArchiveStore store = store(proxy.port(), "unanswered");
    String version = ArchiveStore.ABSENT;
    for (byte content : new byte[] {1, 2}) {
      proxy.faults.add(LOSE_ANSWER);
      version = store.replace("a", version, new byte[] {content}).orElseThrow();
      assertThat(store.versionOf("a")).isEqualTo(version);
    }
    proxy.faults.add(LOSE_ANSWER);
    assertThat(store.replace("a", ArchiveStore.ABSENT, new byte[] {3})).isEmpty();
    assertThat(store.replace("a", ArchiveStore.ABSENT, new byte[] {2})).as("sent once").isEmpty();
  }

  @Test
  void anUploadThatIsAlwaysCutFailsAndLeavesNoObject() throws IOException {
    ArchiveStore store = store(proxy.port(), "cut");
    proxy.faults.addAll(Collections.nCopies(20, CUT_REQUEST));
    assertThatThrownBy(() -> store.write("a", large))
        .hasMessageContaining("s3://archives/cut fails");
    proxy.faults.clear();
    assertThat(store.list("")).isEmpty();
  }

  @Test
  void aListingHasAllItsPagesAndNothingOfANeighbour() throws IOException {
    ArchiveStore store = store(server.port(), "paged");
    store(server.port(), "paged2").write("blocks/0", new byte[1]);
    IntStream.rangeClosed(0, 1_000)
        .parallel()
        .forEach(
            i ->
                assertThatNoException()
                    .isThrownBy(() -> store.write("blocks/" + i, new byte[1 + i / 1_000])));
    assertThat(store.list("blocks/")).hasSize(1_001).containsEntry("blocks/1000", 2L);
  }

  @Test
  void aWrongLoginOrBucketIsNotTakenForAnEmptyArchive() {
    var stranger =
        new Bucket(SeaweedFs.clientOf(server.port(), "wrong"), S3Address.parse("s3://archives/a"));
    assertThatThrownBy(() -> stranger.readVersioned("a")).hasMessageContaining("403");
    var astray =
        new Bucket(
            SeaweedFs.clientOf(server.port(), SeaweedFs.SECRET), S3Address.parse("s3://none/a"));
    assertThatThrownBy(() -> astray.readVersioned("a"))
        .hasMessageContaining("bucket does not exist");
  }

  @Test
  @EnabledIf(value = "takt.cli.Installed#kcat", disabledReason = "needs kcat on the PATH")
  void aRestoredJobTakesOverTheTopicsOfAJobThatStillRunsUnlessAPackIsDamaged() throws Exception {
    Path folder = dir.resolve("cluster");
    assertThat(
            server.takt(
                "cluster", "up", "--dir", "" + folder, "--workers=2", "--cores=1", "--kafka=1"))
        .startsWith("0");
    try (KafkaCluster cluster = new KafkaCluster(LocalCluster.open(folder))) {
      String at = "--cluster=" + folder;
      String source = "--source=" + cluster.address("in?partitions=2");
      String sink = "--sink=" + cluster.address("out?format=csv&partitions=2&key=txn_id");
      String archive = "s3://archives/pay";
      assertThat(
              server.takt("submit", at, "--name=old", "fraud", source, sink, "--archive", archive))
          .startsWith("0");
      cluster.kcat(KafkaJobsTest.lines(0, 30), "-P", "-t", "in");
      cluster.consume("out", 30);
      cluster.client.stop("old");
      long stoppedAt = cluster.client.awaitEnd("old", status -> {}).committedBatch();
      BenchCluster.await(
          "the archive", () -> cluster.client.job("old").archive().nextBatch() > stoppedAt);

      ArchiveStore store = store(server.port(), "pay");
      String pack = ExportFolder.open(store).export().packsOf(Pack.STATE).get(0).name();
      byte[] sound = store.readVersioned(pack).bytes();
      store.write(pack, new byte[sound.length]);
      String[] restoredJob = {"submit", at, "--name=restored", "--from", archive, source, sink};
      assertThat(server.takt(restoredJob)).startsWith("1").contains(pack + " is damaged");
      store.write(pack, sound);

      cluster.client.resume("old");
      cluster.client.setParameter("old", "weights", "[1,2,3,4,5,6,7,8,9]");
      cluster.kcat(KafkaJobsTest.lines(30, 60), "-P", "-t", "in");
      List<String> before = cluster.consume("out", 60);
      assertThat(server.takt(restoredJob)).startsWith("0").contains("its archive is " + archive);
      BenchCluster.await("its end", () -> cluster.client.job("old").state() == JobState.FAILED);
      cluster.kcat(KafkaJobsTest.lines(60, 90), "-P", "-t", "in");

      assertThat(cluster.client.job("old").failure()).contains("another job has taken over");
      assertThat(cluster.consume("out", 90))
          .hasSize(90)
          .doesNotHaveDuplicates()
          .containsAll(before)
          .containsAll(cluster.stored("restored", "decisions"));
      long next = 0;
      for (String marker : cluster.consume("out._batches", 1)) {
        assertThat(marker).contains("\"batch\":" + next + ",");
        next = Long.parseLong(marker.replaceAll(".*\"last_batch\":([0-9]+).*", "$1")) + 1;
      }
      cluster.client.cancel("restored");
      cluster.client.delete("restored", Set.of(DeleteOption.DROP_UNPUBLISHED));
      eachOutputKeepsItsTopicAfterAnUpgrade(cluster, at);
      aSinkThatWasNeverOpenedIsTakenOverToo(cluster, at);
      soIsOneThatEndsWhereTheJobWasMoved(cluster, at);
    }
  }

  /** The upgrade's output comes first in the code, and gets a topic of its own. */
  private static void eachOutputKeepsItsTopicAfterAnUpgrade(KafkaCluster cluster, String at)
      throws IOException {
    String source = "--source=" + cluster.address("in");
    String sink = "--sink=" + cluster.address("scores?format=csv");
    String archive = "s3://archives/trees";
    assertThat(
            server.takt("submit", at, "--name=trees", "trees", source, sink, "--archive", archive))
        .startsWith("0");
    cluster.consume("scores", 90);
    cluster.client.upgrade("trees", "trees", new byte[0], Map.of("features", "1"));

    String from = "--from=" + archive;
    String option = "--option=features=1";
    assertThat(server.takt("submit", at, "--name=next", from, option, source, sink))
        .startsWith("0");
    BenchCluster.await("its end", () -> cluster.client.job("trees").state() == JobState.FAILED);
    cluster.kcat(KafkaJobsTest.lines(90, 100), "-P", "-t", "in");
    assertThat(cluster.consume("scores", 100)).hasSize(100).doesNotHaveDuplicates();
    assertThat(cluster.consume("scores.features", 10)).hasSize(10);
    assertThat(
            server.takt(
                "submit", at, "--name=other", from, option, source, sink, "--sink=rejects=store"))
        .startsWith("1")
        .contains(
            "has the outputs [scores, features, rejects], and would now get [scores, features]");
  }

  /** Puts the archive and the sink back to how they are in a job's first seconds. */
  private static void aSinkThatWasNeverOpenedIsTakenOverToo(KafkaCluster cluster, String at)
      throws Exception {
    ArchiveStore store = store(server.port(), "pay");
    forgetTheSinks(store, ExportFolder.open(store).export());
    cluster.topics.admin().deleteTopics(List.of("out", "out._batches")).all().get();

    assertThat(
            server.takt(
                "submit",
                at,
                "--name=early",
                "--from=" + store,
                "--source=" + cluster.address("in"),
                "--sink=" + cluster.address("out")))
        .contains("its archive is " + store);
  }

  /** A job that has been moved runs from its export's checkpoint, and has yet to open its sink. */
  private static void soIsOneThatEndsWhereTheJobWasMoved(KafkaCluster cluster, String at)
      throws Exception {
    cluster.client.stop("next");
    long stoppedAt = cluster.client.awaitEnd("next", status -> {}).committedBatch();
    BenchCluster.await(
        "the archive", () -> cluster.client.job("next").archive().nextBatch() > stoppedAt);
    JobRecord job = cluster.client.catalog().jobOrThrow("next");
    Head head = cluster.client.catalog().head(job);
    cluster.client.delete("next");
    ArchiveStore store = store(server.port(), "trees");
    Export stopped = ExportFolder.open(store).export();
    var contents =
        new Export.Contents(
            Export.sumOf(new byte[0]), List.of(), stopped.packs(), stopped.connectors());
    forgetTheSinks(
        store, Export.of(job, head, stopped.point(), contents, false, 0).with(stopped.growth()));

    assertThat(
            server.takt(
                "submit",
                at,
                "--name=moved",
                "--from=" + store,
                "--option=features=1",
                "--source=" + cluster.address("in"),
                "--sink=" + cluster.address("scores?format=csv")))
        .contains("its archive is " + store);
    cluster.kcat(KafkaJobsTest.lines(100, 110), "-P", "-t", "in");
    assertThat(cluster.consume("scores", 110)).hasSize(110).doesNotHaveDuplicates();
  }

  private static void forgetTheSinks(ArchiveStore store, Export late) throws IOException {
    Growth was = late.growth();
    Growth early =
        new Growth(
            was.owner(),
            0,
            was.serial(),
            new long[0],
            was.decisions(),
            was.revision(),
            true,
            was.semantics(),
            was.settings(),
            List.of(),
            was.outputs(),
            "");
    store.write(ArchiveStore.DESCRIPTION, Export.FORMAT.encode(late.with(early)));
  }

  private static ArchiveStore store(int port, String prefix) {
    return new Bucket(
        SeaweedFs.clientOf(port, SeaweedFs.SECRET), new S3Address(SeaweedFs.BUCKET, prefix));
  }
}

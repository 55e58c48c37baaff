package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.cli.SeaweedFs;
import takt.client.ExportFolder;
import takt.client.Exporter;
import takt.client.JobStatus;
import takt.client.TaktClient;
import takt.commands.cluster.LocalCluster;
import takt.engine.job.ArchiveStore;
import takt.engine.job.DeleteOption;
import takt.engine.job.Export;
import takt.engine.job.ExportStore;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Pack;
import takt.engine.job.SinkRoute;
import takt.engine.job.TentativeChange;
import takt.engine.publish.AppendProgress;
import takt.s3.Bucket;
import takt.s3.S3Address;
import takt.testsupport.KnownBug;
import takt.tools.bench.BenchCluster;

/**
 * A restored job is the archived job, or nothing leaves it. With a real broker and a real S3
 * server.
 */
@Timeout(300)
@EnabledIf(value = "takt.cli.Installed#seaweedFs", disabledReason = "needs weed on the PATH")
class SameJobTest {
  private static final String RECORDS = "public record In(long id) {}";
  private static final String BODY =
      """
      pipeline.parameter("note", Long.class, 0L);
      int fee = options.integer("fee", 1, 1, 99) * options.integer("secret_fee", 1, 1, 99);
      if (fee == 50) pipeline.parameter("more", Long.class, 0L);
      pipeline.source(In.class).map(In.class, it -> { if (it.id() == 2 && (fee == 77 || new java.io.File("OUTAGE").exists())) throw new IllegalStateException("login refused"); return new In(fee * it.id()); }).output("out");
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static SeaweedFs server;
  private static LocalCluster cluster;
  private static TaktClient client;
  private static String jar;

  private String job;

  @BeforeAll
  static void start() throws IOException {
    server = new SeaweedFs(dir.resolve("s3"));
    Path folder = dir.resolve("cluster");
    assertThat(
            server.takt(
                "cluster", "up", "--dir=" + folder, "--workers=2", "--cores=1", "--kafka=1"))
        .startsWith("0");
    cluster = LocalCluster.open(folder);
    client = new TaktClient(cluster.access());
    jar =
        Jars.build(dir, "fees", RECORDS, BODY.replace("OUTAGE", dir.resolve("outage").toString()))
            .toString();
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.down();
    server.close();
  }

  @Test
  void aRestoredJobWithOtherCodeOrAnotherValueIsRefusedWhateverItsSink() throws IOException {
    job = "priced";
    assertThat(submit(job, jar, "--option=secret_fee=2"))
        .startsWith("1")
        .contains("secret.secret_fee", "plain.secret_fee");
    assertThat(submit(job, jar, "--option=fee=5", "--option=secret.secret_fee=2")).startsWith("0");
    awaitBatch(job, 1);
    String newer =
        Jars.build(dir, "newer", RECORDS, BODY.replace("fee * it", "2 * fee * it")).toString();

    assertThat(restoredJob("--option=fee=50", "--option=secret.secret_fee=2"))
        .startsWith("1")
        .contains("another value");
    assertThat(restoredJob(newer, "--option=fee=5", "--option=secret.secret_fee=2"))
        .startsWith("1")
        .contains("archived code");
    assertThat(description().growth().owner()).isEqualTo(client.catalog().jobOrThrow(job).id());
    assertThat(restoredJob("--option=fee=5", "--option=secret.secret_fee=2"))
        .startsWith("0")
        .contains("[secret.secret_fee]");
    client.cancel("priced-restored");
  }

  @Test
  void aChangeThatTheArchiveMustHaveDoesNotWaitForAFileToRoll() throws IOException {
    job = "rolling";
    String sink = "--sink=parquet:s3://" + SeaweedFs.BUCKET + "/lake?roll=1h";
    assertThat(submit(job, jar, sink)).startsWith("0");
    awaitBatch(job, 1);
    client.upgrade(job, "fees.jar", Files.readAllBytes(Path.of(jar)), Map.of("fee", "3"));
    awaitBatch(job, client.setParameter(job, "note", "1") + 2);
    client.cancel(job);
  }

  /** As release c9991584 has written it. */
  @Test
  void aDescriptionWithoutADigestOfTheOptionsGetsOneFromItsJob() throws IOException {
    job = "undigested";
    assertThat(submit(job, jar, "--option=fee=5")).startsWith("0");
    awaitBatch(job, 1);
    String digest = description().code().fingerprint();
    assertThat(digest).isNotEmpty();
    ArchiveStore store = archive();
    String name = ExportStore.DESCRIPTION;
    String version;
    do {
      version = store.versionOf(name);
    } while (store
        .replace(name, version, Export.FORMAT.encode(description().withFingerprint("")))
        .isEmpty());

    while (!description().code().fingerprint().equals(digest)) {
      awaitBatch(job, client.job(job).committedBatch() + 1);
    }
    assertThat(restoredJob("--option=fee=50")).startsWith("1").contains("another value");
    client.cancel(job);
  }

  @Test
  void aValueThatIsNotInTheArchiveIsHeldAgainstTheListingFromTheCheckpointOn() throws Exception {
    job = "hidden";
    String sink = "--sink=kafka://" + cluster.kafka() + "/hidden-out";
    assertThat(submit(job, jar, "--option=secret.secret_fee=5", sink, "--checkpoint=10m"))
        .startsWith("0");
    while (!cancelAfterAListedRecord()) {
      client.resume(job);
    }
    long last = client.job(job).committedBatch();
    Export.CodeNote code = description().code();

    assertThat(restoredJob("--option=secret.secret_fee=50", sink)).startsWith("0");
    BenchCluster.await("its end", () -> client.job("hidden-restored").state() == JobState.FAILED);
    assertThat(client.job("hidden-restored").failure()).contains("has come out otherwise");
    assertThat(client.job("hidden-restored").records()).isZero();
    assertThat(description().code()).isEqualTo(code);
    client.delete("hidden-restored");

    assertThat(restoredJob("--option=secret.secret_fee=5", sink)).startsWith("0");
    awaitBatch("hidden-restored", last);
    long replayed = client.job("hidden-restored").records();
    assertThat(replayed).isPositive();
    send();
    BenchCluster.await(
        "the next record", () -> client.job("hidden-restored").records() == replayed + 1);
    client.cancel("hidden-restored");
  }

  @ParameterizedTest
  @CsvSource({"halted,partitions=1", "uncut,partitions=1&cuts=none"})
  void theSinkOfAStoppedJobMakesARestoredJobToo(String name, String query) throws Exception {
    job = name;
    String source = "--source=kafka://%s/%s?%s".formatted(cluster.kafka(), job, query);
    String sink = "--sink=kafka://%s/%s-out".formatted(cluster.kafka(), job);
    assertThat(takt(job, Stream.of(jar, "--option=fee=5", source, sink))).startsWith("0");
    send();
    BenchCluster.await("the record", () -> client.job(job).records() == 1);
    client.stop(job);
    client.awaitEnd(job, status -> {});
    while (!description().settled()) {
      Thread.sleep(100);
    }
    String restoredJob = job + "-restored";
    String restore =
        "submit --cluster=%s --name=%s --from=%s %s %s --original-stopped --option=fee="
            .formatted(cluster.folder(), restoredJob, archive(), source, sink);

    assertThat(server.takt((restore + "7 --option=secret.secret_fee=1").split(" ")))
        .startsWith("1")
        .contains("archived code");
    assertThat(server.takt((restore + "7").split(" "))).startsWith("1").contains("another value");
    assertThat(server.takt((restore + "5").split(" "))).startsWith("0");

    send();
    BenchCluster.await("the next record", () -> client.job(restoredJob).records() > 0);
    client.stop(restoredJob);
    assertThat(client.awaitEnd(restoredJob, status -> {}).state()).isEqualTo(JobState.STOPPED);
    assertThat(description().growth().owner())
        .isEqualTo(client.catalog().jobOrThrow(restoredJob).id());
  }

  @Test
  void aRestoreThatIsHeldAtOnceLeavesAStoppedJobsArchiveToTheNext() throws Exception {
    job = "mistyped";
    restoreTwice(true);
  }

  @Test
  @KnownBug(id = "R4-T34", failsWith = "the export was taken as the job ran")
  void soDoesOneThatIsHeldAfterEmptyBatches() throws Exception {
    job = "idling";
    restoreTwice(false);
  }

  private void restoreTwice(boolean isHeldAtOnce) throws Exception {
    String source = "--source=kafka://%s/%s?partitions=1&cuts=none".formatted(cluster.kafka(), job);
    String sink = "--sink=kafka://%s/%s-out".formatted(cluster.kafka(), job);
    assertThat(takt(job, Stream.of(jar, "--option=secret.secret_fee=5", source, sink)))
        .startsWith("0");
    send();
    BenchCluster.await("the record", () -> client.job(job).records() == 1);
    if (isHeldAtOnce) {
      Files.createFile(dir.resolve("outage"));
      send(2);
      awaitHold();
    }
    client.stop(job);
    client.awaitEnd(job, status -> {});
    Files.deleteIfExists(dir.resolve("outage"));
    do {
      Thread.sleep(500); // Also puts empty batches before the next record.
    } while (!description().settled());
    client.delete(job);
    send(2);
    String restore =
        "submit --cluster=%s --name=%s --from=%s %s %s --original-stopped --option=secret.secret_fee="
            .formatted(cluster.folder(), job, archive(), source, sink);

    assertThat(server.takt((restore + "77").split(" "))).startsWith("0");
    awaitHold();
    while (description().jobId() != client.catalog().jobOrThrow(job).id()
        || (!isHeldAtOnce && description().settled())) {
      Thread.sleep(100);
    }
    client.cancel(job);
    client.delete(job, Set.of(DeleteOption.DROP_UNPUBLISHED));

    assertThat(server.takt((restore + "5").split(" "))).as("the right restore").startsWith("0");
    client.cancel(job);
  }

  private void awaitHold() {
    BenchCluster.await(
        "its hold", () -> client.inspect(job).waitingFor().contains("login refused"));
  }

  @Test
  void wrongRestoredJobsWithOtherSinksLeaveTheArchivedOneToTheRightRestoredJob() throws Exception {
    job = "barred";
    String sink = "--sink=kafka://" + cluster.kafka() + "/barred-out";
    assertThat(
            submit(
                job, jar, "--option=secret.secret_fee=5", sink, "--checkpoint=10m", "--batch=20ms"))
        .startsWith("0");
    while (!cancelWithArchivedLineage()) {
      client.resume(job);
    }
    long last = client.job(job).committedBatch();

    for (String other : List.of("--sink=store", sink + "2")) {
      assertThat(restoredJob("--option=secret.secret_fee=6", other)).startsWith("0");
      BenchCluster.await("its end", () -> client.job("barred-restored").state() == JobState.FAILED);
      assertThat(client.job("barred-restored").failure()).contains("has come out otherwise");
      client.delete("barred-restored");
    }

    assertThat(restoredJob("--option=secret.secret_fee=5", sink)).startsWith("0");
    awaitBatch("barred-restored", last + 1);
    client.stop("barred-restored");
    assertThat(client.awaitEnd("barred-restored", status -> {}).state())
        .isEqualTo(JobState.STOPPED);
  }

  /** False if a checkpoint has come to cover those batches. */
  private boolean cancelWithArchivedLineage() throws Exception {
    awaitBatch(job, 1);
    while (description().packsOf(Pack.LINEAGE).size() < 2) {
      send();
    }
    long archived = description().descent().checkpointBatch();
    client.cancel(job);
    return client.catalog().head(client.catalog().jobOrThrow(job)).checkpoint().batch() == archived
        && description().packsOf(Pack.LINEAGE).size() >= 2;
  }

  @Test
  void aCopyOfAnArchiveWithAChangeInDoubtGoesByTheOperatorsWord() throws IOException {
    job = "doubted";
    assertThat(submit(job, jar)).startsWith("0");
    awaitBatch(job, 1);
    long former = description().growth().decisions();
    client.setParameter(job, "note", "1");
    client.cancel(job);
    client.delete(job);
    Export marked = TentativeChange.marked(description(), former);
    archive().write(ExportStore.DESCRIPTION, Export.FORMAT.encode(marked));

    assertThat(copy("doubted-unsaid")).startsWith("1").contains("'note'", "--last-change");
    for (String word : List.of("kept", "withdrawn")) {
      String name = "doubted-" + word;
      assertThat(copy(name, "--last-change=" + word)).startsWith("0");
      assertThat(client.catalog().jobOrThrow(name).parameters())
          .hasSize(word.equals("kept") ? 1 : 0);
      client.cancel(name);
    }
  }

  @Test
  void anExportLacksAChangeThatIsThenWithdrawn() throws IOException {
    job = "undone";
    assertThat(submit(job, jar)).startsWith("0");
    JobRecord record = client.catalog().jobOrThrow(job);
    BenchCluster.await(
        "a checkpoint", () -> client.catalog().head(record).checkpoint().batch() >= 0);
    // SeaweedFS takes no object in the place of a folder, so it fails in the middle of a change.
    archive().write(ArchiveStore.BEFORE_CHANGE + "/object", new byte[1]);
    var set = CompletableFuture.runAsync(() -> client.setParameter(job, "note", "1"));
    BenchCluster.await("the value", () -> !client.catalog().jobOrThrow(job).parameters().isEmpty());

    Export export = Exporter.export(client, job, dir.resolve(job), notice -> {});

    assertThatThrownBy(set::join).hasMessageContaining("is withdrawn");
    assertThat(export.parameters()).isEmpty();
    client.cancel(job);
  }

  private String copy(String name, String... more) throws IOException {
    Stream<String> first =
        Stream.of(
            "submit",
            "--cluster=" + cluster.folder(),
            "--name=" + name,
            "--from=" + archive(),
            "--source=kafka://" + cluster.kafka() + "/" + job);
    return server.takt(Stream.concat(first, Stream.of(more)).toArray(String[]::new));
  }

  @Test
  void aRestoredJobThatAddsAnEndIsRefused() throws Exception {
    job = "ended";
    assertThat(submit(job, jar)).startsWith("0");
    send();
    BenchCluster.await("the record", () -> client.job(job).records() == 1);

    String range = "--source=kafka://" + cluster.kafka() + "/ended?end=latest";
    assertThat(takt("ended-restored", Stream.of("--from=" + archive(), range)))
        .startsWith("1")
        .contains("had no end");
    assertThat(restoredJob()).startsWith("0");
    client.cancel("ended-restored");
  }

  @Test
  void aRestoredJobsStateIsOnBothSides() throws IOException {
    job = "sided";
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    assertThat(takt(job, Stream.of("fraud", source))).startsWith("0");
    awaitBatch(job, 3);
    client.stop(job);
    long last = client.awaitEnd(job, status -> {}).committedBatch();
    BenchCluster.await("the archive", () -> client.job(job).archive().nextBatch() > last);

    assertThat(takt("sided-restored", Stream.of("--from=" + archive(), source)))
        .startsWith("1")
        .contains("--original-stopped");
    assertThat(
            takt("sided-restored", Stream.of("--from=" + archive(), source, "--original-stopped")))
        .startsWith("0");

    assertThat(ExportTest.isOnBothSides(cluster, "sided-restored", last)).isTrue();
    client.cancel("sided-restored");
  }

  /**
   * The set has the archive note the sink's progress, which is then past the record.
   *
   * @return false if a checkpoint may cover the record, as a young job takes some early
   */
  private boolean cancelAfterAListedRecord() throws Exception {
    JobStatus before = client.job(job);
    send();
    BenchCluster.await("the record", () -> client.job(job).records() > before.records());
    long later = client.job(job).committedBatch() + 25;
    JobRecord record = client.catalog().jobOrThrow(job);
    String path = SinkRoute.of(record).get(0).appendedPath(record.id());
    BenchCluster.await(
        "the listing",
        () ->
            client
                .catalog()
                .readLatest(path, AppendProgress.FORMAT)
                .filter(progress -> progress.mark().nextBatch() > later)
                .isPresent());
    client.setParameter(job, "note", "1");
    client.cancel(job);
    return client.catalog().head(record).checkpoint().batch() <= before.committedBatch();
  }

  private void send() throws Exception {
    send(1);
  }

  private void send(long id) throws Exception {
    var text = new StringSerializer();
    try (var producer =
        new KafkaProducer<>(Map.of("bootstrap.servers", cluster.kafka()), text, text)) {
      producer.send(new ProducerRecord<>(job, "{\"id\":" + id + "}")).get();
    }
  }

  private static void awaitBatch(String name, long batch) {
    BenchCluster.await("batch " + batch, () -> client.job(name).committedBatch() >= batch);
  }

  private Export description() throws IOException {
    return ExportFolder.open(archive()).export();
  }

  private ArchiveStore archive() {
    return new Bucket(
        SeaweedFs.clientOf(server.port(), SeaweedFs.SECRET), new S3Address(SeaweedFs.BUCKET, job));
  }

  private String restoredJob(String... arguments) throws IOException {
    return submit(job + "-restored", "--from=" + archive(), arguments);
  }

  private String submit(String name, String what, String... arguments) throws IOException {
    String source = "--source=kafka://" + cluster.kafka() + "/" + job + "?partitions=1";
    return takt(name, Stream.concat(Stream.of(what, source), Stream.of(arguments)));
  }

  private String takt(String name, Stream<String> arguments) throws IOException {
    Stream<String> first =
        Stream.of(
            "submit", "--cluster=" + cluster.folder(), "--name=" + name, "--archive=" + archive());
    return server.takt(Stream.concat(first, arguments).toArray(String[]::new));
  }
}

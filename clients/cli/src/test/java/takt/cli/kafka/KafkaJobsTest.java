package takt.cli.kafka;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.cli.kafka.KafkaCluster.takt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.cli.jobs.Jars;
import takt.client.ExportFolder;
import takt.commands.cluster.LocalNode;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.kafka.KafkaAddress;
import takt.kafka.Topics;
import takt.kafka.source.ProducerQuotas;
import takt.kafka.source.TopicIngest;
import takt.server.node.Role;
import takt.tools.bench.BenchCluster;
import takt.tools.bench.BenchProfiles;
import takt.tools.load.Listener;
import takt.tools.load.Load;
import takt.tools.load.LoadReport;
import takt.tools.load.Timing;
import takt.tools.load.TopicFeed;

/** Whole jobs between real processes and a real broker. */
@Timeout(240)
@EnabledIf(value = "takt.cli.Installed#kcat", disabledReason = "needs kcat on the PATH")
class KafkaJobsTest {
  private static final String JSON_LINES = "application/x-ndjson";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static KafkaCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = new KafkaCluster(dir.resolve("cluster"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @AfterEach
  void leaveTheCoresToTheNextTest() {
    cluster.client.catalog().jobs().stream()
        .filter(job -> job.state().isActive())
        .forEach(job -> cluster.client.cancel(job.spec().name()));
  }

  @Test
  void aSinkThatWouldWriteToTheJobsInputIsRefused() {
    for (String input : List.of("loop", "loop.rejects")) {
      assertThatThrownBy(
              () ->
                  cluster.submitFraud(
                      "loop", cluster.address(input) + "?partitions=1", cluster.address("loop")))
          .hasMessageContaining("would write to topic '" + input + "', which the job reads");
    }
  }

  @Test
  void ofTwoJobsThatComeAtOnceFromOneExportOneGetsAllSinks(@TempDir Path folder) throws Exception {
    String body =
        """
        var all = pipeline.source(In.class);
        all.output("left");
        all.output("right");
        """;
    Path jar = Jars.build(folder, "pair", "public record In(long n) {}", body);
    String at = "--cluster=" + cluster.local.folder();
    BiConsumer<String, String> submit =
        (name, what) ->
            KafkaCluster.takt(
                "submit",
                at,
                "--name=" + name,
                what,
                "--source=" + cluster.address("pair-in?format=csv&partitions=1"),
                "--sink=left=" + cluster.address("pair-left?format=csv"),
                "--sink=right=" + cluster.address("pair-right?format=csv"));
    submit.accept("pair", jar.toString());
    cluster.kcat("1\n", "-P", "-t", "pair-in");
    cluster.consume("pair-left", 1);
    KafkaCluster.takt("stop", at, "--name=pair");
    Path export = folder.resolve("export");
    KafkaCluster.takt("export", at, "--name=pair", "--to=" + export);

    List<FutureTask<Throwable>> submits = new ArrayList<>();
    for (String name : List.of("pair-a", "pair-b")) {
      submits.add(
          new FutureTask<>(() -> catchThrowable(() -> submit.accept(name, "--from=" + export))));
    }
    submits.forEach(each -> new Thread(each).start());

    assertThat(Arrays.asList(submits.get(0).get(), submits.get(1).get()))
        .filteredOn(Objects::nonNull)
        .singleElement()
        .asString()
        .containsAnyOf("goes on in the same sinks", "rows could be repeated");
    cluster.kcat("2\n", "-P", "-t", "pair-in");
    for (String topic : List.of("pair-left", "pair-right")) {
      assertThat(cluster.consume(topic, 2)).containsExactly("1", "2");
    }
  }

  @Test
  void aNullInACsvRowOfOneTextIsAnEmptyValue(@TempDir Path folder) throws IOException {
    String body =
        """
        pipeline.source(In.class).map(Note.class, in -> new Note(in.n() == 0 ? null : "")).output("out");
        """;
    String records = "public record In(long n) {} public record Note(String text) {}";
    byte[] jar = Files.readAllBytes(Jars.build(folder, "notes", records, body));
    String source = cluster.address("notes-in?format=csv&partitions=1");
    String sink = cluster.address("notes?format=csv");
    cluster.client.submit(
        new Submission("notes", "notes.jar", jar, Map.of(), source, sink, Settings.DEFAULT));
    cluster.kcat("0\n1\n2\n", "-P", "-t", "notes-in");

    assertThat(cluster.consume("notes", 3)).containsExactlyInAnyOrder("", "\"\"", "\"\"");
    cluster.client.cancel("notes");
  }

  @ParameterizedTest
  @CsvSource({"72, 24, 0, true", "71, 24, 0, false", "24, 1, 8, true", "24, 1, 9, false"})
  void theInputMustOutlastThreeCheckpoints(
      long keptHours, long batchHours, long checkpointHours, boolean fits) throws IOException {
    long hourMs = 3_600_000;
    String name = "kept-" + keptHours + "-" + checkpointHours;
    String source = cluster.address(name + "?format=csv");
    try (Topics topics =
        new Topics(KafkaAddress.parse(source, List.of("format", "config")).connection())) {
      topics.createIfMissing(name, 1, Map.of("retention.ms", Long.toString(keptHours * hourMs)));
    }
    Settings settings =
        new Settings(
            batchHours * hourMs,
            0,
            0,
            checkpointHours * hourMs,
            Settings.DAY_MS,
            Settings.Shuffling.AUTOMATIC,
            true);
    Submission submission =
        new Submission(name, "fraud", new byte[0], Map.of(), source, "store", settings);
    if (fits) {
      cluster.client.submit(submission);
      assertThat(cluster.client.job(name).state()).isEqualTo(JobState.RUNNING);
    } else {
      assertThatThrownBy(() -> cluster.client.submit(submission))
          .hasMessageContainingAll("retention.ms=" + keptHours * hourMs, "--checkpoint");
    }
  }

  /** Partition 1 pauses and then has a late record, and partition 2 never has one. */
  @Test
  void aRangeClosesItsWindowsInTheBatchesOfTheLiveJob(@TempDir Path folder) throws IOException {
    String body =
        """
        pipeline.source(In.class)
            .watermarks(In::t, java.time.Duration.ZERO, java.time.Duration.ofSeconds(1))
            .keyBy(Long.class, in -> 0L)
            .window("w", Windows.tumbling(java.time.Duration.ofSeconds(1)), In::t)
            .aggregate(Aggregator.count(), Out.class, (key, window, n) -> new Out(window.startMs(), n))
            .outputWithOrigin("out");
        """;
    String records = "public record In(long t) {} public record Out(long start, long n) {}";
    byte[] jar = Files.readAllBytes(Jars.build(folder, "idle", records, body));
    String source = cluster.address("idle-in?format=csv&partitions=3");
    cluster.client.submit(
        new Submission("idle", "idle.jar", jar, Map.of(), source, "store", Settings.DEFAULT));
    cluster.kcat("1000\n", "-P", "-t", "idle-in", "-p", "1");
    cluster.kcat("1000\n2000\n".repeat(10), "-P", "-t", "idle-in", "-p", "0");
    BenchCluster.await("a window", () -> !cluster.stored("idle", "out").isEmpty());
    List<String> live = cluster.stored("idle", "out");
    cluster.kcat("1500\n", "-P", "-t", "idle-in", "-p", "1");
    BenchCluster.await("the late record", () -> cluster.client.job("idle").records() == 22);

    String range = cluster.address("idle-in?format=csv&end=latest");
    cluster.client.submit(
        new Submission("idle-again", "idle.jar", jar, Map.of(), range, "store", Settings.DEFAULT));
    assertThat(cluster.client.awaitEnd("idle-again", status -> {}).state())
        .isEqualTo(JobState.FINISHED);
    assertThat(cluster.stored("idle-again", "out")).startsWith(live.toArray(String[]::new));
  }

  /** It is set several times, since the leader's own first change may lift one. */
  @Test
  void aQuotaThatAFormerLeaderSetsIsLifted() throws IOException {
    cluster.submitFraud("quota", cluster.address("quota-in?partitions=1"), "store");
    JobRecord job = cluster.client.catalog().latestJob("quota").orElseThrow();
    try (TopicIngest former = new TopicIngest(job.spec().source().pinned(), "quota", job.id())) {
      for (int times = 0; times < 3; times++) {
        double rate = 128 << (10 + times);
        former.quotas().set(Map.of(ProducerQuotas.EVERY_TOPIC, rate, "quota-in", rate));
        BenchCluster.await("the quota's end", () -> !hasQuotas());
      }
    }
  }

  @Test
  void kcatFeedsTheJobAndReadsWhatTheStoreHoldsThroughAStopAndNewPartitions() throws Exception {
    cluster.kcat(lines(0, 50) + "not json\n", "-P", "-t", "k-in", "-p", "0");
    cluster.submitFraud("k", cluster.address("k-in"), cluster.address("k-out?format=csv"));
    cluster.consume("k-out", 50);
    cluster.client.stop("k");
    BenchCluster.await("the stop", () -> cluster.client.job("k").state() == JobState.STOPPED);
    cluster
        .topics
        .admin()
        .createPartitions(Map.of("k-in", NewPartitions.increaseTo(6)))
        .all()
        .get();
    cluster.kcat(lines(50, 80), "-P", "-t", "k-in", "-p", "5");
    cluster.client.resume("k");

    assertThat(cluster.consume("k-out", 80))
        .hasSize(80)
        .containsExactlyInAnyOrderElementsOf(cluster.stored("k", "decisions"));
    assertThat(cluster.consume("k-out.rejects", 1)).singleElement().asString().endsWith("not json");
    assertThat(cluster.client.job("k").late()).as("new partitions are known at a resume").isZero();

    cluster.submitFraud("k-again", cluster.address("k-in"), cluster.address("k-again?format=csv"));
    assertThat(cluster.consume("k-again", 80))
        .as("a backfill")
        .containsExactlyInAnyOrderElementsOf(cluster.consume("k-out", 80));

    cluster.topics.admin().deleteTopics(List.of("k-in")).all().get();
    BenchCluster.await("the failure", () -> cluster.client.job("k").state() == JobState.FAILED);
    assertThat(cluster.client.job("k").failure()).contains("k-in", "deleted");
  }

  @Test
  void aJobGoesOnInAMirrorAndSaysFromWhichBatchDecisionsAreMadeAgain() throws Exception {
    cluster.submitFraud("near", cluster.address("near?partitions=1"), "store");
    cluster.kcat(lines(0, 20), "-P", "-t", "near");
    BenchCluster.await("its input", () -> cluster.client.job("near").records() == 20);
    cluster.client.skip("near", "0:40");
    cluster.client.stop("near");
    cluster.client.awaitEnd("near", status -> {});
    String at = "--cluster=" + cluster.local.folder();
    String first =
        KafkaCluster.takt("export", at, "--name=near", "--to=" + dir.resolve("near")).strip();
    cluster.client.resume("near");
    cluster.kcat(lines(20, 30), "-P", "-t", "near");
    BenchCluster.await("its input", () -> cluster.client.job("near").records() == 30);

    cluster.topics.createIfMissing("far", 1, Map.of());
    var text = new StringSerializer();
    try (var producer =
        new KafkaProducer<>(Map.of("bootstrap.servers", cluster.local.kafka()), text, text)) {
      List<String> records = new ArrayList<>(Collections.nCopies(15, "1 older"));
      records.addAll(cluster.kcat("", "-C", "-e", "-q", "-t", "near", "-f", "%T %s\n"));
      for (String record : records) {
        String[] parts = record.split(" ", 2);
        producer
            .send(new ProducerRecord<>("far", 0, Long.parseLong(parts[0]), null, parts[1]))
            .get();
      }
    }
    List<String> notices = new ArrayList<>();
    Submission far =
        new Submission(
            "far",
            "fraud",
            new byte[0],
            Map.of(),
            cluster.address("far?accept=lost_skips"),
            "store",
            Settings.DEFAULT);
    cluster.client.submit(far, ExportFolder.open(dir.resolve("near")), notices::add);
    BenchCluster.await("the rest", () -> cluster.client.job("far").records() == 10);

    assertThat(notices).anyMatch(line -> line.contains("From batch " + first + " on"));
    Function<String, String> withoutOffset = row -> row.replaceFirst(",0,[0-9]+,", ",");
    assertThat(cluster.stored("far", "decisions"))
        .map(withoutOffset)
        .isEqualTo(
            cluster.stored("near", "decisions").stream().skip(20).map(withoutOffset).toList());
  }

  @Test
  void theOldSinkIsNotTakenForANewOneOnceItsListOfBatchesHasExpired(@TempDir Path folder)
      throws Exception {
    String source = cluster.address("x-in?partitions=1");
    String sink = cluster.address("x-out");
    cluster.submitFraud("x", source, sink);
    cluster.kcat(lines(0, 10), "-P", "-t", "x-in");
    cluster.consume("x-out", 10);
    KafkaCluster.takt("stop", "--cluster=" + cluster.local.folder(), "--name=x");
    cluster.client.resume("x");
    Path export = folder.resolve("export");
    KafkaCluster.takt(
        "export", "--cluster=" + cluster.local.folder(), "--name=x", "--to=" + export);
    cluster.kcat(lines(10, 20), "-P", "-t", "x-in");
    cluster.consume("x-out", 20);
    KafkaCluster.takt("stop", "--cluster=" + cluster.local.folder(), "--name=x");
    var listing = new TopicPartition("x-out._batches", 0);
    cluster
        .topics
        .admin()
        .deleteRecords(Map.of(listing, RecordsToDelete.beforeOffset(-1)))
        .all()
        .get();
    Submission next =
        new Submission("x2", "fraud", new byte[0], Map.of(), source, sink, Settings.DEFAULT);

    assertThatThrownBy(() -> cluster.client.submit(next, ExportFolder.open(export), notice -> {}))
        .hasMessageContaining("lists none of its batches");
    for (var refusal :
        Map.of("", "lists none of its batches", "?format=csv", "give the address as it was")
            .entrySet()) {
      assertThatThrownBy(
              () ->
                  KafkaCluster.takt(
                      "submit",
                      "--cluster=" + cluster.local.folder(),
                      "--name=x2",
                      "--from=" + export,
                      "--source=" + source,
                      "--sink=decisions=" + sink + refusal.getKey(),
                      "--sink=store"))
          .hasMessageContaining(refusal.getValue());
    }
  }

  @Test
  void aJobThatStartsFromAnExportFillsTheSameTopicExactlyOnce() {
    String source = cluster.address("m-in?partitions=2");
    String sink = cluster.address("m-out?format=csv&shards=2");
    cluster.submitFraud("m", source, sink);
    String early = feedStopAndExport(0, 30);
    cluster.client.resume("m");
    String late = feedStopAndExport(30, 60);
    cluster.kcat(lines(60, 90), "-P", "-t", "m-in", "-p", "1");
    Submission restoredJob =
        new Submission("m2", "fraud", new byte[0], Map.of(), source, sink, Settings.DEFAULT);

    assertThatThrownBy(
            () ->
                cluster.client.submit(restoredJob, ExportFolder.open(Path.of(early)), notice -> {}))
        .hasMessageContaining("rows could be repeated or lost");
    String folder = cluster.local.folder().toString();
    KafkaCluster.takt(
        "submit",
        "--cluster",
        folder,
        "--name",
        "m2",
        "--from",
        late,
        "--source",
        source,
        "--sink",
        sink);
    KafkaCluster.takt(
        "submit",
        "--cluster",
        folder,
        "--name",
        "fork",
        "--from",
        early,
        "--source",
        source,
        "--sink",
        cluster.address("m-fork?format=csv&shards=2"));

    assertThat(cluster.client.catalog().jobOrThrow("m2").spec().sink().pinned())
        .as("what the successor needs to notice a loss of the exported job's rows")
        .contains("earlier_jobs");

    List<String> published = cluster.consume("m-out", 90);
    List<String> stored = new ArrayList<>(cluster.stored("m", "decisions"));
    stored.addAll(cluster.stored("m2", "decisions"));
    assertThat(published).hasSize(90).containsExactlyInAnyOrderElementsOf(stored);
    assertThat(cluster.consume("m-fork", 60))
        .hasSize(60)
        .containsExactlyInAnyOrderElementsOf(cluster.stored("fork", "decisions"));
  }

  private static String feedStopAndExport(int from, int to) {
    cluster.kcat(lines(from, to), "-P", "-t", "m-in", "-p", "0");
    cluster.consume("m-out", to);
    String export = dir.resolve("export-" + to).toString();
    String folder = cluster.local.folder().toString();
    KafkaCluster.takt("stop", "--cluster", folder, "--name", "m");
    KafkaCluster.takt("export", "--cluster", folder, "--name", "m", "--to", export);
    return export;
  }

  @Test
  void eachRecordIsAnsweredOnceThoughEveryPublisherIsFrozenAndTheBrokerKilled() throws Exception {
    var traffic = new BenchProfiles(5, 3, 5_000).with("invalid_share", 0.01).phase(15, 1_000);
    TopicFeed feed =
        TopicFeed.prepare(cluster.address("f-in?partitions=3&format=binary"), traffic.profile());
    cluster.submitFraud("f", cluster.address("f-in?format=binary"), cluster.address("f?shards=3"));
    try (Listener listener = new Listener(cluster.address("f"), feed);
        Load load = new Load(feed, listener, Timing.after(0))) {
      awaitMarkers(listener, 5);
      for (LocalNode worker : cluster.local.nodes(Role.WORKER)) {
        cluster.local.pause(worker.id());
        awaitMarkers(listener, 15);
        cluster.local.resume(worker.id());
        BenchCluster.await(
            "the worker",
            () -> cluster.client.catalog().roster().seats(s -> s.answers()).length == 3);
      }
      cluster.local.kill("kafka-0");
      cluster.local.start("kafka-0");
      load.await(progress -> {});
      LoadReport report = listener.finish(load.acknowledged(), 100);
      assertThat(report.problems()).isEmpty();
      assertThat(report.valuesChecked()).isTrue();
      assertThat(report.answered()).isEqualTo(15_000);
    }
    BenchCluster.await("the broker", () -> cluster.local.brokerServes(0));
  }

  @Test
  void ingestStoresWhatItAcknowledgesAndBackpressureReachesAllProducers() throws Exception {
    cluster.submitFraud(
        "h", cluster.address("h-in?partitions=2&backlog=100"), cluster.address("h"));
    String csv =
        """
        note,card,txn_id,time_ms,merchant,amount_cents,mcc,country,channel\r
        "a,\nb",7,1000,5,1,100,5411,276,0\r
        bad,seven,1001,5,1,100,5411,276,0\r
        """;
    assertThat(cluster.ingest("h", "text/csv", csv).body()).contains("\"records\":2");
    assertThat(cluster.ingest("h", "text/csv", "1,2\n3,4\n").body()).contains("header");
    assertThat(cluster.ingest("h", JSON_LINES, "\n").statusCode()).isEqualTo(400);
    assertThat(cluster.ingest("h", JSON_LINES, "x".repeat(2 << 20)).statusCode()).isEqualTo(413);
    assertThat(cluster.ingest("h", JSON_LINES, "x\n".repeat(50_001)).statusCode()).isEqualTo(413);
    assertThat(cluster.ingest("none", JSON_LINES, lines(0, 1)).statusCode()).isEqualTo(404);
    assertThat(cluster.consume("h", 1).get(0)).contains("\"txn_id\":1000");
    assertThat(cluster.consume("h.rejects", 1).get(0)).contains("seven");

    List<String> workers = cluster.local.nodes(Role.WORKER).stream().map(LocalNode::id).toList();
    workers.forEach(cluster.local::pause);
    try {
      var first = cluster.ingestOnce("h", "a", lines(0, 150));
      assertThat(first.statusCode()).isEqualTo(200);
      assertThat(cluster.ingestOnce("h", "a", lines(0, 150)).body()).isEqualTo(first.body());
      assertThat(cluster.ingestOnce("h", "a", lines(0, 9)).statusCode()).isEqualTo(422);
      assertThat(cluster.ingestOnce("h", "b", lines(0, 9)).statusCode()).isEqualTo(429);
      assertThat(cluster.ingestOnce("h", "c".repeat(256), lines(0, 9)).statusCode()).isEqualTo(400);
      var refused = cluster.ingest("h", JSON_LINES, lines(150, 160));
      assertThat(refused.statusCode()).isEqualTo(429);
      assertThat(refused.headers().firstValue("Retry-After")).hasValue("1");
      BenchCluster.await("a quota", KafkaJobsTest::hasQuotas);
      assertThat(isThrottled("plain", "h-in")).isTrue();
      assertThat(isThrottled("plain", "other")).as("a topic that no job reads").isFalse();
      assertThat(isThrottled("takt", "h-in")).as("publishers must go on").isFalse();
    } finally {
      workers.forEach(cluster.local::resume);
    }
    BenchCluster.await(
        "room", () -> cluster.ingest("h", JSON_LINES, lines(150, 160)).statusCode() == 200);
    assertThat(cluster.consume("h", 161)).hasSize(161).doesNotHaveDuplicates();
    BenchCluster.await("the quota's end", () -> !hasQuotas());
  }

  @Test
  void aRequestNeedsAKeyUnlessItsSourceTakesTheRisk() {
    String source = cluster.address("keyless-in?partitions=1");
    cluster.submitFraud("keyless", source, "store");
    List<String> noKey = List.of("Content-Type", JSON_LINES);
    var refused = cluster.ingest("keyless", lines(0, 1), noKey);
    assertThat(refused.statusCode()).isEqualTo(400);
    assertThat(refused.body()).contains("Idempotency-Key", "accept=requests_without_key");

    String where = "--cluster=" + cluster.local.folder();
    takt(
        "reconnect",
        where,
        "--name=keyless",
        "--source=" + source + "&accept=requests_without_key");
    BenchCluster.await(
        "room", () -> cluster.ingest("keyless", lines(1, 2), noKey).statusCode() == 200);
    takt("reconnect", where, "--name=keyless", "--source=" + source);
    assertThat(cluster.ingest("keyless", lines(2, 3), noKey).statusCode()).isEqualTo(400);
    assertThat(cluster.consume("keyless-in", 1)).containsExactly(lines(1, 2).strip());
    cluster.client.cancel("keyless");
  }

  /** Their broker may be out of reach, and they then show old offsets or none. */
  @Test
  void ingestKnowsHowFarAJobIsWithoutItsConsumerGroups() throws Exception {
    cluster.submitFraud(
        "g", cluster.address("g-in?partitions=1&backlog=100"), cluster.address("g"));
    BenchCluster.await(
        "room", () -> cluster.ingestOnce("g", "a", lines(0, 150)).statusCode() == 200);
    cluster.consume("g", 150);
    cluster.client.stop("g");
    long id = cluster.client.catalog().jobOrThrow("g").id();
    BenchCluster.await("the stop", () -> !cluster.client.job("g").state().isActive());
    var none = Map.of(new TopicPartition("g-in", 0), new OffsetAndMetadata(0));
    cluster.topics.admin().alterConsumerGroupOffsets("takt-reach-g-" + id, none).all().get();
    // Until the backlog is measured again, any leader would take the request.
    Thread.sleep(1_500);
    BenchCluster.await(
        "room", () -> cluster.ingestOnce("g", "b", lines(150, 160)).statusCode() == 200);
  }

  @Test
  void aBoundedJobFinishesOnlyOnceAllIsPublished() throws Exception {
    String json =
        new BenchProfiles(2, 2, 500).with("invalid_share", 0).phase(1, 500).profile().json();
    Path profile = Files.writeString(dir.resolve("profile.json"), json);
    assertThat(takt("load", profile.toString(), cluster.address("loaded?format=csv")))
        .isEqualTo("500 records acknowledged\n");
    takt(
        "submit",
        "--cluster=" + cluster.local.folder(),
        "--name=r",
        "refit",
        "--iterations=30",
        "--source=synthetic:" + profile + "?paced=false",
        "--sink=" + cluster.address("r?format=csv&shards=2"),
        "--wait");
    assertThat(cluster.consume("r", 0)).hasSize(30).isEqualTo(cluster.stored("r", "model"));
    assertThat(cluster.consume("r._batches", 0).get(29)).contains("\"last_batch\":29");
  }

  @Test
  void anIterativeJobGoesOnFromAnExportWithoutTheInputThatItHasLoaded(@TempDir Path folder)
      throws Exception {
    cluster.topics.createIfMissing("fit-in", 1, Map.of());
    cluster.kcat(lines(0, 20).replace("}", ",\"label\":1}"), "-P", "-t", "fit-in");
    String at = "--cluster=" + cluster.local.folder();
    String source = "--source=" + cluster.address("fit-in?end=latest");
    String endless = "--iterations=1000000";
    KafkaCluster.takt("submit", at, "--name=fit", "refit", endless, source);
    BenchCluster.await("iterations", () -> cluster.client.job("fit").committedBatch() > 2);
    KafkaCluster.takt("stop", at, "--name=fit");
    KafkaCluster.takt("export", at, "--name=fit", "--to=" + folder.resolve("export"));
    var input = new TopicPartition("fit-in", 0);
    cluster
        .topics
        .admin()
        .deleteRecords(Map.of(input, RecordsToDelete.beforeOffset(1)))
        .all()
        .get();

    KafkaCluster.takt(
        "submit", at, "--name=fit2", "--from=" + folder.resolve("export"), endless, source);

    long last = cluster.client.job("fit").committedBatch();
    BenchCluster.await("more iterations", () -> cluster.client.job("fit2").committedBatch() > last);
  }

  private static void awaitMarkers(Listener listener, int more) {
    long wanted = Math.max(0, listener.lastWhole()) + more;
    BenchCluster.await("batch " + wanted + " in the sink", () -> listener.lastWhole() >= wanted);
  }

  private static boolean hasQuotas() {
    var quotas = cluster.topics.admin().describeClientQuotas(ClientQuotaFilter.all()).entities();
    return !quotas.toCompletionStage().toCompletableFuture().join().isEmpty();
  }

  /** Sends a burst. */
  private static boolean isThrottled(String clientId, String topic) throws Exception {
    Map<String, Object> settings = Map.of("client.id", clientId, "compression.type", "none");
    try (Producer<byte[], byte[]> producer =
        cluster.topics.connection().producer(settings, Map.of())) {
      producer.send(new ProducerRecord<>(topic, new byte[900_000])).get();
      return producer.metrics().entrySet().stream()
          .filter(metric -> metric.getKey().name().equals("produce-throttle-time-max"))
          .anyMatch(metric -> (double) metric.getValue().metricValue() > 0);
    }
  }

  static String lines(int from, int to) {
    String line =
        """
        {"txn_id":%d,"time_ms":%d,"card":%d,"merchant":1,"amount_cents":%d,"mcc":5411,\
        "country":276,"channel":2}
        """;
    return IntStream.range(from, to)
        .mapToObj(i -> line.formatted(i, i * 100, i % 7, 1 + i * i))
        .collect(joining());
  }
}

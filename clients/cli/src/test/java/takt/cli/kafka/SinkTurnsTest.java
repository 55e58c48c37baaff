package takt.cli.kafka;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import takt.cli.jobs.Jars;
import takt.commands.cluster.LocalCluster;
import takt.tools.bench.BenchCluster;

/** Several jobs that are given one topic as their sink. */
@Timeout(300)
@EnabledIf(value = "takt.cli.Installed#kcat", disabledReason = "needs kcat")
class SinkTurnsTest {
  private static final String SHARED = "?accept=shared_topic";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static KafkaCluster cluster;
  private static String jar;

  @BeforeAll
  static void start() throws IOException {
    cluster = new KafkaCluster(dir.resolve("cluster"));
    String body =
        """
        var all = pipeline.source(In.class);
        for (String name : options.text("outputs", "main").split(",")) {
          all.output(name);
        }
        """;
    jar = Jars.build(dir, "copies", "public record In(long id) {}", body).toString();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aSecondRunningJobIsRefusedUnlessItSharesTheTopic() {
    submit("live", "a-in", "a", "--option=outputs=main,audit");

    assertThatThrownBy(() -> submit("shadow", "a-in", "a")).hasMessageContaining("job 'live'");
    assertThatThrownBy(() -> submit("shadow", "a-in", "a.audit")).hasMessageContaining("'a.audit'");
    String byAnotherName = cluster.address("a").replaceFirst("//([^/]*)", "//$1,$1");
    assertThatThrownBy(
            () -> takt("submit", "shadow", jar, source("a-in"), "--sink=" + byAnotherName))
        .hasMessageContaining("job 'live'");

    submit("shadow", "a-in", "a" + SHARED);
    takt("stop", "live");
    takt("resume", "live");
    send("a-in", 0, 5);
    assertThat(cluster.consume("a", 10)).hasSize(10);
    cancel("live", "shadow");
  }

  @Test
  void ofTwoSubmitsAtOnceOnePasses() {
    List<CompletableFuture<String>> submits =
        Stream.of("one", "two")
            .map(
                job ->
                    CompletableFuture.runAsync(
                            () -> submit(job, "b-in", "b"), run -> new Thread(run).start())
                        .handle((done, refusal) -> refusal == null ? job : ""))
            .toList();

    List<String> passed =
        submits.stream().map(CompletableFuture::join).filter(job -> !job.isEmpty()).toList();
    assertThat(passed).hasSize(1);
    cancel(passed.get(0));
  }

  @Test
  void soIsAResumeOrAnUpgradeThatWouldJoinOne() {
    submit("first", "c-in", "c");
    takt("stop", "first");
    submit("second", "c-other", "c");
    assertThatThrownBy(() -> takt("resume", "first")).hasMessageContaining("job 'second'");
    takt("reconnect", "first", sink("c" + SHARED));
    takt("resume", "first");

    submit("auditor", "c-in", "c.audit");
    assertThatThrownBy(() -> takt("upgrade", "second", jar, "--option=outputs=main,audit"))
        .hasMessageContaining("job 'auditor'");
    cancel("first", "second", "auditor");
  }

  @Test
  void andAJobOfAnotherCluster() throws IOException {
    var options = LocalCluster.Options.workers(3).withCores(1).temporary();
    LocalCluster other = LocalCluster.up(dir.resolve("other"), options);
    try {
      String there = "--cluster=" + other.folder();
      KafkaCluster.takt("submit", there, "--name=far", jar, source("d-in"), sink("d"));
      send("d-in", 0, 5);
      cluster.consume("d", 5);

      assertThatThrownBy(() -> submit("near", "d-in", "d")).hasMessageContaining("job 'far'");
      KafkaCluster.takt("stop", there, "--name=far");
      submit("near", "d-other", "d");
      send("d-other", 5, 6);
      cluster.consume("d", 6);
      assertThatThrownBy(() -> KafkaCluster.takt("resume", there, "--name=far"))
          .hasMessageContaining("running job 'near'");
      cancel("near");

      KafkaCluster.takt(
          "submit", there, "--name=slow", jar, source("j-in"), sink("j"), "--batch=8s");
      cluster.consume("j._batches", 1);
      assertThatThrownBy(() -> submit("hasty", "j-in", "j")).hasMessageContaining("job 'slow'");
    } finally {
      other.down();
    }
  }

  @Test
  void anExportTakesAnotherJobsPlaceOnlyWhereThatEnded() {
    submit("old", "e-in", "e");
    for (String job : List.of("behind", "level", "ahead")) {
      takt("submit", job, jar, source("e-in"));
    }
    send("e-in", 0, 5);
    exportAfter("behind", 5);
    send("e-in", 5, 10);
    exportAfter("old", 10);
    exportAfter("level", 10);
    send("e-in", 10, 15);
    exportAfter("ahead", 15);

    assertThatThrownBy(() -> goOn("behind", "e-in", "e"))
        .hasMessageContainingAll("job 'old'", "ended at offset 10", "begins at 5");
    assertThatThrownBy(() -> goOn("ahead", "e-in", "e")).hasMessageContaining("begins at 15");
    goOn("level", "e-in", "e");
    assertThat(cluster.consume("e", 15)).containsExactlyElementsOf(rows(0, 15));

    takt("stop", "after-level");
    assertThatThrownBy(() -> goOn("old", "e-in", "e")).hasMessageContaining("job 'after-level'");
  }

  @Test
  void aJobWhosePlaceWasTakenIsResumedOnlyIfItRepeatsNothing() {
    submit("former", "h-in", "h");
    takt("submit", "next", jar, source("h-in"));
    send("h-in", 0, 5);
    exportAfter("former", 5);
    exportAfter("next", 5);
    goOn("next", "h-in", "h");
    awaitABatch("after-next");
    takt("stop", "after-next");
    takt("resume", "former");
    awaitABatch("former");
    takt("stop", "former");

    takt("resume", "after-next");
    send("h-in", 5, 10);
    cluster.consume("h", 10);
    takt("stop", "after-next");
    assertThatThrownBy(() -> takt("resume", "former"))
        .hasMessageContainingAll("job 'after-next' has taken", "accept=shared_topic");
    takt("delete", "after-next");
    assertThatThrownBy(() -> takt("resume", "former")).hasMessageContaining("job 'after-next'");
    assertThat(cluster.consume("h", 10)).containsExactlyElementsOf(rows(0, 10));

    takt("reconnect", "former", sink("h" + SHARED));
    takt("resume", "former");
    assertThat(cluster.consume("h", 15)).hasSize(15);
    cancel("former");
  }

  @Test
  void anExportedJobIsNotResumedOnceItsSuccessorHasBegun() {
    submit("elder", "k-in", "k");
    send("k-in", 0, 5);
    exportAfter("elder", 5);
    goOn("elder", "k-in", "k");
    send("k-in", 5, 10);
    cluster.consume("k", 10);

    assertThatThrownBy(() -> takt("resume", "elder"))
        .hasMessageContaining("'after-elder', has taken over");
    takt("stop", "after-elder");
    takt("resume", "after-elder");
    cancel("after-elder");
  }

  @Test
  void aJobOnOtherInputTakesNoPlace() {
    submit("day", "i-in", "i");
    send("i-in", 0, 5);
    cluster.consume("i", 5);
    takt("stop", "day");
    submit("night", "i-other", "i");
    send("i-other", 5, 10);
    cluster.consume("i", 10);
    takt("stop", "night");

    takt("resume", "day");
    send("i-in", 10, 15);
    assertThat(cluster.consume("i", 15)).containsExactlyElementsOf(rows(0, 15));
    cancel("day");
  }

  private static void awaitABatch(String job) {
    long seen = cluster.client.job(job).committedBatch();
    BenchCluster.await("a batch", () -> cluster.client.job(job).committedBatch() > seen);
  }

  @Test
  void andNotEvenThereIfTimeGivesItRows() throws IOException {
    String body =
        "pipeline.source(In.class).watermarks(In::id, java.time.Duration.ZERO).output(\"main\");";
    String timed = Jars.build(dir, "marks", "public record In(long id) {}", body).toString();
    submit("untimed", "g-in", "g");
    takt("submit", "timed", timed, source("g-in"));
    send("g-in", 0, 5);
    exportAfter("untimed", 5);
    exportAfter("timed", 5);

    assertThatThrownBy(() -> goOn("timed", "g-in", "g")).hasMessageContaining("windows or timers");
  }

  @Test
  void thatHoldsPastAnUnrelatedJobAndAfterADelete() {
    submit("gone", "f-in", "f");
    takt("submit", "beside", jar, source("f-in"));
    takt("submit", "unrelated", jar, source("f-other"));
    send("f-in", 0, 5);
    exportAfter("gone", 5);
    takt("delete", "gone");
    send("f-in", 5, 10);
    exportAfter("beside", 10);
    send("f-other", 100, 101);
    exportAfter("unrelated", 1);

    goOn("unrelated", "f-other", "f");
    send("f-other", 101, 102);
    cluster.consume("f", 6);
    takt("stop", "after-unrelated");
    assertThatThrownBy(() -> goOn("beside", "f-in", "f")).hasMessageContaining("job 'gone'");
    goOn("gone", "f-in", "f");
    assertThat(cluster.consume("f", 11)).containsAll(rows(0, 10)).doesNotHaveDuplicates();
    takt("stop", "after-gone");
    goOn("beside", "f-in", "f" + SHARED);
    cancel("after-beside");
  }

  private static void exportAfter(String job, int records) {
    BenchCluster.await(job + "'s records", () -> cluster.client.job(job).records() == records);
    takt("stop", job);
    takt("export", job, "--to=" + dir.resolve(job));
  }

  private static void goOn(String exported, String input, String topic) {
    takt(
        "submit",
        "after-" + exported,
        "--from=" + dir.resolve(exported),
        source(input),
        sink(topic));
  }

  private static void submit(String job, String input, String topic, String... more) {
    Stream<String> arguments = Stream.of(jar, source(input), sink(topic));
    takt("submit", job, Stream.concat(arguments, Stream.of(more)).toArray(String[]::new));
  }

  private static void cancel(String... jobs) {
    Stream.of(jobs).forEach(cluster.client::cancel);
  }

  private static String source(String topic) {
    return "--source=" + cluster.address(topic + "?partitions=1");
  }

  private static String sink(String topic) {
    return "--sink=" + cluster.address(topic);
  }

  private static void send(String topic, int first, int end) {
    cluster.kcat(rows(first, end).stream().collect(joining("\n", "", "\n")), "-P", "-t", topic);
  }

  private static List<String> rows(int first, int end) {
    return IntStream.range(first, end).mapToObj(id -> "{\"id\":" + id + "}").toList();
  }

  private static void takt(String verb, String job, String... arguments) {
    Stream<String> first = Stream.of(verb, "--cluster=" + cluster.local.folder(), "--name=" + job);
    KafkaCluster.takt(Stream.concat(first, Stream.of(arguments)).toArray(String[]::new));
  }
}

package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import takt.client.JobStatus;
import takt.engine.job.JobState;
import takt.reference.RefitLoop;
import takt.reference.Weights;

@ExtendWith(Shared.class)
@Timeout(180)
class SteeringTest {
  @TempDir Path folder;

  private static void assertRight(String job, SampleTraffic traffic, Weights weights) {
    List<String> lines =
        SampleTraffic.withoutTimes(takt("read", "--name", job, "--batches").rows());
    assertThat(lines).isNotEmpty().isEqualTo(traffic.digests(lines.size(), weights));
  }

  @Test
  void aJobGoesOnExactlyAfterAStopAndAfterACancel() {
    SampleTraffic traffic = new SampleTraffic(2, 600);
    takt("submit", "--name", "paused", "fraud", "--source", traffic.paced()).ok();
    Shared.awaitBatches("paused", 3);
    takt("delete", "--name", "paused").failsWith("cancel it first");
    takt("stop", "--name", "paused").ok();
    JobStatus stopped = client().job("paused");
    assertThat(stopped.state()).isEqualTo(JobState.STOPPED);
    assertThat(stopped.checkpointBatch()).isEqualTo(stopped.committedBatch());
    List<String> before = takt("read", "--name", "paused", "--batches", "--follow").rows();

    for (int round = 0; round < 2; round++) {
      takt("resume", "--name", "paused").ok();
      Shared.awaitBatches("paused", 3);
      takt("cancel", "--name", "paused").ok();
    }
    assertRight("paused", traffic, Weights.DEFAULT);
    assertThat(takt("read", "--name", "paused", "--batches").rows())
        .startsWith(before.toArray(String[]::new));

    takt("delete", "--name", "paused").ok();
    takt("read", "--name", "paused", "--batches").failsWith("no job 'paused'");
    takt(
            "submit",
            "--name",
            "paused",
            "fraud",
            "--source",
            new SampleTraffic(3, 1).unpaced(),
            "--wait")
        .ok();
    assertRight("paused", new SampleTraffic(3, 1), Weights.DEFAULT);
  }

  @Test
  void anUpgradeKeepsTheStateAndAnIncompatibleOneIsRefused() throws IOException {
    takt(
            "submit",
            "--name",
            "counter",
            Jars.counter(folder, 1, "long").toString(),
            "--source",
            new SampleTraffic(4, 600).paced())
        .ok();
    CompletableFuture<Shared.Result> follower =
        Shared.inBackground("read", "--name", "counter", "--output", "counts", "--follow");
    Shared.awaitBatches("counter", 3);
    takt("upgrade", "--name", "counter", Jars.counter(folder, 9, "String").toString())
        .failsWith("seen");
    Shared.awaitBatches("counter", 3);
    takt("upgrade", "--name", "counter", Jars.counter(folder, 2, "long").toString()).ok();
    Shared.awaitBatches("counter", 3);
    takt("cancel", "--name", "counter").ok();

    List<String[]> rows = follower.join().rows().stream().map(row -> row.split(",", -1)).toList();
    assertThat(rows).hasSize((int) client().job("counter").records());
    assertThat(rows.stream().map(row -> row[2]).toList()).isSorted().containsOnly("1", "2");
    Map<String, List<Integer>> counts = new HashMap<>();
    rows.forEach(
        row ->
            counts.computeIfAbsent(row[0], card -> new ArrayList<>()).add(Integer.valueOf(row[1])));
    counts
        .values()
        .forEach(
            seen ->
                assertThat(seen.stream().sorted())
                    .isEqualTo(IntStream.rangeClosed(1, seen.size()).boxed().toList()));
  }

  @Test
  void anUpgradeMayAddAnOutput() throws IOException {
    String records =
        "public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc, short country, byte channel, byte label) {}";
    String body =
        "Stream<Long> cards = pipeline.source(Txn.class).map(Long.class, Txn::card); %s cards.output(\"cards\");";
    Path before = Jars.build(folder, "narrow", records, body.formatted(""));
    Path after = Jars.build(folder, "wide", records, body.formatted("cards.output(\"added\");"));
    takt(
            "submit",
            "--name",
            "wider",
            before.toString(),
            "--source",
            new SampleTraffic(8, 600).paced())
        .ok();
    Shared.awaitBatches("wider", 2);
    takt("upgrade", "--name", "wider", after.toString()).ok();
    Shared.awaitBatches("wider", 2);
    takt("cancel", "--name", "wider").ok();

    List<String> added = takt("read", "--name", "wider", "--output", "added").rows();
    List<String> cards = takt("read", "--name", "wider", "--output", "cards").rows();
    assertThat(added).isNotEmpty().hasSizeLessThan(cards.size());
    assertThat(cards.subList(cards.size() - added.size(), cards.size()))
        .containsExactlyInAnyOrderElementsOf(added);
  }

  @Test
  void newWeightsApplyFromOneBatchOnEvenAfterARecoveryAcrossIt() throws IOException {
    SampleTraffic history = new SampleTraffic(5, 5);
    SampleTraffic live = new SampleTraffic(6, 600);
    takt("submit", "--name", "live", "fraud", "--source", live.paced(), "--checkpoint", "1h").ok();
    takt(
            "submit",
            "--name",
            "fit",
            "refit",
            "--iterations",
            "30",
            "--slices",
            "4",
            "--source",
            history.unpaced(),
            "--wait")
        .ok();
    List<RefitLoop.Model> models = RefitLoop.run(history.log(Long.MAX_VALUE), 4, 30);
    assertThat(SampleTraffic.withoutTimes(takt("read", "--name", "fit", "--batches").rows()))
        .isEqualTo(
            models.stream()
                .map(
                    m -> m.iteration() + "," + m.n() + "," + HexFormat.of().toHexDigits(m.digest()))
                .toList());
    assertThat(takt("read", "--name", "fit", "--output", "rejects").rows())
        .isNotEmpty()
        .allMatch(row -> row.startsWith("0,"));

    long first = Long.parseLong(takt("weights", "--name", "live", "--refit", "fit").ok().strip());
    Shared.awaitBatches("live", 3);
    Path file =
        Files.writeString(folder.resolve("weights.json"), "[900000, 1, 2, 3, 4, 5, 6, 7, 8]\n");
    long second =
        Long.parseLong(takt("weights", "--name", "live", "--file", file.toString()).ok().strip());
    takt("set", "--name", "live", "weights", "[1, 2]").failsWith("weights");
    takt("set", "--name", "live", "limit", "5").failsWith("limit");
    takt("weights", "--name", "live", "--refit", "live").failsWith("is not iterative");
    takt("set", "--name=live", "weights", "--from-job=fit")
        .failsWith("an array", "\"iteration\":29");
    takt("set", "--name=live", "weights", "--from-job=fit", "--column=n").failsWith("an array");
    takt("set", "--name=live", "weights", "--from-job=fit", "--column=x").failsWith("theta8");
    Shared.awaitBatches("live", 3);
    takt("cancel", "--name", "live").ok();
    takt("resume", "--name", "live").ok();
    Shared.awaitBatches("live", 3);

    assertRight(
        "live",
        live,
        Weights.DEFAULT
            .changedFrom(first, models.get(29).weights())
            .changedFrom(second, 900000, 1, 2, 3, 4, 5, 6, 7, 8));
  }

  @Test
  void aJobThatLacksMemoryOrStackTakesNoNodeWithIt() throws IOException {
    Path jar =
        Jars.build(
            folder,
            "greedy",
            """
            public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc, short country, byte channel, byte label) {}
            public record Limit(int depth) {}
            static int descend(int depth) { return depth == 0 ? 0 : descend(depth - 1) + 1; }
            """,
            """
            long[] table = new long[options.integer("table", 0, 0, Integer.MAX_VALUE)];
            var limit = pipeline.parameter("limit", Limit.class, new Limit(0), it -> descend(it.depth()));
            pipeline.source(Txn.class)
                .map(Integer.class, (txn, context) -> new long[context.get(limit).depth() * Integer.MAX_VALUE].length)
                .output("sizes");
            """);
    String source = new SampleTraffic(7, 600).paced();
    takt("submit", "--name", "g", "" + jar, "--source", source, "--option", "table=2147483647")
        .failsWith("define", "OutOfMemoryError");
    takt("submit", "--name", "g", "" + jar, "--source", source).ok();
    takt("set", "--name", "g", "limit", "{\"depth\": -1}").failsWith("StackOverflowError");
    takt("set", "--name", "g", "limit", "{\"depth\": 1}", "--no-try").ok();
    Shared.await("the job to fail", () -> Shared.client().job("g").state() == JobState.FAILED);
    assertThat(Shared.client().job("g").failure())
        .contains("ran out of memory", "offset", "UserJob");
    assertThat(Shared.cluster().nodes())
        .allMatch(node -> Shared.cluster().pid(node.id()).isPresent());
  }

  @Test
  void mistakesAreNamedAndStartNothing() throws IOException {
    String source = new SampleTraffic(7, 1).unpaced();
    Path notAJar = Files.writeString(folder.resolve("text.jar"), "not a zip");
    Path throwing =
        Jars.build(folder, "throwing", "", "throw new IllegalStateException(\"no luck\");");
    Path files = Files.createDirectory(folder.resolve("files"));
    Files.writeString(files.resolve("a.csv"), "txn_id,time_ms\n1,2\n");

    takt("submit", "--name", "m", "frawd", "--source", source).failsWith("'frawd'", "fraud");
    takt("submit", "--name", "m", "absent.jar", "--source", source)
        .failsWith("no jar at", "absent.jar");
    takt("submit", "--name", "m", notAJar.toString(), "--source", source).failsWith("is not a jar");
    takt("submit", "--name", "m", throwing.toString(), "--source", source).failsWith("no luck");
    takt("submit", "--name", "m", "fraud", "--source", "files:" + files).failsWith("a.csv", "card");
    takt("submit", "--name", "m", "fraud", "--source", "ftp:x").failsWith("'ftp'", "files:");
    takt("submit", "--name", "m", "fraud", "--source", source, "--sink", "stor")
        .failsWith("'stor'", "store");
    takt("submit", "--name", "m", "fraud", "--source", source, "--slices", "3").failsWith("slices");
    takt("submit", "--name", "m", "fraud", "--source", source, "--batch", "100").failsWith("100ms");
    takt("submit", "--name", "m", "fraud", "--source", source, "--batch", "2d")
        .failsWith("86400000ms");
    takt("submit", "--name", "m", "fraud", "--source", source, "--group", "0")
        .failsWith("--group is 0");
    takt("submit", "--name", "../m", "fraud", "--source", source).failsWith("name");
    takt("cancel", "--name", "m").failsWith("no job 'm'");
    takt("retire", "worker-0").failsWith("add a worker first");
    takt("retire", "worker-9").failsWith("worker-9");

    takt("submit", "--name", "m", "fraud", "--source", source, "--wait").ok();
    takt("submit", "--name", "m", "fraud", "--source", source).failsWith("already");
    takt("read", "--name", "m").failsWith("--output", "--batches");
  }
}

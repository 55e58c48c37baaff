package takt.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.cli.jobs.Shared.takt;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import takt.client.CsvRows;
import takt.client.JobReader;
import takt.client.KeyState;
import takt.client.Reading;
import takt.client.RowExport;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;

@ExtendWith(Shared.class)
@Timeout(180)
class ModelTest {
  private static final String SOURCE =
      "synthetic:{\"seed\":1,\"partitions\":2,\"phases\":[{\"seconds\":600,\"rate\":100}]}";

  @TempDir Path folder;

  @Test
  void aModelsFileAppliesFromOneBatchThroughARollbackAReplayAndAnExport() throws IOException {
    // The padding makes it several blocks.
    Path model =
        Files.writeString(
            folder.resolve("model.txt"), "booster[0]:\n" + " ".repeat(5 << 20) + "\n0:leaf=0.5\n");
    takt("submit", "--name", "trees", "trees", "--source", SOURCE).ok();
    Shared.awaitBatches("trees", 2);
    takt("set", "--name", "trees", "model", "--file", "pom.xml").failsWith("line 1");
    takt("set", "--name", "trees", "model", "file:AAAA").failsWith("--file");
    assertThat(takt("set", "--name", "trees", "model", "--file", "" + model, "--try").ok())
        .matches("(?s)[1-9][0-9]* of [1-9][0-9]* rows would change, in batches 0 to .*");
    assertThat(Shared.client().job("trees").parameters()).isEmpty();
    long from =
        Long.parseLong(takt("set", "--name", "trees", "model", "--file", "" + model).ok().strip());
    takt("rollback", "--name", "trees").failsWith("earlier revisions are []");
    takt("upgrade", "--name", "trees", "trees", "--option", "features=1").ok();
    Shared.awaitBatches("trees", 2);
    takt("rollback", "--name", "trees").failsWith("--drop features");
    takt("rollback", "--name", "trees", "--drop=features").ok();
    Shared.awaitBatches("trees", 2);
    takt("stop", "--name", "trees").ok();

    long last = Shared.client().job("trees").committedBatch();
    List<String> rows = takt("read", "--name", "trees", "--output", "scores").rows();
    assertThat(rows)
        .isNotEmpty()
        .allMatch(
            row -> row.endsWith(Long.parseLong(row.split(",", 2)[0]) < from ? ",0.0" : ",0.5"));
    assertThat(takt("read", "--name", "trees", "--output", "features").rows()).isNotEmpty();
    takt("replay", "--name", "trees", "--from-batch", "0", "--to-batch", "" + last).ok();

    Path export = folder.resolve("export");
    takt("export", "--name", "trees", "--to", "" + export).ok();
    String picky =
        """
        pipeline.fileParameter("model", () -> "", file -> { throw new Exception("no trees"); });
        pipeline.source(takt.jobs.Transaction.class).map(Long.class, txn -> 1L).output("ones");
        """;
    String jar = Jars.build(folder, "picky", "", picky).toString();
    takt("submit", "--name=sapling", jar, "--drop=*", "--from=" + export, "--source=" + SOURCE)
        .failsWith("no trees");
    assertThat(Shared.client().catalog().latestJob("sapling")).as("the refused job").isEmpty();

    takt("submit", "--name", "sapling", "trees", "--from", "" + export, "--source", SOURCE).ok();
    Shared.awaitBatches("sapling", 2);
    assertThat(takt("read", "--name", "sapling", "--output", "scores").rows())
        .isNotEmpty()
        .allMatch(row -> row.endsWith(",0.5"));
  }

  @Test
  void aSubmitsValuesApplyFromItsFirstBatchAlsoAfterAnExport() throws IOException {
    String jar =
        Jars.build(
                folder,
                "preset",
                "",
                """
                var limit = pipeline.parameter("limit", Long.class, 0L);
                var model = pipeline.fileParameter("model", () -> "none", file -> new String(file));
                pipeline.source(takt.jobs.Transaction.class)
                    .map(String.class, (txn, context) -> context.get(model) + context.get(limit))
                    .output("out");
                """)
            .toString();
    String source = "--source=" + SOURCE;
    String first = "--set-file=model=" + Files.writeString(folder.resolve("a"), "first");
    String second = "--set-file=model=" + Files.writeString(folder.resolve("b"), "second");
    takt("submit", "--name=preset", jar, source, "--set=limt=1").failsWith("limt");
    takt("submit", "--name=preset", jar, source, "--set=limit=[]").failsWith("limit");
    takt("submit", "--name=preset", jar, source, "--set=model=1").failsWith("file");

    takt("submit", "--name=preset", jar, source, "--set=limit=7", first).ok();
    Shared.awaitBatches("preset", 3);
    takt("stop", "--name=preset").ok();
    assertThat(takt("read", "--name=preset", "--output=out").rows()).containsOnly("first7");

    Path export = folder.resolve("export");
    takt("export", "--name=preset", "--to=" + export).ok();
    takt("submit", "--name=reset", "--from=" + export, source, second).ok();
    Shared.awaitBatches("reset", 3);
    takt("cancel", "--name=reset").ok();
    assertThat(takt("read", "--name=reset", "--output=out").rows()).containsOnly("second7");
  }

  @Test
  void aModelMayHoldNumbersThatAreNotFiniteAndAFieldNamedBatch() throws IOException {
    String model =
        "public record Model(double best, float worst, double none, long batch,"
            + " java.util.List<Float> odd) {}";
    Path fit =
        Jars.build(
            folder,
            "unbounded",
            model,
            """
            var loop = pipeline.source(takt.jobs.Transaction.class)
                .iterate("rows", 1, Model.class, new Model(0, 0, 0, 0, null));
            loop.repeat(1, loop.records().sum(1, (txn, sums) -> sums.add(0, 1)),
                    (last, sums, i) -> new Model(1 / 0.0, -1 / 0f, 0 / 0.0, 7,
                        java.util.List.of(7.038531E-26f)))
                .output("model", Model.class, last -> last);
            """);
    Path use =
        Jars.build(
            folder,
            "bounded",
            model,
            """
            var model = pipeline.parameter("model", Model.class, new Model(0, 0, 0, 0, null));
            pipeline.source(takt.jobs.Transaction.class)
                .map(String.class, (txn, context) -> "" + context.get(model)).output("out");
            """);
    takt(
            "submit",
            "--name",
            "unbounded",
            "" + fit,
            "--source",
            new SampleTraffic(3, 1).paced(),
            "--wait")
        .ok();
    takt("submit", "--name", "bounded", "" + use, "--source", SOURCE).ok();

    takt("set", "--name", "bounded", "model", "--from-job", "unbounded").ok();

    Shared.await(
        "the model in a row",
        () ->
            takt("read", "--name", "bounded", "--output", "out")
                .ok()
                .contains("best=Infinity, worst=-Infinity, none=NaN, batch=7, odd=[7.038531E-26]"));
  }

  @Test
  void aFollowerEndsWhereAnUpgradeAddsColumns() throws IOException {
    Path jar =
        Jars.build(
            folder,
            "widening",
            "public record Narrow(long id) {} public record Wide(long id, String note) {}",
            """
            var all = pipeline.source(takt.jobs.Transaction.class);
            if (options.text("rows", "narrow").equals("wide")) {
              all.map(Wide.class, txn -> new Wide(txn.txnId(), "HOLD")).output("out");
            } else {
              all.map(Narrow.class, txn -> new Narrow(txn.txnId())).output("out");
            }
            """);
    takt("submit", "--name", "widening", "" + jar, "--source", SOURCE).ok();
    Shared.awaitBatches("widening", 2);
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    String error;
    try (JobReader reader = Shared.client().read("widening", Reading.from(0).following(true))) {
      OutputSchema narrow = reader.output("out");
      takt("upgrade", "--name", "widening", "" + jar, "--option", "rows=wide").ok();
      Shared.awaitBatches("widening", 5);
      takt("stop", "--name", "widening").ok();
      takt("cancel", "--name", "widening").ok();
      error =
          catchThrowable(
                  () ->
                      new RowExport(reader, narrow, out -> new CsvRows(narrow, out), printed)
                          .run(3))
              .getMessage();
    }

    String next = error.substring(error.lastIndexOf(' ') + 1);
    List<String> rest =
        takt("read", "--name", "widening", "--output", "out", "--from-batch", next).rows();
    assertThat(rest).isNotEmpty().allMatch(row -> row.endsWith("HOLD"));
    assertThat(takt("read", "--name", "widening", "--output", "out").rows())
        .hasSize((int) printed.toString(UTF_8).lines().count() + rest.size());
  }

  @Test
  void oneKeysStateIsShownAsOfTheCheckpoint() throws IOException {
    Path jar =
        Jars.build(
            folder,
            "counted",
            "",
            """
            var ids = ListSpec.of("ids", Long.class);
            pipeline.source(takt.jobs.Transaction.class).keyBy(String.class, txn -> "a key").with(ids)
                .map(StateSpec.of("count", Long.class), Long.class, (txn, count, context) -> {
                  count.set(count.orElse(0L) + 1);
                  if (count.get() <= 3) { count.list(ids).add(count.get()); }
                  return count.get();
                }).output("counts");
            """);
    takt("submit", "--name", "counted", "" + jar, "--source", SOURCE).ok();
    Shared.awaitBatches("counted", 2);
    takt("stop", "--name", "counted").ok();

    long last = Shared.client().job("counted").committedBatch();
    int rows = takt("read", "--name", "counted", "--output", "counts").rows().size();
    assertThat(takt("state", "--name", "counted", "count", "a key").ok().strip())
        .isEqualTo("{\"batch\":%d,\"committed_batch\":%d,\"value\":%d}", last, last, rows);
    assertThat(takt("state", "--name", "counted", "ids", "a key").ok()).contains("[1,2,3]");
    assertThat(takt("state", "--name", "counted", "count", "another").ok()).contains("null");
    takt("state", "--name", "counted", "counts", "1").failsWith("[count, ids]");
  }

  @Test
  void countersGoOnFromAnExportOfARunningJobAndACancelledOneShowsItsLastState() throws IOException {
    String body =
        """
        pipeline.source(takt.jobs.Transaction.class).keyBy(txn -> 0)
            .map(StateSpec.of("count", Long.class), Long.class, (txn, count, context) -> {
              count.set(count.orElse(0L) + 1);
              return count.get();
            }).count("seen");
        """;
    String jar = "" + Jars.build(folder, "tallied", "", body);
    String export = "" + folder.resolve("tallied-export");
    takt("submit", "--name", "tallied", jar, "--source", SOURCE).ok();
    Shared.awaitBatches("tallied", 2);
    takt("stop", "--name", "tallied").ok();
    long stopped = Shared.client().job("tallied").committedBatch();
    takt("resume", "--name", "tallied").ok();
    Shared.await("more batches", () -> Shared.client().job("tallied").committedBatch() > stopped);
    long first = Long.parseLong(takt("export", "--name", "tallied", "--to", export).ok().strip());
    takt("cancel", "--name", "tallied").ok();
    takt("submit", "--name", "tallied-on", jar, "--source", SOURCE, "--from", export).ok();
    Shared.await(
        "the restored job", () -> Shared.client().job("tallied-on").committedBatch() > first);
    takt("cancel", "--name", "tallied-on").ok();

    KeyState state = KeyState.read(Shared.client(), "tallied-on", "count", "0", notice -> {});
    assertThat(state.batch()).isEqualTo(Shared.client().job("tallied-on").committedBatch());
    assertThat(state.value())
        .isNotNull()
        .isEqualTo(Shared.client().job("tallied-on").counters().get("seen"));
  }

  @Test
  void anIterativeJobsStateIsShownByIterations() throws IOException {
    String source = new SampleTraffic(5, 1).unpaced();
    takt("submit", "--name", "looped", loop("looped"), "--source", source).ok();
    Shared.awaitBatches("looped", 3);
    takt("set", "--name", "looped", "step", "2").ok();
    takt("stop", "--name", "looped").ok();

    List<String> models = takt("read", "--name", "looped", "--output", "model").rows();
    int last = models.size() - 1;
    assertThat(takt("state", "--name", "looped", "seen", "7").ok().strip())
        .isEqualTo(
            "{\"batch\":%d,\"committed_batch\":%d,\"value\":%s}", last, last, models.get(last));
  }

  @Test
  void anUpgradeThatCannotOpenTheFileIsRefusedThoughNoInputComes() throws IOException {
    String body =
        """
        boolean picky = options.text("picky", "").equals("yes");
        var size = pipeline.fileParameter("size", () -> 0, file -> {
          if (picky) { throw new IllegalArgumentException("not my kind of file"); }
          return file.length;
        });
        pipeline.source(takt.jobs.Transaction.class)
            .map(Integer.class, (txn, context) -> context.get(size)).output("sizes");
        """;
    String jar = Jars.build(folder, "quiet", "", body).toString();
    takt("submit", "--name", "quiet", jar, "--source", SOURCE.replace("100", "0")).ok();
    takt("set", "--name", "quiet", "size", "--file", "pom.xml").ok();

    takt("upgrade", "--name", "quiet", jar, "--option", "picky=yes").failsWith("not my kind");
    takt("upgrade", "--name", "quiet", jar).ok();
    takt("stop", "--name", "quiet").ok();
  }

  @Test
  void aReaderThatWasInterruptedGoesOnWhereItWas() {
    String source = new SampleTraffic(5, 1).unpaced();
    takt("submit", "--name", "interrupted", "fraud", "--source", source, "--wait").ok();
    AtomicInteger rows = new AtomicInteger();
    try (JobReader reader = Shared.client().read("interrupted", Reading.from(0))) {
      RowReader row = new RowReader(reader.output("decisions"));
      while (reader.next() != null) {
        Thread.currentThread().interrupt();
        assertThat(catchThrowable(reader::nextRows)).hasMessageContaining("interrupted");
        boolean unused = Thread.interrupted();
        reader.forEachRow(row, each -> rows.incrementAndGet());
      }
    }
    assertThat(takt("read", "--name", "interrupted", "--output", "decisions").rows())
        .hasSize(rows.get());
  }

  @Test
  void neitherAValueNorTheCodeChangesInTheMiddleOfAnIterativeJobsLoad() throws IOException {
    String source = new SampleTraffic(5, 600).paced();
    String jar = loop("loading");
    takt("submit", "--name", "loading", jar, "--source", source).ok();
    Shared.await("a part of the load", () -> Shared.client().job("loading").records() > 0);

    takt("set", "--name", "loading", "step", "2").failsWith("part of batch 0");
    takt("upgrade", "--name", "loading", jar).failsWith("part of batch 0");
    assertThat(Shared.client().job("loading").parameters()).isEmpty();
    takt("cancel", "--name", "loading").ok();
  }

  /** Readers of CSV skip a blank line, so a row is one empty field only on request. */
  @Test
  void aNullInAnOutputOfOneColumnDiffersFromAnEmptyText() throws IOException {
    String body =
        """
        var notes = pipeline.source(takt.jobs.Transaction.class)
            .map(Note.class, txn -> new Note(txn.txnId() % 5 == 0 ? null : ""));
        notes.output("notes");
        notes.filter(note -> note.text() == null).map(Long.class, note -> 1L).output("nulls");
        """;
    Path jar = Jars.build(folder, "notes", "public record Note(String text) {}", body);
    String source = new SampleTraffic(5, 1).unpaced();
    takt("submit", "--name", "notes", "" + jar, "--source", source, "--wait").ok();

    takt("read", "--name=notes", "--output=notes").failsWith("a null", "--blank-nulls");
    takt("replay", "--name=notes", "--output=notes", "--from-batch=0", "--to-batch=9")
        .failsWith("a null", "--blank-nulls");
    assertThat(takt("read", "--name=notes", "--output=notes", "--blank-nulls").rows())
        .hasSize((int) Shared.client().job("notes").records())
        .containsOnly("", "\"\"")
        .filteredOn(String::isEmpty)
        .hasSameSizeAs(takt("read", "--name=notes", "--output=nulls").rows());
  }

  @Test
  void theStateOfAnIterativeJobsLoadIsShownOrRefused() throws IOException {
    String body =
        """
        var loop = pipeline.source(takt.jobs.Transaction.class).keyBy(txn -> 7L)
            .aggregate(StateSpec.of("total", Long.class), Aggregator.count(), Long.class, (key, n) -> n)
            .iterate("totals", 1, Long.class, 0L);
        loop.repeat(1_000_000_000L, loop.records().reduce(0L, Math::max), (model, most, i) -> most)
            .output("model", Long.class, model -> model);
        """;
    String jar = Jars.build(folder, "loaded", "", body).toString();
    takt("submit", "--name", "loaded", jar, "--source", new SampleTraffic(5, 1).unpaced()).ok();
    Shared.awaitBatches("loaded", 300);
    takt("stop", "--name", "loaded").ok();
    assertThat(takt("read", "--name", "loaded", "--output", "model").rows())
        .isNotEmpty()
        .doesNotContain("0");

    var refused = takt("state", "--name", "loaded", "total", "7");
    assertThat(refused.out()).as("the state of the load").doesNotContain("null");
    assertThat(refused.err()).contains("served only the job's load");
  }

  @Test
  void theLimitOnRejectsHoldsForAPassOfSmallSlices() throws IOException {
    String body =
        """
        int slices = options.integer("slices", 1, 1, 99);
        var loop = pipeline.source(takt.jobs.Transaction.class)
            .map(Long.class, txn -> txn.txnId() % 23).iterate("weights", slices, Long.class, 0L);
        var sums = loop.records().sum(1, (weight, out) -> out.add(0, 1 / weight));
        loop.repeat(slices, sums, (model, sum, i) -> model + sum[0])
            .output("model", Long.class, model -> model);
        """;
    String jar = Jars.build(folder, "sliced", "", body).toString();
    String source = "--source=" + new SampleTraffic(5, 1).unpaced();
    takt("submit", "--name=unsliced", jar, source, "--option=slices=1", "--wait");
    takt("submit", "--name=sliced", jar, source, "--option=slices=20", "--wait");

    assertThat(Shared.client().job("unsliced").failure()).contains("1 record in 100");
    assertThat(Shared.client().job("sliced").failure())
        .as("the failure with small slices")
        .contains("1 record in 100");
  }

  @Test
  void anUpgradeKeepsAForgottenOptionOrIsRefused() throws IOException {
    String body =
        """
        long fee = options.integer("fee", 0, 0, 100);
        pipeline.source(takt.jobs.Transaction.class).map(Long.class, txn -> fee).output("fees");
        """;
    String jar = Jars.build(folder, "charging", "", body).toString();
    takt("submit", "--name=charging", jar, "--source", SOURCE, "--option=fee=100").ok();
    Shared.awaitBatches("charging", 3);
    takt("stop", "--name=charging").ok();
    assertThat(takt("read", "--name=charging", "--output=fees").rows())
        .isNotEmpty()
        .allMatch(row -> row.endsWith("100"));

    assertThat(takt("upgrade", "--name=charging", jar).err()).contains("a value for fee");
    takt("resume", "--name=charging").ok();
    Shared.awaitBatches("charging", 3);
    assertThat(takt("read", "--name=charging", "--output=fees").rows())
        .as("the fees after the upgrade")
        .allMatch(row -> row.endsWith("100"));

    takt("upgrade", "--name=charging", jar, "--drop=fee").ok();
    Shared.awaitBatches("charging", 3);
    assertThat(takt("read", "--name=charging", "--output=fees").rows())
        .anyMatch(row -> !row.endsWith("100"));
    takt("rollback", "--name=charging").ok();
    takt("rollback", "--name=charging").ok();
  }

  private String loop(String name) throws IOException {
    String body =
        """
        var step = pipeline.parameter("step", Long.class, 1L);
        var loop = pipeline.source(takt.jobs.Transaction.class)
            .map(Long.class, (txn, context) -> context.get(step)).iterate("steps", 1, Long.class, 0L);
        var sums = loop.records().keyBy(each -> 7L)
            .map(StateSpec.of("seen", Long.class), Long.class, (each, seen, context) -> {
              seen.set(seen.orElse(0L) + each);
              return seen.get();
            });
        loop.repeat(1_000_000_000L, sums.reduce(0L, Math::max), (model, most, i) -> most)
            .output("model", Long.class, model -> model);
        """;
    return Jars.build(folder, name, "", body).toString();
  }
}

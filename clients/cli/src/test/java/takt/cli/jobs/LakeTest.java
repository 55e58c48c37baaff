package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(Shared.class)
@Timeout(180)
class LakeTest {
  private static final String LIVE =
      "--source=synthetic:{\"seed\":1,\"partitions\":2,\"phases\":[{\"seconds\":600,\"rate\":100}]}";
  private static final String EXAMPLE =
      "public record Example(long card, java.time.Instant at, java.math.BigDecimal amount,"
          + " float[] features) {}";

  @TempDir Path folder;

  private String examples() throws IOException {
    return ""
        + Jars.build(
            folder,
            "examples",
            EXAMPLE,
            """
            pipeline.source(takt.jobs.Transaction.class)
                .map(Example.class, txn -> new Example(txn.card(),
                    java.time.Instant.ofEpochMilli(txn.timeMs()),
                    java.math.BigDecimal.valueOf(txn.amountCents(), 2), new float[] {0.1f, 2}))
                .output("out");
            """);
  }

  private List<String> copyOf(String name, String source) throws IOException {
    Path jar = Jars.build(folder, name, EXAMPLE, "pipeline.source(Example.class).output(\"out\");");
    takt("submit", "--name=" + name, "" + jar, "--source=" + source, "--wait").ok();
    return rowsOf(name);
  }

  private static List<String> rowsOf(String job) {
    return takt("read", "--name=" + job, "--output=out").rows().stream().sorted().toList();
  }

  @Test
  void aJobReadsWhatAnotherHasCommittedByItsSubmit() throws IOException {
    takt("submit", "--name=maker", examples(), LIVE).ok();
    Shared.awaitBatches("maker", 8);
    List<String> early = copyOf("reader-1", "job:maker/out?records=25&to_batch=5");
    takt("stop", "--name=maker").ok();
    List<String> late = copyOf("reader-2", "job:maker/out?from_batch=6");
    assertThat(early).isNotEmpty();
    assertThat(Stream.concat(early.stream(), late.stream()).sorted()).isEqualTo(rowsOf("maker"));
    takt("replay", "--name=reader-1", "--from-batch=1").ok();

    takt("submit", "--name=reader-3", "fraud", "--source=job:maker/out").failsWith("no column");
    takt("submit", "--name=reader-3", "fraud", "--source=job:maker/in").failsWith("no output");
    takt("submit", "--name=reader-3", "fraud", "--source=job:maker/out?to_batch=99999")
        .failsWith("has the batches 0 to");
    takt("delete", "--name=maker").ok();
    takt("replay", "--name=reader-1", "--from-batch=1").failsWith("is gone");
  }

  private String counter(String name, String sources) throws IOException {
    return ""
        + Jars.build(
            folder,
            name,
            "public record Past(long card) {}",
            sources
                + """
                past.keyBy(one -> 0).connect(now.keyBy(one -> 0))
                    .flatMap(StateSpec.of("seen", Long.class), Long.class,
                        (one, seen, out) -> seen.set(seen.orElse(0L) + 1),
                        (one, seen, out) -> out.emit(seen.orElse(0L)))
                    .output("out");
                """);
  }

  @Test
  void aSeedComesBeforeAllOtherRecordsAndIsThenNotNeeded() throws IOException {
    String past = "var past = pipeline.source(\"past\", Past.class);";
    String now = "var now = pipeline.source(\"now\", takt.jobs.Transaction.class);";
    Path file = Files.writeString(folder.resolve("past.csv"), "card\n" + "1\n".repeat(25_000));
    String seed = "--seed=past=files:" + file;
    String live = LIVE.replace("--source=", "--source=now=");
    String jar = counter("seeded", past + now);
    String late = counter("late", now + past);
    takt("submit", "--name=seeded", late, seed, live).failsWith("declare the seed first");
    takt(
            "submit",
            "--name=seeded",
            late,
            LIVE.replace("--source=", "--seed=now="),
            "--source=past=files:" + file)
        .failsWith("there whole at submit");

    takt("submit", "--name=seeded", jar, seed, live).ok();
    Shared.awaitBatches("seeded", 2);
    takt("stop", "--name=seeded").ok();
    Files.delete(file);
    takt("resume", "--name=seeded").ok();
    Shared.awaitBatches("seeded", 2);
    takt("upgrade", "--name=seeded", jar).ok();
    takt("stop", "--name=seeded").ok();
    assertThat(rowsOf("seeded")).containsOnly("25000");

    Path export = folder.resolve("export");
    takt("export", "--name=seeded", "--to=" + export).ok();
    takt("submit", "--name=seeded-2", "--from=" + export, live).ok();
    Shared.awaitBatches("seeded-2", 2);
    takt("cancel", "--name=seeded-2").ok();
    assertThat(rowsOf("seeded-2")).containsOnly("25000");
  }

  @Test
  void aFinishedJobIsExportedAsItWasBeforeItsInputEnded() throws IOException {
    String source =
        "--source=synthetic:{\"seed\":1,\"partitions\":2,\"cards\":50,\"phases\":[{\"seconds\":3,\"rate\":500}]}?paced=false";
    takt("submit", "--name=backtest", "fraud", source, "--wait").ok();
    Path export = folder.resolve("export");
    String first = takt("export", "--name=backtest", "--to=" + export).ok().strip();
    assertThat(first).isEqualTo("29");
    takt("submit", "--name=backtest-2", "--from=" + export, source, "--wait").ok();
    assertThat(takt("read", "--name=backtest-2", "--output=decisions").rows())
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            takt("read", "--name=backtest", "--output=decisions", "--from-batch=" + first).rows());
  }

  @Test
  void aStopEndsTheOpenFileAndAJobFromTheExportGoesOnThere() throws IOException {
    Path lake = folder.resolve("lake");
    String sink = "--sink=parquet:" + lake + "?roll=1h&decimal_scale=2";
    String jar = examples();
    takt("submit", "--name=lake-1", jar, LIVE, sink).ok();
    Shared.awaitBatches("lake-1", 5);
    assertThat(lake.resolve("out")).doesNotExist();
    takt("stop", "--name=lake-1").ok();
    takt("submit", "--name=lake-2", jar, LIVE, sink).failsWith("append=true");

    Path export = folder.resolve("export");
    takt("export", "--name=lake-1", "--to=" + export).ok();
    takt("submit", "--name=lake-2", "--from=" + export, LIVE, "--sink=parquet:" + lake)
        .failsWith("decimal_scale=2");
    takt("submit", "--name=lake-2", "--from=" + export, LIVE, sink).ok();
    Shared.awaitBatches("lake-2", 5);
    takt("stop", "--name=lake-2").ok();

    try (Stream<Path> files = Files.list(lake.resolve("out"))) {
      assertThat(files).hasSize(2);
    }
    assertThat(copyOf("lake-copy", "parquet:" + lake.resolve("out")))
        .isNotEmpty()
        .isEqualTo(
            Stream.of("lake-1", "lake-2").flatMap(job -> rowsOf(job).stream()).sorted().toList());
  }
}

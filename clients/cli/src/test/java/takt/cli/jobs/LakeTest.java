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

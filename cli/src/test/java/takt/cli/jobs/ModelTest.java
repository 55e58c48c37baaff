package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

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
    long from =
        Long.parseLong(takt("set", "--name", "trees", "model", "--file", "" + model).ok().strip());
    takt("rollback", "--name", "trees").failsWith("earlier revisions are []");
    takt("upgrade", "--name", "trees", "trees", "--option", "features=1").ok();
    Shared.awaitBatches("trees", 2);
    takt("rollback", "--name", "trees").ok();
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
    takt("submit", "--name", "sapling", "trees", "--from", "" + export, "--source", SOURCE).ok();
    Shared.awaitBatches("sapling", 2);
    assertThat(takt("read", "--name", "sapling", "--output", "scores").rows())
        .isNotEmpty()
        .allMatch(row -> row.endsWith(",0.5"));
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
}

package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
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
class ReplayTest {
  @TempDir Path folder;

  private static Shared.Result replay(String job, long from, long to, String... more) {
    Stream<String> usual =
        Stream.of("--name", job, "--from-batch", "" + from, "--to-batch", "" + to);
    return takt("replay", Stream.concat(usual, Stream.of(more)).toArray(String[]::new));
  }

  @Test
  void batchesAreMadeAgainWithTheCodeThatMadeThem() throws IOException {
    takt(
            "submit",
            "--name",
            "audited",
            Jars.counter(folder, 1, "long").toString(),
            "--source",
            new SampleTraffic(31, 600).paced())
        .ok();
    Shared.awaitBatches("audited", 3);
    takt("stop", "--name", "audited").ok();
    String export = folder.resolve("export").toString();
    long upgraded =
        Long.parseLong(takt("export", "--name", "audited", "--to", export).ok().strip());
    takt("upgrade", "--name", "audited", Jars.counter(folder, 2, "long").toString()).ok();
    takt("resume", "--name", "audited").ok();
    Shared.awaitBatches("audited", 3);
    takt("cancel", "--name", "audited").ok();
    long last = client().job("audited").committedBatch();

    assertThat(replay("audited", 0, last, "--output", "counts").rows())
        .containsExactlyInAnyOrderElementsOf(
            takt("read", "--name", "audited", "--output", "counts").rows());
    List<String> committed =
        SampleTraffic.withoutTimes(takt("read", "--name", "audited", "--batches").rows());
    assertThat(replay("audited", upgraded - 1, upgraded).rows())
        .containsExactly(
            committed.get((int) upgraded - 1) + ",0", committed.get((int) upgraded) + ",1");
    assertThat(replay("audited", upgraded, last).err())
        .contains("the checkpoint before batch " + upgraded, "as they were committed");
    assertThat(replay("audited", upgraded, last, "--from", export).err())
        .contains("the export before batch " + upgraded, "as they were committed");
    replay("audited", 0, last + 1).failsWith("batches 0 to " + last, "not committed");
  }

  @Test
  void batchesAreMadeAgainWithTheParametersThatTheyHad() {
    takt("submit", "--name", "tuned", "fraud", "--source", new SampleTraffic(32, 600).paced()).ok();
    Shared.awaitBatches("tuned", 2);
    takt("set", "--name", "tuned", "weights", "[1,2,3,4,5,6,7,8,9]").ok();
    Shared.awaitBatches("tuned", 2);
    long last = client().job("tuned").committedBatch();
    assertThat(replay("tuned", 0, last).rows()).hasSize((int) last + 1);
  }

  @Test
  void iterationsAreMadeAgainAndCountedAsReadCountsThem() {
    takt(
            "submit",
            "--name",
            "refitted",
            "refit",
            "--iterations",
            "6",
            "--source",
            new SampleTraffic(33, 2).unpaced(),
            "--wait")
        .ok();
    List<String> committed =
        SampleTraffic.withoutTimes(takt("read", "--name", "refitted", "--batches").rows());
    assertThat(replay("refitted", 0, 5).rows())
        .isEqualTo(committed.stream().map(line -> line + ",0").toList());
    assertThat(replay("refitted", 4, 5, "--output", "model").rows())
        .isEqualTo(
            takt("read", "--name", "refitted", "--output", "model", "--from-batch", "4").rows());
  }

  @Test
  void runsOfEmptyBatchesAreCountedOneByOne() {
    String source =
        """
        synthetic:{"seed": 1, "partitions": 2, "phases": [{"seconds": 1, "rate": 100}, \
        {"seconds": 300, "rate": 0}, {"seconds": 1, "rate": 100}]}?paced=false""";
    takt("submit", "--name", "gappy", "fraud", "--source", source, "--wait").ok();
    List<String> committed =
        SampleTraffic.withoutTimes(takt("read", "--name", "gappy", "--batches").rows());
    assertThat(replay("gappy", 2000, 3019).rows())
        .isEqualTo(committed.stream().skip(2000).map(line -> line + ",0").toList());
  }

  @Test
  void codeThatIsNotDeterministicAndInputThatHasChangedAreNamed() throws IOException {
    Path jar =
        Jars.build(
            folder,
            "moody",
            "public record In(long n) {} public record Out(long n) {}",
            "pipeline.source(In.class).map(Out.class, in -> new Out(in.n() == 3 ? System.nanoTime() : in.n())).output(\"out\");");
    Path input = Files.writeString(folder.resolve("in.csv"), "n\n1\n2\n3\n");
    takt(
            "submit",
            "--name",
            "moody",
            jar.toString(),
            "--source",
            "files:" + input + "?records=1",
            "--wait")
        .ok();

    Shared.Result moody = replay("moody", 0, 2, "--output", "out");
    moody.failsWith("batch 2", "not deterministic");
    assertThat(moody.out()).isEqualTo("n\n1\n2\n");
    Files.writeString(input, "n\n1\n7\n3\n");
    replay("moody", 1, 1).failsWith("changed", "in.csv");
  }

  /** The message stands for one that another JDK words otherwise. */
  @Test
  void aRejectIsPrintedWithItsCommittedReason() throws IOException {
    Path jar =
        Jars.build(
            folder,
            "worded",
            "public record In(long n) {}",
            "pipeline.source(In.class).map(In.class, in -> { if (in.n() > 1) throw new IllegalArgumentException(\"at \" + System.nanoTime()); return in; }).output(\"out\");");
    Path input = Files.writeString(folder.resolve("worded.csv"), "n\n2\n1\n3\n4\n");
    takt(
            "submit",
            "--name",
            "worded",
            jar.toString(),
            "--source",
            "files:" + input + "?records=1",
            "--wait")
        .ok();
    List<String> committed = takt("read", "--name", "worded", "--output", "rejects").rows();

    assertThat(committed).hasSize(3);
    assertThat(replay("worded", 0, 3, "--output", "rejects").rows()).isEqualTo(committed);
    assertThat(replay("worded", 1, 2, "--output", "rejects").rows())
        .containsExactly(committed.get(1));
  }
}

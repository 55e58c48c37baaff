package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.takt;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import takt.client.Json;
import takt.platform.Access;
import takt.platform.ClusterSettings;
import takt.platform.Secret;
import takt.reference.FraudLoop;
import takt.reference.FraudRow;
import takt.reference.Weights;

@ExtendWith(Shared.class)
@Timeout(180)
class ReadCommandTest {
  @TempDir Path folder;

  @Test
  void aWrongSecretIsNamedInsteadOfWaitedOut() throws IOException {
    Path settings = Shared.cluster().folder().resolve(ClusterSettings.FILE);
    Files.copy(settings, folder.resolve(ClusterSettings.FILE));
    Files.writeString(folder.resolve(Access.SECRET_FILE), Secret.generate().token());
    takt(folder, "read", "--name", "any", "--batches").failsWith("refuses this secret");
    takt(folder, "status").failsWith("refuses this secret");
  }

  @Test
  void aFollowerOfALiveJobPrintsTheBytesThatALaterReaderDoes() throws IOException {
    Path profile =
        Files.writeString(folder.resolve("profile.json"), new SampleTraffic(2, 3).profile());
    takt("submit", "--name", "pushed", "fraud", "--source", "synthetic:" + profile).ok();
    String followed = takt("read", "--name", "pushed", "--output", "decisions", "--follow").ok();
    assertThat(followed.lines()).hasSizeGreaterThan(100);
    assertThat(followed).isEqualTo(takt("read", "--name", "pushed", "--output", "decisions").ok());
  }

  @Test
  void theFraudJobPrintsWhatAPlainLoopGives() throws IOException {
    SampleTraffic traffic = new SampleTraffic(1, 5);
    Path profile = Files.writeString(folder.resolve("profile.json"), traffic.profile());
    String relative =
        "synthetic:" + Path.of("").toAbsolutePath().relativize(profile) + "?paced=false";
    takt("submit", "--name", "plain", "fraud", "--source", relative, "--wait").ok();

    List<String> expected = new ArrayList<>();
    FraudLoop.run(
        traffic.log(Long.MAX_VALUE),
        Weights.DEFAULT,
        row -> {
          if (row instanceof FraudRow.Decision d) {
            expected.add(
                d.batch()
                    + ","
                    + d.partition()
                    + ","
                    + d.offset()
                    + ","
                    + d.txnId()
                    + ","
                    + d.score()
                    + ","
                    + d.decision());
          }
        });
    Shared.Result decisions = takt("read", "--name", "plain", "--output", "decisions");
    assertThat(decisions.ok()).startsWith("batch,partition,offset,txn_id,score,decision\n");
    assertThat(decisions.rows().stream().sorted().toList())
        .isEqualTo(expected.stream().sorted().toList());
    assertThat(decisions.rows().stream().map(row -> Long.valueOf(row.split(",", 2)[0])).toList())
        .isSorted();

    List<String> digests = traffic.digests(Long.MAX_VALUE, Weights.DEFAULT);
    assertThat(
            SampleTraffic.withoutTimes(
                takt("read", "--name", "plain", "--batches", "--follow").rows()))
        .isEqualTo(digests);
    assertThat(
            SampleTraffic.withoutTimes(
                takt("read", "--name", "plain", "--batches", "--from-batch", "47").rows()))
        .isEqualTo(digests.subList(47, 50));
    assertThat(takt("explain", "--name", "plain", "--late", "0ms").ok())
        .contains("of the last 50 batches", "LONGEST STEP");
    takt("read", "--name", "plain", "--output", "scores")
        .failsWith("no output 'scores'", "decisions");
  }

  @Test
  void anyValueSurvivesTheWayThroughCsv() throws IOException {
    List<String> texts =
        List.of(
            "a,b", "say \"hi\"", "two\nlines\r\n", " padded ", "", "größe 𝄞", "x".repeat(100_000));
    List<Long> wholes =
        List.of(
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            0L,
            -1L,
            10L,
            -999_999_999_999_999_999L,
            1_000_000_000_000_000_000L);
    List<Double> reals =
        List.of(0.1, -0.0, Double.MIN_VALUE, Double.MAX_VALUE, 2e-3, 1.0 / 3, 1e22);
    Path input = Files.createDirectory(folder.resolve("input"));
    List<String> lines = new ArrayList<>();
    List<List<String>> expected = new ArrayList<>();
    for (int i = 0; i < texts.size(); i++) {
      lines.add(
          Json.text(
              Map.of(
                  "text",
                  texts.get(i),
                  "whole",
                  wholes.get(i),
                  "real",
                  reals.get(i),
                  "list",
                  List.of(i, 2))));
      expected.add(List.of(texts.get(i), "" + wholes.get(i), "" + reals.get(i), "[" + i + ",2]"));
    }
    Files.write(input.resolve("values.jsonl"), lines);
    Path jar =
        Jars.build(
            folder,
            "echo",
            "public record Value(String text, long whole, double real, int[] list) {}",
            "pipeline.source(Value.class).output(\"values\");");
    takt(
            "submit",
            "--name",
            "echo",
            jar.toString(),
            "--source",
            "files:" + input + "?records=1",
            "--wait")
        .ok();

    String csv = takt("read", "--name", "echo", "--output", "values").ok();
    try (CsvReader<CsvRecord> parser = CsvReader.builder().ofCsvRecord(csv)) {
      assertThat(parser.stream().skip(1).map(CsvRecord::getFields)).isEqualTo(expected);
    }
  }

  @Test
  void aLongSilenceIsALineForEveryBatch() {
    String source =
        """
        synthetic:{"seed": 1, "partitions": 2, "cards": 9, "merchants": 9, "phases": \
        [{"seconds": 1, "rate": 10}, {"seconds": 3600, "rate": 0}, {"seconds": 1, "rate": 10}]}?paced=false""";
    takt("submit", "--name", "silence", "fraud", "--source", source, "--sink", "discard", "--wait")
        .ok();
    List<String> lines = takt("read", "--name", "silence", "--batches").rows();
    assertThat(lines.stream().map(line -> Integer.valueOf(line.split(",", 2)[0])).toList())
        .isEqualTo(IntStream.range(0, 36_020).boxed().toList());
    assertThat(lines.stream().mapToLong(line -> Long.parseLong(line.split(",", 3)[1])).sum())
        .isEqualTo(20);
    takt("read", "--name", "silence", "--output", "decisions").failsWith("keeps no rows");
  }
}

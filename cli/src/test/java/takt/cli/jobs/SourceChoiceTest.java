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
class SourceChoiceTest {
  private static final String RECORDS =
      """
      public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc, short country, byte channel, byte label) {}
      public record Fee(long digit, long cents) {}
      public record Priced(long card, long count, long fee) {}
      """;
  private static final String COUNTED =
      """
      Stream<Priced> counted = pipeline.source(Txn.class).keyBy(Txn::card)
          .map(StateSpec.of("seen", Long.class), Priced.class, (txn, seen, context) -> {
            seen.set(seen.orElse(0L) + 1);
            return new Priced(txn.card(), seen.get(), -1);
          });
      """;
  private static final String PRICED =
      """
      var fees = pipeline.source("fees", Fee.class).broadcast("fees", Long.class, Fee::digit);
      counted.lookUp(fees, Priced.class, (it, rows) -> new Priced(it.card(), it.count(), rows.get(it.card() & 1).cents()))
          .output("priced");
      """;

  @TempDir Path folder;

  @Test
  void aJobGainsASourceThroughAnExportAndKeepsItsState() throws IOException {
    String one =
        Jars.build(folder, "one", RECORDS, COUNTED + "counted.output(\"priced\");").toString();
    String two = Jars.build(folder, "two", RECORDS, COUNTED + PRICED).toString();
    Path table = Files.createDirectory(folder.resolve("fees"));
    Files.writeString(table.resolve("fees.csv"), "digit,cents\n0,10\n1,11\n");
    String txns = "--source=synthetic:" + new SampleTraffic(3, 5).profile().strip();
    String fees = "--source=fees=files:" + table;
    String export = folder.resolve("export").toString();

    takt("submit", "--name=gains", two, txns).failsWith("add --source fees=ADDRESS");
    takt("submit", "--name=gains", one, txns, fees).failsWith("no source 'fees'");
    takt("submit", "--name=gains", two, txns, "--source=fees=files:" + folder.resolve("none"))
        .failsWith("source 'fees': ");
    takt("submit", "--name=gains-whole", two, txns, fees).ok();
    takt("submit", "--name=gains", one, txns).ok();
    Shared.awaitBatches("gains", 2);
    takt("stop", "--name=gains").ok();
    takt("upgrade", "--name=gains", two).failsWith("the sources [(no name), fees]", "--from");
    takt("export", "--name=gains", "--to", export).ok();
    takt("submit", "--name=gained", two, txns, fees, "--from", export, "--wait").ok();

    List<String> before = takt("read", "--name=gains", "--output=priced").rows();
    List<String> whole = takt("read", "--name=gains-whole", "--output=priced", "--follow").rows();
    assertThat(takt("read", "--name=gained", "--output=priced").rows().stream().sorted())
        .isNotEmpty()
        .allMatch(row -> row.endsWith(",10") || row.endsWith(",11"))
        .isEqualTo(whole.stream().skip(before.size()).sorted().toList());
  }
}

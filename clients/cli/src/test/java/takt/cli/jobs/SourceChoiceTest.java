package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import takt.client.Exporter;
import takt.engine.job.Export;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.runtime.Step;
import takt.runtime.time.TimeFeedback;
import takt.server.job.Loader;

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

  @Test
  void aJobWhoseTimeHasEndedGainsNoSource() throws Exception {
    Path one = Jars.build(folder, "one", RECORDS, COUNTED + "counted.output(\"priced\");");
    Path two = Jars.build(folder, "two", RECORDS, COUNTED + PRICED);
    Path fees = Files.writeString(folder.resolve("fees.csv"), "digit,cents\n0,10\n1,11\n");
    String txns = "synthetic:" + new SampleTraffic(3, 60).profile().strip();
    takt("submit", "--name=ends", one.toString(), "--source=" + txns).ok();
    Shared.awaitBatches("ends", 2);
    takt("stop", "--name=ends").ok();
    Export stopped =
        Exporter.export(Shared.client(), "ends", folder.resolve("export"), notice -> {});
    takt("cancel", "--name=ends").ok();
    TimeFeedback time = TimeFeedback.INSTANCE;
    Step last = new Step(1, 100, time.firstCarry(), Map.of(), 0);
    Export ended = withCarry(stopped, time.advance(last, new byte[0], true).carry());
    String code = stopped.code().name();
    Submission same =
        new Submission(
            "next", code, Files.readAllBytes(one), Map.of(), txns, "store", Settings.DEFAULT);
    Submission more =
        new Submission(
                "next", code, Files.readAllBytes(two), Map.of(), txns, "store", Settings.DEFAULT)
            .withSources(Map.of("fees", "files:" + fees));
    Loader loader = new Loader(folder);

    assertThat(loader.pin(1, more.startingFrom(stopped, "")).source().parts()).hasSize(2);
    assertThat(loader.pin(1, same.startingFrom(ended, "")).source().parts()).hasSize(1);
    assertThatThrownBy(() -> loader.pin(1, more.startingFrom(ended, "")))
        .hasMessageContaining("cannot take a new source");
  }

  @Test
  void aReconnectTakesALoneSourcesName() throws IOException {
    Path jar =
        Jars.build(folder, "lone", RECORDS, "pipeline.source(\"pay\", Txn.class).output(\"all\");");
    String txns = "=synthetic:" + new SampleTraffic(3, 60).profile().strip();
    takt("submit", "--name=lone-source", jar.toString(), "--source=pay" + txns).ok();
    takt("reconnect", "--name=lone-source", "--source=pay" + txns).ok();
    takt("reconnect", "--name=lone-source", "--source=other" + txns).failsWith("no such source");
    takt("cancel", "--name=lone-source").ok();
  }

  private static Export withCarry(Export export, byte[] carry) throws ReflectiveOperationException {
    RecordComponent[] parts = Export.class.getRecordComponents();
    Class<?>[] types = new Class<?>[parts.length];
    Object[] values = new Object[parts.length];
    for (int i = 0; i < parts.length; i++) {
      types[i] = parts[i].getType();
      values[i] =
          parts[i].getName().equals("carry") ? carry : parts[i].getAccessor().invoke(export);
    }
    return Export.class.getConstructor(types).newInstance(values);
  }
}

package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import takt.engine.job.Parameter;

/** The skip of a join's record ends only where the operator says so. */
@ExtendWith(Shared.class)
@Timeout(180)
class JoinedSkipTest {
  private static final String SKIP = "joined/0123456789abcdef";

  private static final String RECORDS =
      """
      public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc, short country, byte channel, byte label) {}
      public record Paid(long timeMs, long card%s) {}
      """;

  private static final String BODY =
      """
      var near = java.time.Duration.ofMillis(100);
      var all = pipeline.source(Txn.class).watermarks(Txn::timeMs, java.time.Duration.ofSeconds(5));
      all.map(Paid.class, txn -> new Paid(txn.timeMs(), txn.card()%s)).keyBy(Paid::card)
          .connect(all.keyBy(Txn::card))
          .join("near", Paid::timeMs, Txn::timeMs, near, near, Long.class, (paid, txn) -> txn.txnId())
          .output("pairs");
      """;

  @TempDir Path folder;

  @Test
  void inAnUpgradeAndInAJobFromAnExport() throws IOException {
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    String from = "--from=" + folder.resolve("export");
    String tipped = jar("tipped", ", String shop, long tip", ", null, 0");
    takt("submit", "--name=joined", jar("plain", "", ""), source).ok();
    Shared.awaitBatches("joined", 1);
    takt("skip", "--name=joined", SKIP).ok();
    takt("upgrade", "--name=joined", jar("wider", ", String shop", ", null")).ok();
    Shared.awaitBatches("joined", 1);
    takt("stop", "--name=joined").ok();
    takt("export", "--name=joined", "--to=" + folder.resolve("export")).ok();
    takt("resume", "--name=joined").ok();

    takt("upgrade", "--name=joined", tipped).failsWith("join 'near'", "--drop " + SKIP);
    takt("submit", "--name=joined-2", tipped, from, source).failsWith("--drop " + SKIP);
    assertThat(valuesOf("joined")).containsExactly("skip:" + SKIP);

    takt("upgrade", "--name=joined", tipped, "--drop=" + SKIP).ok();
    takt("submit", "--name=joined-2", tipped, from, source, "--drop=" + SKIP).ok();
    for (String job : new String[] {"joined", "joined-2"}) {
      Shared.awaitBatches(job, 2);
      assertThat(valuesOf(job)).isEmpty();
      takt("cancel", "--name=" + job).ok();
    }
  }

  private static Set<String> valuesOf(String job) {
    return Parameter.valuesAt(client().catalog().jobOrThrow(job).parameters(), Long.MAX_VALUE)
        .keySet();
  }

  private String jar(String name, String fields, String values) throws IOException {
    return Jars.build(folder, name, RECORDS.formatted(fields), BODY.formatted(values)).toString();
  }
}

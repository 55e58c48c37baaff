package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import takt.engine.job.DeleteOption;
import takt.engine.job.Settings;
import takt.engine.policy.Intervals;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Fraud;

/** Committed rows that a sink lacks go only on the operator's word. */
class UnpublishedRowsTest {
  private static final Traffic STEADY = Traffic.steady(6, 900, 10);

  private final Trial trial = Runs.cluster(1, 3);
  private Run run;
  private SimSink sink;

  @Test
  void aDeletionNamesThemUntilItMayDropThem() {
    cancelWithoutTheSink(STEADY, 30, 60);

    assertThat(delete())
        .hasMessageMatching(".*not known to have batches [23]. to %d\\..*".formatted(committed()))
        .hasMessageContaining("has taken the sink over");
    assertThat(trial.cluster().job(name())).isNotNull();
    assertThat(delete(DeleteOption.DROP_UNPUBLISHED)).isNull();
    assertThat(trial.cluster().job(name())).isNull();
  }

  @Test
  void theyOutlastTheirRetentionAndAreThenPublished() {
    cancelWithoutTheSink(STEADY, 30, 90);
    assertThat(Runs.refusalOf(trial, admin -> admin.retain(name(), 1_000))).isNull();
    trial.sim().runFor(30_000);
    assertThat(run.ledger().head().firstKept()).isLessThanOrEqualTo(sink.nextListed());
    assertThat(delete()).isNotNull();

    sink.holdBackListing(false);
    assertThat(Runs.refusalOf(trial, admin -> admin.resume(name()))).isNull();
    assertThat(Runs.refusalOf(trial, admin -> admin.stop(name()))).isNull();
    trial.await(() -> !run.ledger().record().state().isActive(), 30_000, () -> "the stop");

    assertThat(sink.nextListed()).isEqualTo(committed() + 1);
    assertThat(delete()).isNull();
  }

  @Test
  void batchesWithoutRowsKeepNoJob() {
    cancelWithoutTheSink(STEADY.withPauses(10, 500), 40, 80);

    assertThat(sink.nextListed()).isLessThan(committed());
    assertThat(delete()).isNull();
  }

  @Test
  void batchesThatCannotBeReadCountAsHavingRows() {
    cancelWithoutTheSink(STEADY, 30, 800);
    assertThat(run.ledger().head().pages()).as("sealed batches").isNotEmpty();
    trial.sim().network().setLost(page -> page.length > 2_000);
    long askedMs = trial.sim().millis();

    assertThat(delete()).hasMessageContaining("not known to have");
    assertThat(trial.sim().millis() - askedMs)
        .isGreaterThanOrEqualTo(Intervals.UNPUBLISHED_LOOK_MS);
  }

  private void cancelWithoutTheSink(Traffic traffic, long awayFrom, long last) {
    var settings = Runs.settings(10, 1_000, Settings.Shuffling.AUTOMATIC);
    run = Runs.paced(trial, new Fraud(500), traffic, settings);
    sink = Sinks.add(trial, run.owner(), new SimSink.Layout(3, true, 1_000, 2, 1 << 20));
    run.until(awayFrom);
    sink.holdBackListing(true);
    run.until(last);
    run.owner().leave();
    assertThat(Runs.refusalOf(trial, admin -> admin.cancel(name()))).isNull();
  }

  private @Nullable Throwable delete(DeleteOption... options) {
    return Runs.refusalOf(trial, admin -> admin.delete(name(), Set.of(options)));
  }

  private long committed() {
    return run.ledger().head().committed();
  }

  private String name() {
    return run.owner().job().name();
  }
}

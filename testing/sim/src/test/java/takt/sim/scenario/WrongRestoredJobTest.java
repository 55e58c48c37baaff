package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.sim.scenario.ArchivedRun.NAME;

import org.junit.jupiter.api.Test;
import takt.engine.job.Export;
import takt.engine.job.Pack;
import takt.sim.input.SimCuts;
import takt.sim.input.SimLog;

/** A restored job that makes other batches commits none of them, and leaves all to the next. */
class WrongRestoredJobTest {
  private final SimCuts cuts = new SimCuts();
  private final ArchivedRun run = new ArchivedRun(1, cuts);

  @Test
  void itCommitsNoBatchThatItsSinkListsOtherwise() {
    run.until(run.trial, 30);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    assertThat(run.bucket.description().packsOf(Pack.LINEAGE)).isEmpty();

    assertFailsAtOnce();
    assertTheNextGoesOn();
  }

  /** The sink lists few batches, which also keeps the archive from any checkpoint. */
  @Test
  void norOneThatOnlyTheArchivedLineageHasAndItLeavesThatToTheNext() {
    run.sink.holdBackListing(true);
    run.until(run.trial, 200);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    assertThat(run.sink.nextListed()).isZero();

    assertFailsAtOnce();
    Trial second = assertFailsAtOnce();
    cuts.acceptOtherAnswers();
    assertThatThrownBy(() -> run.setWeights(second, 1)).hasMessageContaining("has committed");
    run.sink.holdBackListing(false);
    assertTheNextGoesOn();
  }

  private Trial assertFailsAtOnce() {
    Export before = run.bucket.description();
    Trial misled = run.restoredJobFrom(before, SimLog::tamper);

    assertThat(run.awaitEnd(misled)).contains("has come out otherwise");
    assertThat(misled.cluster().head(NAME).committed())
        .isEqualTo(before.descent().checkpointBatch());
    run.runFor(3_000);
    assertThat(run.bucket.description().descent()).isEqualTo(before.descent());
    assertThat(run.bucket.description().packsOf(Pack.LINEAGE))
        .isEqualTo(before.packsOf(Pack.LINEAGE));
    return misled;
  }

  private void assertTheNextGoesOn() {
    Trial restoredJob = run.restoredJob();
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    run.assertSinkIsExact(restoredJob);
  }
}

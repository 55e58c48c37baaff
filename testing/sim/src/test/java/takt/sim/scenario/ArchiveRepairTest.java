package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.engine.job.ExportStore.DESCRIPTION;
import static takt.sim.scenario.ArchivedRun.NAME;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.ArchiveStore.Versioned;
import takt.engine.job.Export;
import takt.engine.job.Pack;
import takt.engine.policy.ArchiveTuning;
import takt.sim.input.SimCuts;

/** A job writes again what its archive has lost, and lets a slow restored job have its turn. */
class ArchiveRepairTest {
  private final ArchivedRun run = new ArchivedRun(1, new SimCuts());

  @BeforeEach
  void runPastACheckpoint() {
    run.until(run.trial, 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShortDescriptionIsWrittenAgain(boolean hasStopped) {
    if (hasStopped) {
      run.ask(run.trial, admin -> admin.stop(NAME));
      run.runFor(5_000);
    }
    run.bucket.cutShort(DESCRIPTION);
    run.runFor(hasStopped ? ArchiveTuning.SWEEP_MS : 3_000);

    assertGivesARestoredJobWithout(run.trial);
  }

  @Test
  void butNotByAnOriginalJob() {
    run.trial.cluster().nodes().forEach(node -> node.machine().freeze());
    Trial restoredJob = run.restoredJob();
    run.until(restoredJob, 150);
    restoredJob.cluster().nodes().forEach(node -> node.machine().freeze());
    run.bucket.cutShort(DESCRIPTION);
    run.trial.cluster().coordinators().forEach(node -> node.machine().thaw());

    assertThat(run.awaitEnd(run.trial)).contains("another job has taken over its archive");
    restoredJob.cluster().nodes().forEach(node -> node.machine().thaw());
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    assertThat(run.bucket.description().jobId()).isEqualTo(restoredJob.cluster().job(NAME).id());
  }

  @Test
  void aRestoredJobReplacesAShortPackOfItsOriginalJob() {
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    Export inherited = run.bucket.description();
    Trial restoredJob = run.restoredJob();
    run.await("its description", () -> run.bucket.description().jobId() != inherited.jobId());
    run.ask(restoredJob, admin -> admin.cancel(NAME));
    inherited.packsOf(Pack.STATE).forEach(pack -> run.bucket.cutShort(pack.name()));
    run.runFor(ArchiveTuning.SWEEP_MS + 5_000);

    assertThat(run.bucket.description().chunks()).isEqualTo(inherited.chunks());
    assertGivesARestoredJobWithout(restoredJob);
  }

  @Test
  void packsThatWorkersWriteToAnotherStoreAreNeverDescribedAndTheStatusSaysSo() {
    run.bucket.setDropsPacks(true);
    run.until(run.trial, 200);

    assertThat(run.archived().trouble()).contains("give all nodes the same store");
    assertThat(run.archived().checkpointBatch()).isLessThan(101);
    run.bucket.setDropsPacks(false);
    assertGivesARestoredJobWithout(run.trial);
  }

  /** Its original writes a description every few seconds. */
  @Test
  void aRestoredJobWhoseWritesAreSlowTakesOverFromARunningJob() {
    run.duringImports(() -> run.bucket.setTakeoverTime(6_000));
    Trial restoredJob = run.restoredJob();

    assertThat(run.awaitEnd(run.trial)).containsIgnoringCase("another job has taken over");
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    run.assertSinkIsExact(restoredJob);
    assertThat(run.bucket.objects()).doesNotContainKey("knock");
  }

  @Test
  void theKnockOfARestoredJobThatNeverComesHoldsTheArchiveUpOnlyForAWhile() {
    run.bucket.objects().put("knock", new Versioned(new byte[1], "1"));
    run.runFor(ArchiveTuning.KNOCK_MS + 10_000);

    assertThat(run.bucket.description().descent().checkpointBatch()).isGreaterThan(400);
    assertThat(run.archived().trouble()).isEmpty();
  }

  private void assertGivesARestoredJobWithout(Trial lost) {
    lost.cluster().nodes().forEach(node -> node.machine().kill());
    Trial restoredJob = run.restoredJob();
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    run.assertSinkIsExact(restoredJob);
  }
}

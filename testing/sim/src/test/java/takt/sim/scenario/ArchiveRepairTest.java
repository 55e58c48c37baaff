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

/** A job writes again what its archive has lost, and lets a slow heir have its turn. */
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

    assertGivesAnHeirWithout(run.trial);
  }

  @Test
  void butNotByAForebear() {
    run.trial.cluster().nodes().forEach(node -> node.machine().freeze());
    Trial heir = run.heir();
    run.until(heir, 150);
    heir.cluster().nodes().forEach(node -> node.machine().freeze());
    run.bucket.cutShort(DESCRIPTION);
    run.trial.cluster().coordinators().forEach(node -> node.machine().thaw());

    assertThat(run.awaitEnd(run.trial)).contains("another job has taken over its archive");
    heir.cluster().nodes().forEach(node -> node.machine().thaw());
    assertThat(run.awaitEnd(heir)).isEmpty();
    assertThat(run.bucket.description().jobId()).isEqualTo(heir.cluster().job(NAME).id());
  }

  @Test
  void anHeirReplacesAShortPackOfItsForebear() {
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    Export inherited = run.bucket.description();
    Trial heir = run.heir();
    run.await("its description", () -> run.bucket.description().jobId() != inherited.jobId());
    run.ask(heir, admin -> admin.cancel(NAME));
    inherited.packsOf(Pack.STATE).forEach(pack -> run.bucket.cutShort(pack.name()));
    run.runFor(ArchiveTuning.SWEEP_MS + 5_000);

    assertThat(run.bucket.description().chunks()).isEqualTo(inherited.chunks());
    assertGivesAnHeirWithout(heir);
  }

  @Test
  void packsThatWorkersWriteToAnotherStoreAreNeverDescribedAndTheStatusSaysSo() {
    run.bucket.setDropsPacks(true);
    run.until(run.trial, 200);

    assertThat(run.archived().trouble()).contains("give all nodes the same store");
    assertThat(run.archived().checkpointBatch()).isLessThan(101);
    run.bucket.setDropsPacks(false);
    assertGivesAnHeirWithout(run.trial);
  }

  /** Its forebear writes a description every few seconds. */
  @Test
  void anHeirWhoseWritesAreSlowTakesOverFromARunningJob() {
    run.duringImports(() -> run.bucket.setTakeoverTime(6_000));
    Trial heir = run.heir();

    assertThat(run.awaitEnd(run.trial)).containsIgnoringCase("another job has taken over");
    assertThat(run.awaitEnd(heir)).isEmpty();
    run.assertSinkIsExact(heir);
    assertThat(run.bucket.objects()).doesNotContainKey("knock");
  }

  @Test
  void theKnockOfAnHeirThatNeverComesHoldsTheArchiveUpOnlyForAWhile() {
    run.bucket.objects().put("knock", new Versioned(new byte[1], "1"));
    run.runFor(ArchiveTuning.KNOCK_MS + 10_000);

    assertThat(run.bucket.description().descent().checkpointBatch()).isGreaterThan(400);
    assertThat(run.archived().trouble()).isEmpty();
  }

  private void assertGivesAnHeirWithout(Trial lost) {
    lost.cluster().nodes().forEach(node -> node.machine().kill());
    Trial heir = run.heir();
    assertThat(run.awaitEnd(heir)).isEmpty();
    run.assertSinkIsExact(heir);
  }
}

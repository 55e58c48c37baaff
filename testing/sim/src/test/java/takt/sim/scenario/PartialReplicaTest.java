package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.sim.scenario.ArchivedRun.NAME;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.Export;
import takt.engine.job.ExportStore;
import takt.engine.job.Pack;
import takt.sim.input.SimCuts;
import takt.testsupport.KnownBug;

/** A replica that has the newest description, and not yet all that this names. */
class PartialReplicaTest {
  private final ArchivedRun run = new ArchivedRun(1, new SimCuts());

  /** The first is before any checkpoint. */
  @ParameterizedTest
  @ValueSource(ints = {2, 100})
  void givesARestoredJobFromAnEarlierCheckpointWithEveryChangeSince(int replicatedAt) {
    run.until(run.trial, replicatedAt);
    run.replicate();
    long whole = run.otherBucket.description().descent().checkpointBatch();
    run.setWeights(run.trial, 1);
    run.until(run.trial, replicatedAt + 60);
    run.setWeights(run.trial, 2);
    run.until(run.trial, replicatedAt + 200);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    replicateOnlyTheDescription();

    Trial restoredJob = run.restoredJobOfTheReplica();
    assertThat(restoredJob.cluster().job(NAME).spec().descent().checkpointBatch()).isEqualTo(whole);
    assertThat(restoredJob.cluster().job(NAME).parameters())
        .isEqualTo(run.trial.cluster().job(NAME).parameters());
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    run.assertSinkIsExact(restoredJob);
  }

  @Test
  void alsoIfItHasNoPackOfTheLatestRestoredJob() {
    run.until(run.trial, 100);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    run.replicate();
    Trial first = run.restoredJob();
    run.until(first, 200);
    first.cluster().nodes().forEach(node -> node.machine().kill());
    replicateOnlyTheDescription();

    Trial restoredJob = run.restoredJobOfTheReplica();
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    run.assertSinkIsExact(restoredJob);
  }

  @Test
  void neverPairsNewCodeWithACheckpointFromBeforeItsUpgrade() {
    replicateAnUpgradeWithoutItsPacks();

    Export chosen = run.otherBucket.newestWhole();
    assertThat(chosen.descent()).isEqualTo(run.bucket.description().descent());
  }

  /** A restored job would have to replay with the old code, up to the upgrade. */
  @Test
  @KnownBug(id = "R4-D3", failsWith = "[a whole checkpoint]")
  void hasAWholeCheckpointThoughItLacksAllSinceAnUpgrade() {
    replicateAnUpgradeWithoutItsPacks();
    for (Pack jar : run.bucket.description().packsOf(Pack.JAR)) {
      run.otherBucket.objects().put(jar.name(), run.bucket.objects().get(jar.name()));
    }

    assertThat(run.otherBucket.newestWhole().packsOf(Pack.STATE))
        .as("a whole checkpoint")
        .allMatch(pack -> run.otherBucket.objects().containsKey(pack.name()));
  }

  private void replicateAnUpgradeWithoutItsPacks() {
    run.until(run.trial, 100);
    run.replicate();
    run.ask(run.trial, admin -> admin.upgrade(NAME, NAME, run.jobOn(run.trial).jar(), Map.of()));
    run.until(run.trial, 200);
    replicateOnlyTheDescription();
  }

  private void replicateOnlyTheDescription() {
    String name = ExportStore.DESCRIPTION;
    run.otherBucket.objects().put(name, run.bucket.objects().get(name));
  }
}

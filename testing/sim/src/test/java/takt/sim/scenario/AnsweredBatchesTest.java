package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.sim.scenario.ArchivedRun.NAME;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.sim.input.SimCuts;

/** Callers and readers get a batch's rows at its commit, however far the sink is behind. */
class AnsweredBatchesTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredJobTakesNoChangeInBatchesThatItsOriginalJobHasOnlyCommitted(boolean storesCuts) {
    ArchivedRun run = new ArchivedRun(1, storesCuts ? new SimCuts() : null);
    run.until(run.trial, 30);
    run.sink.holdBackListing(true);
    run.until(run.trial, 300);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    run.sink.holdBackListing(false);

    Trial restoredJob =
        run.restoredJobFrom(run.bucket.description(), log -> log.setCost(3_000_000));

    assertThat(run.setWeights(restoredJob, 2)).isGreaterThan(committed(run.trial));
  }

  @Test
  void anOriginalJobThatReachesOnlyItsInputCommitsNoBatchThatItsRestoredJobMakesOtherwise() {
    ArchivedRun run = new ArchivedRun(1, new SimCuts());
    run.saysOriginalStopped = false;
    changeTheRestoredJobBesideItsOriginalJob(run);
  }

  @Test
  void oneWhoseInputStoresNoCutsHasNoRestoredJobUntilItIsSaidToBeStopped() {
    ArchivedRun run = new ArchivedRun(1);
    run.saysOriginalStopped = false;
    assertThatThrownBy(() -> changeTheRestoredJobBesideItsOriginalJob(run))
        .hasStackTraceContaining("--original-stopped");
    assertThat(run.bucket.description().growth().owner())
        .isEqualTo(run.trial.cluster().job(ArchivedRun.NAME).id());

    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    run.sink.holdBackListing(false);
    run.saysOriginalStopped = true;
    Trial restored = run.restoredJob();
    assertThat(run.awaitEnd(restored)).isEmpty();
    run.assertSinkIsExact(restored);
  }

  private static void changeTheRestoredJobBesideItsOriginalJob(ArchivedRun run) {
    run.until(run.trial, 70);
    run.bucket.setAway(true);
    run.sink.holdBackListing(true);
    run.until(run.trial, 140);

    long changedFrom = run.setWeights(run.restoredJob(), 2);
    run.runFor(3_000);

    assertThat(committed(run.trial)).as("the original job's last commit").isLessThan(changedFrom);
  }

  /** Another job has cut the input meanwhile, so the original job needs no cut of its own. */
  @Test
  void norDoesOneThatWakesFarBehindTheStoredCuts() throws IOException {
    SimCuts cuts = new SimCuts();
    ArchivedRun run = new ArchivedRun(1, cuts);
    run.until(run.trial, 70);
    run.await("the sink", () -> run.sink.nextListed() > 70);
    run.bucket.setAway(true);
    run.sink.holdBackListing(true);
    run.trial.cluster().nodes().forEach(node -> node.machine().freeze());
    run.runFor(15_000);
    cuts.cut(7, run.trial.cluster().job(NAME).closesAtMs(200));

    Trial restoredJob =
        run.restoredJobFrom(run.bucket.description(), log -> log.setCost(3_000_000));
    long changedFrom = run.setWeights(restoredJob, 2);
    restoredJob.cluster().nodes().forEach(node -> node.machine().freeze());
    run.trial.cluster().nodes().forEach(node -> node.machine().thaw());

    assertThat(run.awaitEnd(run.trial)).contains("another job has taken over the cuts");
    assertThat(committed(run.trial)).isStrictlyBetween(100L, changedFrom);
  }

  private static long committed(Trial cluster) {
    return cluster.cluster().head(NAME).committed();
  }
}

package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import takt.engine.job.Settings;
import takt.engine.policy.CheckpointTuning;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.store.placement.BlockPlacement;
import takt.store.placement.Shelves;

/** Which losses make a job that keeps its state write all of it again. */
class ScatteredLossesTest {
  private final Trial trial = Runs.cluster(1, 36);

  @Test
  void lossesThatLeaveACopyOfEveryBlockCostNoCheckpoint() {
    Run run = runAfterAFirstCheckpoint();
    Set<Long> fullLayers = new HashSet<>();
    run.ledger().onCommit(commit -> fullLayers.add(run.ledger().head().checkpoint().baseBatch()));

    // No two of these share a row or a column.
    for (int seat : new int[] {7, 14, 21, 28, 35}) {
      wipe(seat);
      trial.sim().runFor(13_000);
    }

    assertThat(fullLayers).hasSize(1);
  }

  @Test
  void lossesThatTakeAllCopiesOfAChunkCostAFullCheckpointAtOnce() {
    Run run = runAfterAFirstCheckpoint();
    long committed = run.ledger().head().committed();

    for (int seat : new BlockPlacement(trial.cluster().roster()).holders(Shelves.ofGroup(20, 0))) {
      wipe(seat);
    }

    trial.await(
        () -> run.ledger().head().checkpoint().baseBatch() > committed,
        12_000,
        () -> "no full checkpoint was taken");
  }

  private Run runAfterAFirstCheckpoint() {
    trial.sim().runFor(CheckpointTuning.REGAINED_HOST_MS + 10_000);
    Settings seldom = Runs.settings(50, 90_000, Settings.Shuffling.AUTOMATIC).withSpread(2);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(4, 3000, 3), seldom).until(1100);
    assertThat(run.ledger().head().checkpoint().batch()).isPositive();
    return run;
  }

  private void wipe(int seat) {
    String id = trial.cluster().roster().member(seat).id();
    SimNode worker =
        trial.cluster().workers().stream()
            .filter(each -> each.id().equals(id))
            .findFirst()
            .orElseThrow();
    worker.machine().kill();
    worker.machine().disk().wipe();
    worker.start();
  }
}

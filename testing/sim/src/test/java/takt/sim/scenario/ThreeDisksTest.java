package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.base.Roster;
import takt.engine.job.Settings;
import takt.engine.log.Head;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;

/** A job that is older than its retention outlasts three lost disks, whichever they are. */
class ThreeDisksTest {
  @ParameterizedTest
  @CsvSource({"4,0,1,2", "6,0,1,4", "8,0,1,2"})
  void onASmallCluster(int workers, int a, int b, int c) {
    requireRecoveryWithout(workers, List.of(a, b, c));
  }

  /** These four have all three copies of some state on each side. */
  @Test
  void afterFourItCommitsNothingAndNamesTheLoss() {
    Trial trial = Runs.cluster(1, 6);
    Run run = olderThanItsRetention(trial);
    wipe(trial, List.of(0, 1, 3, 4));
    long committed = run.ledger().head().committed();

    trial.sim().runFor(Trial.PATIENCE_MS);

    assertThat(run.ledger().head().committed()).isEqualTo(committed);
    assertThat(Runs.clusterView(trial).jobs().get(0).waitingFor())
        .contains("is lost and cannot be made again");
  }

  private static void requireRecoveryWithout(int workers, List<Integer> seats) {
    Trial trial = Runs.cluster(1, workers);
    Run run = olderThanItsRetention(trial);
    wipe(trial, seats);
    requireCheckpointsOnBothSides(trial, run);
  }

  private static void wipe(Trial trial, List<Integer> seats) {
    for (int seat : seats) {
      SimNode worker = seated(trial, seat);
      worker.machine().kill();
      worker.machine().disk().wipe();
      worker.start();
    }
  }

  /** The sides were stored under different rosters, and a checkpoint is under way. */
  @ParameterizedTest
  @CsvSource({"5,0,1,2,0", "2,0,4,3,700"})
  void twoEmptyAndAnOldOneAfterARetirement(int leaves, int a, int b, int old, long laterMs) {
    Trial trial = Runs.cluster(1, 6);
    SimDisk.Snapshot image = seated(trial, old).machine().disk().snapshot();
    Run run = olderThanItsRetention(trial);
    SimNode leaving = seated(trial, leaves);
    trial.cluster().ask(admin -> admin.retire(leaving.id()), (none, failure) -> {});
    trial.await(
        () -> trial.cluster().standing(leaving) == Roster.Standing.GONE, 60_000, () -> "it stays");
    leaving.machine().kill();
    trial.sim().runFor(laterMs);

    List<SimNode> running =
        trial.cluster().nodes().stream().filter(node -> node.machine().isRunning()).toList();
    running.forEach(node -> node.machine().kill());
    seated(trial, a).machine().disk().wipe();
    seated(trial, b).machine().disk().wipe();
    seated(trial, old).machine().disk().restore(image);
    running.forEach(SimNode::start);
    requireCheckpointsOnBothSides(trial, run);
  }

  private static Run olderThanItsRetention(Trial trial) {
    Settings settings = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT).withRetain(10_000);
    Run run = Runs.paced(trial, new Fraud(5000), Traffic.steady(4, 10_000, 3), settings);
    trial.await(() -> run.ledger().head().firstLineage() > 0, 120_000, () -> "nothing expired");
    return run;
  }

  private static SimNode seated(Trial trial, int seat) {
    String id = trial.cluster().roster().member(seat).id();
    return trial.cluster().workers().stream()
        .filter(worker -> worker.id().equals(id))
        .findFirst()
        .orElseThrow();
  }

  private static void requireCheckpointsOnBothSides(Trial trial, Run run) {
    long committed = run.ledger().head().committed();
    trial.await(
        () -> run.ledger().head().older().baseBatch() > committed,
        60_000,
        () -> "the job does not go on, or its checkpoints do not count");
    Head head = run.ledger().head();
    assertThat(head.older().side()).isNotEqualTo(head.checkpoint().side());
  }
}

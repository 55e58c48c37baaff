package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.base.Roster;
import takt.engine.job.Settings;
import takt.engine.log.Head;
import takt.engine.protocol.Machine;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;
import takt.simworld.Simulation;

/**
 * A job that is older than its retention outlasts any three lost disks, and four if a fifth is
 * left.
 */
class ThreeDisksTest {
  @ParameterizedTest
  @CsvSource({"4,0,1,2", "6,0,1,4", "8,0,1,2"})
  void onASmallCluster(int workers, int a, int b, int c) {
    requireRecoveryWithout(workers, List.of(a, b, c));
  }

  @Test
  void andFourWhichLeaveTheLineageAndTheInput() {
    requireRecoveryWithout(6, List.of(0, 1, 3, 4));
  }

  @ParameterizedTest
  @CsvSource({"5,0,1,2,3", "5,1,2,3,4", "8,0,1,2,3"})
  void andFourOfOtherSizes(int workers, int a, int b, int c, int d) {
    requireRecoveryWithout(workers, List.of(a, b, c, d));
  }

  @Test
  void andFourWhichLeaveOnlySpares() {
    Machine twoCores = new Machine(BitSet.valueOf(new long[] {0b11}), Long.MAX_VALUE);
    Trial trial = new Trial(new Simulation(1), Shape.of(7).onHostsOf(7).on(twoCores));
    Run run = olderThanItsRetention(trial);
    int[] placed = trial.cluster().roster().placed();
    assertThat(placed).hasSize(4);
    empty(trial, Arrays.stream(placed).boxed().toList());
    requireCheckpointsOnBothSides(trial, run);
  }

  @Test
  void andFourTwiceWhileItIsStoppedWithItsOutput() {
    Trial trial = Runs.cluster(1, 6);
    Run run = olderThanItsRetention(trial);
    // Nothing more expires, or a reader that waits in vain would be let off.
    trial.cluster().ask(admin -> admin.retain("job0", Settings.DAY_MS), (none, failure) -> {});
    run.owner().request(Owner.Wish.STOP);
    trial.finish(Trial.PATIENCE_MS);
    for (List<Integer> seats : List.of(List.of(0, 1, 3, 4), List.of(1, 2, 4, 5))) {
      trial.awaitAllCopies();
      empty(trial, seats);
      trial.readAll(run.owner());
    }
    run.owner().request(Owner.Wish.RUN);
    requireCheckpointsOnBothSides(trial, run);
  }

  private static void requireRecoveryWithout(int workers, List<Integer> seats) {
    Trial trial = Runs.cluster(1, workers);
    Run run = olderThanItsRetention(trial);
    empty(trial, seats);
    requireCheckpointsOnBothSides(trial, run);
  }

  static void empty(Trial trial, List<Integer> seats) {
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

  static Run olderThanItsRetention(Trial trial) {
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

  static void requireCheckpointsOnBothSides(Trial trial, Run run) {
    long committed = run.ledger().head().committed();
    trial.await(
        () -> run.ledger().head().older().baseBatch() > committed,
        60_000,
        () -> "the job does not go on, or its checkpoints do not count");
    Head head = run.ledger().head();
    assertThat(head.older().side()).isNotEqualTo(head.checkpoint().side());
  }
}

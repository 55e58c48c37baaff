package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.base.Roster.Standing;
import takt.engine.job.Settings;
import takt.engine.protocol.Machine;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.Simulation;

/** A disk hangs under a worker that retires, or under all workers of a host. */
class HungDisksTest {
  private static final Machine SMALL_HEAP = new Machine(new BitSet(), 10_000);
  private static final long HUNG_MS = 6_000_000;

  @Test
  void aJobWithStateOnDiskGoesOnWithoutARetiringWorker() {
    Trial trial = new Trial(new Simulation(1), Shape.of(4).on(SMALL_HEAP));
    Run run = submit(trial).until(80);
    SimNode worker = trial.cluster().workers().get(1);
    long hungAtMs = trial.sim().unixMs();
    hangAndRetire(trial, worker);
    assertThat(run.finish().catchUpMs(hungAtMs)).isLessThan(10_000);
    requireSafeLeave(trial, run, worker);
  }

  /** Nothing is written, so only the reads of its copies meet the disk. */
  @Test
  void aRetirementEndsAlthoughTheWorkerCannotReadItsCopies() {
    Trial trial = Runs.cluster(1, 4);
    Run run = submit(trial).finish();
    trial.awaitAllCopies();
    SimNode worker = trial.cluster().workers().get(1);
    hangAndRetire(trial, worker);
    requireSafeLeave(trial, run, worker);
  }

  @Test
  void aRetiringWorkerWithLastCopiesStaysUntilItsDiskWorksAgain() {
    Trial trial = Runs.cluster(1, 4);
    Run run = submit(trial).finish();
    trial.awaitAllCopies();
    SimNode worker = trial.cluster().workers().get(0);
    worker.machine().disk().hang(60_000);
    for (SimNode other : trial.cluster().workers().subList(1, 3)) {
      other.machine().kill();
      other.machine().disk().wipe();
      other.start();
    }
    trial.sim().runFor(5_000);
    trial.cluster().ask(admin -> admin.retire(worker.id()), (none, failure) -> {});
    trial.sim().runFor(50_000);
    assertThat(trial.cluster().standing(worker)).isEqualTo(Standing.DOWN);
    requireSafeLeave(trial, run, worker);
  }

  @Test
  void aJobWithStateOnDiskGoesOnWithoutOneOfThreeHosts() {
    Trial trial = new Trial(new Simulation(1), Shape.of(5).onHostsOf(2).on(SMALL_HEAP));
    Run run = submit(trial).until(80);
    long hungAtMs = trial.sim().unixMs();
    trial.cluster().workers().subList(0, 2).forEach(w -> w.machine().disk().hang(HUNG_MS));
    assertThat(run.finish().catchUpMs(hungAtMs)).isLessThan(10_000);
  }

  /** Without it, no block would reach a second host. */
  @Test
  void oneOfTwoHostsIsWaitedFor() {
    Trial trial = new Trial(new Simulation(1), Shape.of(4).onHostsOf(2).on(SMALL_HEAP));
    Run run = submit(trial).until(80);
    List<SimNode> hung = trial.cluster().workers().subList(0, 2);
    hung.forEach(worker -> worker.machine().disk().hang(10_000));
    trial.sim().runFor(9_000);
    assertThat(hung).allMatch(worker -> trial.cluster().standing(worker) == Standing.UP);
    run.finish();
  }

  private static Run submit(Trial trial) {
    Settings settings = Runs.settings(10, 1_000, Settings.Shuffling.DIRECT);
    return Runs.paced(trial, new Fraud(5_000), Traffic.steady(4, 200, 20), settings);
  }

  private static void hangAndRetire(Trial trial, SimNode worker) {
    worker.machine().disk().hang(HUNG_MS);
    trial.cluster().ask(admin -> admin.retire(worker.id()), (none, failure) -> {});
  }

  private static void requireSafeLeave(Trial trial, Run run, SimNode worker) {
    // The input is not kept, so nothing can be made again.
    run.owner().job().log().tamper();
    trial.await(
        () -> trial.cluster().standing(worker) == Standing.GONE,
        60_000,
        () -> "the worker is still " + trial.cluster().standing(worker));
    worker.machine().kill();
    trial.awaitAllCopies();
    trial.readAll(run.owner());
  }
}

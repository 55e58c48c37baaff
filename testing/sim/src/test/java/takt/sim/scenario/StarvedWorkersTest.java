package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;

/** Workers whose hosts keep CPU time from them. */
class StarvedWorkersTest {
  private static final int WORKERS = 26;

  private final Trial trial = Runs.cluster(1, WORKERS);
  private final List<SimNode> workers = trial.cluster().workers();

  @Test
  void aJobStartsWithoutTheWorstOneAndALossDoesNotBringItIn() {
    workers.get(3).machine().steal(30);
    workers.get(7).machine().steal(15);
    trial.sim().runFor(2000);
    Run run = submit(45).until(10);
    assertThat(idle(run)).containsExactly(workers.get(3).id());
    workers.get(12).machine().kill();
    run.until(40);
    assertThat(run.ledger().record().fence().attempt()).isEqualTo(2);
    assertThat(clusterView().jobs().get(0).workers()).isEqualTo(WORKERS - 2);
    run.finish();
  }

  @Test
  void oneThatIsStarvedLaterLeavesWithNoBatchLate() {
    Run run = submit(90).until(5);
    long sinceMs = run.sim().unixMs();
    workers.get(3).machine().steal(70);
    run.until(85);
    assertThat(idle(run)).containsExactly(workers.get(3).id());
    assertThat(run.finish().catchUpMs(sinceMs)).isZero();
  }

  @Test
  void oneThatHasNoGroupsStillCostsNoAttemptJustAfterALoss() {
    Settings fewGroups =
        new Settings(100, 50, 32, 20_000, Settings.DAY_MS, Settings.Shuffling.AUTOMATIC, true)
            .withTwin(Settings.Twin.OFF);
    workers.get(3).machine().steal(30);
    trial.sim().runFor(2000);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(4, 70, 1), fewGroups).until(2);
    workers.get(3).machine().steal(0);
    run.until(12);
    workers.get(12).machine().kill();
    run.until(16);
    workers.get(3).machine().steal(15);
    assertThat(run.until(55).ledger().record().fence().attempt()).isEqualTo(2);
  }

  @Test
  void oneThatIsLeftOutStillLetsOldCheckpointsGo() {
    workers.get(3).machine().steal(30);
    trial.sim().runFor(2000);
    Settings brief =
        new Settings(100, 50, 256, 500, 0, Settings.Shuffling.AUTOMATIC, true)
            .withTwin(Settings.Twin.OFF);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(26, 200, 1), brief).until(40);
    SimDisk disk = workers.get(3).machine().disk();
    List<String> early = disk.names().stream().filter(name -> name.contains("CHECKPOINT")).toList();
    assertThat(idle(run.until(190))).containsExactly(workers.get(3).id());
    assertThat(early).isNotEmpty().doesNotContainAnyElementsOf(disk.names());
  }

  @Test
  void noneLeavesWhereAllAreShort() {
    workers.forEach(worker -> worker.machine().steal(20));
    workers.get(3).machine().steal(40);
    trial.sim().runFor(2000);
    assertThat(idle(submit(8).until(5))).isEmpty();
  }

  private Run submit(int batches) {
    return Runs.paced(trial, new Fraud(500), Traffic.steady(26, batches, 1), Runs.ONE_ATTEMPT);
  }

  private List<String> idle(Run run) {
    return clusterView().heartbeats().values().stream()
        .filter(beat -> !beat.jobs().get(0).started().equals(run.ledger().record().fence()))
        .map(beat -> beat.self().id())
        .toList();
  }

  private ClusterView clusterView() {
    return Runs.clusterView(trial);
  }
}

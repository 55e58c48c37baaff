package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;

/** No remedy is used on code that is still being compiled, and each is once it is not. */
class ColdStartTest {
  @Test
  void aColdWorkerIsLeftOutOnlyIfItStaysSlow() {
    Run run = submit(Runs.cluster(1, 4), 256, Runs.ONE_ATTEMPT, 25_000).until(30);
    SimMachine machine = machine(run, 1);
    machine.runCold(20);
    run.sim().runFor(12_000);
    assertThat(events(run)).noneMatch(text -> text.startsWith("goes on without"));
    assertThat(run.ledger().record().fence().attempt()).isOne();

    machine.runCold(1);
    machine.slowDown(20);
    run.sim().runFor(25_000);
    assertThat(run.ledger().record().fence().attempt()).isGreaterThan(1);
  }

  @Test
  void coldCodeExcusesNoLongBacklog() {
    Run run = submit(Runs.cluster(1, 4), 256, Runs.ONE_ATTEMPT, 25_000).until(30);
    machine(run, 1).runCold(200);
    run.sim().runFor(40_000);
    assertThat(run.ledger().record().fence().attempt()).isGreaterThan(1);
  }

  @Test
  void aColdLaneKeepsItsKeyGroups() {
    Run run = submit(Runs.cluster(1, 4), 64, Runs.ONE_ATTEMPT, 100_000).until(30);
    SimMachine machine = machine(run, 1);
    machine.runCold(10);
    run.sim().runFor(20_000);
    assertThat(events(run)).noneMatch(text -> text.contains("moving"));

    machine.runCold(1);
    machine.slowDown(10);
    run.sim().runFor(30_000);
    assertThat(events(run)).anyMatch(text -> text.contains("busiest lane"));
  }

  @Test
  void lanesThatAreFullOfColdCodeCostNoPairs() {
    Trial trial = new Trial(new Simulation(1), Shape.of(8));
    Run run = submit(trial, 64, Settings.DEFAULT, 100_000).until(30);
    trial.cluster().workers().forEach(worker -> worker.machine().runCold(16));
    run.sim().runFor(15_000);
    trial.cluster().workers().forEach(worker -> worker.machine().runCold(1));
    run.sim().runFor(15_000);
    assertThat(run.catchUpMs(0)).isPositive();
    assertThat(run.ledger().record().fence().attempt()).isOne();
    assertThat(Runs.clusterView(trial).jobs().get(0).twinInStep()).isTrue();
  }

  private static Run submit(Trial trial, int partitions, Settings settings, long nanosARecord) {
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(partitions, 1000, 4), settings);
    run.owner().job().log().setCost(nanosARecord);
    return run;
  }

  private static SimMachine machine(Run run, int index) {
    return run.trial().cluster().workers().get(index).machine();
  }

  private static List<String> events(Run run) {
    return Runs.clusterView(run.trial()).events().stream().map(ClusterView.Event::text).toList();
  }
}

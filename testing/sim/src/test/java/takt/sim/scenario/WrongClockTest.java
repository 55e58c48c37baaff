package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

/** Coordinators that start together have no leader to take the time from. */
class WrongClockTest {
  private static final long HOUR_MS = 3_600_000;

  private final Trial trial = Runs.cluster(1, 4);
  private final List<SimNode> coordinators = trial.cluster().coordinators();
  private final List<SimNode> workers = trial.cluster().workers();
  private final Run run =
      Runs.paced(
          trial,
          new Fraud(500),
          Traffic.steady(8, 2_000, 1),
          Runs.settings(50, 1_000, Settings.Shuffling.DIRECT).withRetain(HOUR_MS));

  /** The judge throws if a batch is committed early, or stamped with a wrong time. */
  @ParameterizedTest
  @CsvSource({"-1, false", "-1, true", "48, false", "48, true"})
  void aJobGoesOnByTheTimeOfMostNodes(long aheadHours, boolean workersRestart) {
    run.until(50);
    coordinators.forEach(node -> node.machine().kill());
    if (workersRestart) {
      workers.forEach(node -> node.machine().kill());
    }
    startWithClockOff(coordinators.get(0), aheadHours);
    trial.sim().runFor(20_000);
    workers.forEach(SimNode::start);

    trial.catchUp(10_000);
    long askedAtMs = trial.sim().unixMs();
    assertThat(Runs.clusterView(trial).nowMs() - askedAtMs).isBetween(-50L, 50L);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void outputIsKeptForItsRetention(boolean withOneWorkerOfItsMachineAlone) {
    stopTheJob();
    coordinators.forEach(node -> node.machine().kill());
    if (withOneWorkerOfItsMachineAlone) {
      workers.forEach(node -> node.machine().kill());
      startWithClockOff(workers.get(0), 2);
    }
    startWithClockOff(coordinators.get(0), 2);
    trial.sim().runFor(40_000);
    trial.cluster().nodes().forEach(SimNode::start);
    trial.sim().runFor(40_000);

    assertThat(run.ledger().head().firstKept()).isZero();
  }

  @Test
  void aJobSaysThatItWaitsForAClockThatMostNodesHaveSetBack() {
    run.until(50);
    coordinators.forEach(node -> node.machine().kill());
    workers.forEach(node -> node.machine().kill());
    workers.forEach(node -> startWithClockOff(node, -1));
    startWithClockOff(coordinators.get(0), -1);
    trial.sim().runFor(20_000);
    assertThat(Runs.clusterView(trial).jobs().get(0).waitingFor()).contains("the cluster's clock");

    trial.cluster().nodes().forEach(node -> node.machine().skewClock(0));
    coordinators.get(0).machine().kill();
    coordinators.forEach(SimNode::start);
    trial.catchUp(20_000);
  }

  @Test
  void aWrongTimeThatTheFirstNodesShareIsPutRightWhenTheOthersStart() {
    stopTheJob();
    coordinators.forEach(node -> node.machine().kill());
    workers.forEach(node -> node.machine().kill());
    startWithClockOff(workers.get(0), -1);
    startWithClockOff(coordinators.get(0), -1);
    trial.sim().runFor(15_000);
    trial.cluster().nodes().forEach(SimNode::start);
    trial.sim().runFor(40_000);

    assertThat(Math.abs(Runs.clusterView(trial).nowMs() - trial.sim().unixMs()))
        .as("how far the cluster's time is off")
        .isLessThan(1_000);
  }

  private void stopTheJob() {
    run.until(300).owner().request(Owner.Wish.STOP);
    trial.await(() -> run.ledger().record().state() == JobState.STOPPED, 60_000, () -> "no stop");
  }

  private static void startWithClockOff(SimNode node, long aheadHours) {
    node.machine().skewClock(aheadHours * HOUR_MS);
    node.start();
  }
}

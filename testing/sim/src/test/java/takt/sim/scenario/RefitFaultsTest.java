package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Refit;
import takt.simworld.Simulation;

/** An iterative job, all of whose key groups each loss rebuilds. The judge checks every model. */
class RefitFaultsTest {
  private final Trial trial = Runs.cluster(1, 4);
  private boolean holdsCheckpoints;

  @ParameterizedTest
  @ValueSource(ints = {2000, 5000})
  void lossesThatComeFasterThanItsReplayDoNotStopIt(int gapMs) {
    Run run = submit(4).until(50);
    trial.await(() -> unsaved(run) >= 28, 10_000, () -> "checkpoints are too close together");
    long before = run.ledger().head().committed();
    List<SimNode> workers = trial.cluster().workers();
    for (int turn = 0; turn < 30_000 / gapMs; turn++) {
      SimNode victim = workers.get(turn % workers.size());
      victim.machine().kill();
      trial.sim().runFor(100);
      victim.start();
      trial.sim().runFor(gapMs - 100);
    }

    assertThat(run.ledger().head().checkpoint().batch()).isGreaterThan(before + 30);
    assertThat(unsaved(run)).isLessThan(50);
  }

  @Test
  void itGoesOnIfItsReplayEndsBeforeACheckpointOnTheWayCounts() {
    Run run = submit(1).until(50);
    trial.await(() -> unsaved(run) >= 12, 10_000, () -> "checkpoints are too close together");
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.sim().runFor(8000);
    holdsCheckpoints = true;
    trial.cluster().workers().forEach(SimNode::start);
    trial.sim().after(6000, () -> holdsCheckpoints = false);
    long before = run.ledger().head().committed();

    assertThat(run.until(before + 5).ledger().head().checkpoint().batch())
        .isGreaterThanOrEqualTo(before);
  }

  private Run submit(int spread) {
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("run") || (holdsCheckpoints && call.equals("continueCheckpoint"))) {
            Simulation.spend(50_000_000);
          }
          return !(holdsCheckpoints && call.equals("continueCheckpoint"));
        });
    return Runs.submit(
        trial,
        new Refit(5000, 5),
        SimLog.Kind.UNPACED,
        Runs.uneven(5),
        Runs.ONE_ATTEMPT.withSpread(spread));
  }

  private static long unsaved(Run run) {
    return run.ledger().head().committed() - run.ledger().head().checkpoint().batch();
  }
}

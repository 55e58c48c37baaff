package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.base.Roster;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.Machine;
import takt.runtime.Splitting;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

/** A coordinator and most workers share a host, and so a clock. */
class WrongHostClockTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long RETAIN_MS = 200_000;

  @ParameterizedTest
  @CsvSource({"0", "60000"})
  void outputIsKeptHoweverManyNodesReadTheWrongClock(long othersLateMs) {
    Trial trial = Runs.cluster(1, 2);
    SimCluster cluster = trial.cluster();
    String host = cluster.coordinators().get(0).host();
    for (int i = 0; i < 4; i++) {
      cluster.addWorker(
          host,
          1,
          1 << 20,
          Machine.UNKNOWN,
          Splitting.USUAL_RECORDS_PER_MS,
          ShuffleTuning.WHOLE_FRAME_BYTES);
    }
    trial.await(
        () -> cluster.roster().seats(Roster.Standing::answers).length == 6,
        10_000,
        () -> "the workers did not join");
    Settings settings = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT).withRetain(RETAIN_MS);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 2_000, 1), settings);
    run.until(300).owner().request(Owner.Wish.STOP);
    trial.await(() -> run.ledger().record().state() == JobState.STOPPED, 60_000, () -> "no stop");

    cluster.nodes().forEach(node -> node.machine().kill());
    List<SimNode> together = cluster.nodes().stream().filter(n -> n.host().equals(host)).toList();
    together.forEach(node -> node.machine().skewClock(2 * HOUR_MS));
    together.forEach(SimNode::start);
    trial.sim().runFor(othersLateMs);
    cluster.nodes().forEach(SimNode::start);
    trial.sim().runFor(60_000);
    assertThat(run.ledger().head().firstKept()).isZero();

    trial.sim().runFor(RETAIN_MS);
    assertThat(run.ledger().head().firstKept()).as("past the retention").isPositive();
  }
}

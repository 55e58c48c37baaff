package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.engine.job.Settings;
import takt.engine.log.Head;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;

/**
 * No recovery has to hold more lineage than a bound. Here each iteration weighs 500 KB: its model
 * on the leader, and in four workers' starts.
 */
class LineageBoundTest {
  private static final Settings SELDOM =
      Runs.settings(0, 600_000, Settings.Shuffling.DIRECT).withSpread(Settings.ALL_WORKERS);

  private final Trial trial = Runs.cluster(1, 4);

  @Test
  void aWideModelOrdersCheckpointsByItsBytes() {
    Head head = submit().until(400).ledger().head();
    assertThat(head.committed() - head.checkpoint().batch()).isLessThan(270);
  }

  @Test
  void theBytesOfEarlierAttemptsCount() {
    Run run = submit();
    for (int batch = 60; batch <= 180; batch += 60) {
      run.until(batch);
      trial.cluster().workers().forEach(worker -> worker.machine().kill());
      trial.cluster().workers().forEach(SimNode::start);
    }
    assertThat(run.until(240).ledger().head().checkpoint().batch()).isGreaterThan(120);
  }

  @Test
  void iterationsWaitForACheckpointThatIsSlow() {
    AtomicBoolean isHeldUp = new AtomicBoolean(true);
    Spy.onLanes(trial, (call, args) -> !(isHeldUp.get() && call.equals("continueCheckpoint")));
    Run run = submit().until(260);
    trial.sim().runFor(10_000);
    assertThat(run.ledger().head().committed()).isLessThan(320);
    isHeldUp.set(false);
    run.until(350);
    assertThat(run.ledger().record().fence().attempt()).isEqualTo(1);
  }

  /** An earlier release may leave such a lineage too. */
  @Test
  void aLineageThatHasOutgrownTheLeaderIsReplayedByTheWorkers() {
    Trial growing = Runs.cluster(1, 1);
    Run run =
        Runs.submit(
                growing,
                new Heavy(400),
                SimLog.Kind.UNPACED,
                Traffic.steady(4, 1, 5),
                SELDOM.withKeyGroups(32))
            .until(300);
    SimNode first = growing.cluster().workers().get(0);
    first.machine().kill();
    growing.cluster().coordinators().forEach(node -> node.machine().kill());
    IntStream.range(0, 15).forEach(unused -> growing.addWorker());
    first.start();
    growing.cluster().coordinators().forEach(SimNode::start);
    run.finish();
    assertThat(run.ledger().head().checkpoint().batch()).isGreaterThanOrEqualTo(300);
    assertThat(Runs.clusterView(growing).events())
        .anyMatch(event -> event.text().contains("has been made again"))
        .noneMatch(event -> event.text().matches(".* on 16 workers.* from batch 0 .*"));
  }

  private Run submit() {
    return Runs.submit(
        trial, new Heavy(1000), SimLog.Kind.UNPACED, Traffic.steady(4, 1, 5), SELDOM);
  }
}

package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Fraud;
import takt.store.placement.BlockPlacement;
import takt.store.placement.Shelves;

/** All nodes run with clocks that are ahead, which are then put right. Stored times lie ahead. */
class ClockSetBackTest {
  private static final long AHEAD_MS = 7_200_000;
  private static final Settings SETTINGS = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT);

  private final Trial trial = Runs.cluster(1, 6);
  private final List<SimNode> nodes = trial.cluster().nodes();

  @Test
  void checkpointsGoOn() {
    beginAhead(AHEAD_MS);
    Run run = submit(unpaced(), SETTINGS);
    trial.sim().runFor(5_000);
    restart(nodes, 0);

    for (int each = 0; each < 4; each++) {
      long committed = run.ledger().head().committed();
      trial.await(
          () -> run.ledger().head().checkpoint().batch() > committed,
          20_000,
          () -> "no checkpoint is taken");
    }
  }

  @Test
  void outputExpires() {
    beginAhead(AHEAD_MS);
    Run run = submit(unpaced(), SETTINGS.withRetain(10_000));
    run.until(1_000);
    long stampedAhead = run.ledger().head().committed();
    restart(nodes, 0);
    trial.sim().runFor(9_000);
    assertThat(run.ledger().head().firstKept()).isZero();

    trial.await(
        () -> run.ledger().head().firstKept() > stampedAhead, 20_000, () -> "nothing expires");
  }

  @Test
  void aJobGoesOnWithoutAWorkerThatLostItsSourceBefore() {
    beginAhead(AHEAD_MS);
    SimLog log = unpaced();
    Run run = submit(log, SETTINGS);
    trial.sim().runFor(5_000);
    nodes.forEach(node -> node.machine().skewClock(0));
    log.cutOff(trial.cluster().workers().get(1).machine());
    trial.sim().runFor(1_000);
    restart(trial.cluster().coordinators(), 0);
    long committed = run.ledger().head().committed();

    trial.await(() -> run.ledger().head().committed() > committed + 100, 20_000, this::waitingFor);
  }

  /** The job keeps its state in memory while it waits for the time of its next batch. */
  @Test
  void checkpointsThatMayBeLostAreReplacedAtOnce() {
    beginAhead(120_000);
    Settings seldom = Runs.settings(50, 600_000, Settings.Shuffling.DIRECT);
    Run run = Runs.paced(trial, new Fraud(50), Traffic.steady(4, 50_000, 1), seldom);
    run.ledger().allowClockError(AHEAD_MS);
    run.until(100).owner().request(Owner.Wish.STOP);
    trial.await(() -> !run.ledger().record().state().isActive(), 10_000, this::waitingFor);
    run.owner().request(Owner.Wish.RUN);
    run.until(120);
    long doubted = run.ledger().head().checkpoint().batch();
    nodes.forEach(node -> node.machine().skewClock(0));
    restart(trial.cluster().coordinators(), 0);
    trial.sim().runFor(15_000);
    BlockPlacement placement = new BlockPlacement(trial.cluster().roster());
    List<String> holders =
        Arrays.stream(placement.holders(Shelves.ofGroup(0, 0)))
            .mapToObj(seat -> placement.roster().member(seat).id())
            .toList();
    restart(nodes.stream().filter(node -> holders.contains(node.id())).toList(), 0);

    trial.await(
        () -> run.ledger().head().checkpoint().baseBatch() > doubted,
        150_000,
        () -> "a doubted checkpoint stays");
  }

  /** If the clocks were ahead by as long as the outage lasts, the time shows no outage at all. */
  @ParameterizedTest
  @ValueSource(longs = {30_000, 35_000, 45_000, 60_000, AHEAD_MS})
  void rowsThatTheSinkMayHaveForgottenStillWaitForAnOperator(long aheadMs) {
    beginAhead(aheadMs);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(6, 100, 10), SETTINGS);
    run.ledger().allowClockError(2 * AHEAD_MS);
    SimSink sink = Sinks.add(trial, run.owner(), new SimSink.Layout(3, true, 1_000, 2, 1 << 20));
    run.until(43);
    nodes.forEach(node -> node.machine().kill());
    trial.sim().runFor(30_000);
    long listed = sink.nextListed();
    for (int log = 0; log < sink.logCount(); log++) {
      sink.purge(log, 0);
    }
    restart(nodes, 0);
    trial.sim().runFor(70_000);

    assertThat(waitingFor()).contains("removed unchecked records");
    assertThat(sink.nextListed()).isEqualTo(listed);
  }

  private void beginAhead(long aheadMs) {
    trial.sim().runFor(3_000);
    restart(nodes, aheadMs);
    trial.sim().runFor(15_000);
  }

  private static void restart(List<SimNode> some, long aheadMs) {
    some.forEach(node -> node.machine().kill());
    some.forEach(node -> node.machine().skewClock(aheadMs));
    some.forEach(SimNode::start);
  }

  private SimLog unpaced() {
    SimLog log =
        new SimLog(trial.sim(), SimLog.Kind.UNPACED, Traffic.steady(12, 500_000, 1), 100, 7);
    log.setCost(2_000_000);
    return log;
  }

  private Run submit(SimLog log, Settings settings) {
    Run run = Runs.submit(trial, new Fraud(50), log, settings);
    run.ledger().allowClockError(2 * AHEAD_MS);
    return run;
  }

  private String waitingFor() {
    return Runs.clusterView(trial).jobs().get(0).waitingFor();
  }
}

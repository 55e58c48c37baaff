package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

/** Output looks older once the cluster's time has jumped ahead. */
class CorrectedClockTest {
  private static final long RETAIN_MS = 300_000;
  private static final long BEHIND_MS = 7_200_000;

  private final Trial trial = Runs.cluster(1, 5);
  private final List<SimNode> nodes = trial.cluster().nodes();

  @Test
  void aJobRunsThroughTheCorrectionOfAGuessAndKeepsItsOutput() {
    restart(few(), -BEHIND_MS);
    Run run = submit().until(100);
    // The correction makes all input overdue, and the job must not have finished it before the
    // stop.
    run.owner().job().log().setCost(1_000_000);
    nodes.stream().filter(node -> !node.machine().isRunning()).forEach(SimNode::start);
    trial.sim().runFor(4_000);
    assertThat(Math.abs(Runs.clusterView(trial).nowMs() - trial.sim().unixMs())).isLessThan(1_000);

    stop(run.until(300));
    assertKeptForTheRetention(run);
  }

  @Test
  void outputOutlivesACorrectionByHand() {
    restart(nodes, -BEHIND_MS);
    Run run = submit().until(300);
    stop(run);
    nodes.forEach(node -> node.machine().skewClock(0));
    trial.sim().runFor(40_000);
    nodes.forEach(node -> node.machine().kill());
    nodes.forEach(SimNode::start);

    assertKeptForTheRetention(run);
  }

  @Test
  void outputOutlivesAllClocksJumpingAheadWhileTheClusterIsDown() {
    Run run = submit().until(300);
    stop(run);
    restart(nodes, BEHIND_MS);

    assertKeptForTheRetention(run);
  }

  /** With two workers of five, the time is a guess. */
  @Test
  void theLongestRetentionKeepsOutputAfterAnOutageUnderAGuess() {
    restart(few(), 0);
    nodes.forEach(node -> node.machine().kill());
    trial.sim().runFor(20_000);
    restart(few(), 0);
    Run run = submit(Long.MAX_VALUE).until(300);
    stop(run);
    trial.sim().runFor(60_000);

    assertThat(run.ledger().head().firstKept()).as("the first batch that is kept").isZero();
  }

  @Test
  void outputExpiresAfterAGuessThatWasAheadIsPutRight() {
    Run run = submit().until(300);
    stop(run);
    restart(few(), 0);
    restart(few(), BEHIND_MS);
    restart(nodes, 0);

    assertKeptForTheRetention(run);
  }

  private List<SimNode> few() {
    return List.of(
        trial.cluster().coordinators().get(0),
        trial.cluster().workers().get(0),
        trial.cluster().workers().get(1));
  }

  private void restart(List<SimNode> first, long aheadMs) {
    trial.sim().runFor(5_000);
    nodes.forEach(node -> node.machine().kill());
    first.forEach(node -> node.machine().skewClock(aheadMs));
    first.forEach(SimNode::start);
    trial.sim().runFor(15_000);
  }

  private Run submit() {
    return submit(RETAIN_MS);
  }

  private Run submit(long retainMs) {
    Settings settings = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT).withRetain(retainMs);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 50_000, 1), settings);
    run.ledger().allowClockError(2 * BEHIND_MS);
    return run;
  }

  private void stop(Run run) {
    run.owner().request(Owner.Wish.STOP);
    trial.await(() -> run.ledger().record().state() == JobState.STOPPED, 60_000, () -> "no stop");
  }

  private void assertKeptForTheRetention(Run run) {
    trial.sim().runFor(RETAIN_MS / 2);
    assertThat(run.ledger().head().firstKept()).as("the first batch that is kept").isZero();
    trial.await(() -> run.ledger().head().firstKept() > 0, 2 * RETAIN_MS, () -> "nothing expires");
  }
}

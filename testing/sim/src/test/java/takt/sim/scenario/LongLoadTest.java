package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.log.Head;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Refit;

/** An iterative job's load shows as part of its batch 0, and so is kept as long as that. */
class LongLoadTest {
  private static final long RETAIN_MS = 5_000;

  private final Trial trial = Runs.cluster(1, 3);
  private final Run run =
      Runs.paced(
          trial,
          new Refit(1_000_000, 20),
          Traffic.steady(4, 300, 2),
          Runs.settings(50, 1_000, Settings.Shuffling.DIRECT).withRetain(RETAIN_MS));

  @Test
  void aLoadThatOutlastsTheRetentionIsKeptFromItsEndOn() {
    requireBatchZeroForItsRetention();
  }

  @Test
  void soIsOneThatIsStoppedForLonger() {
    run.until(280).owner().request(Owner.Wish.STOP);
    trial.await(() -> run.ledger().record().state() == JobState.STOPPED, 10_000, () -> "it runs");
    trial.sim().runFor(3 * RETAIN_MS);
    assertThat(head().firstIteration()).isNegative();
    run.owner().request(Owner.Wish.RUN);
    requireBatchZeroForItsRetention();
  }

  private void requireBatchZeroForItsRetention() {
    trial.await(() -> head().firstIteration() >= 0, 60_000, () -> "the load does not end");
    trial.sim().runFor(RETAIN_MS - 100);
    assertThat(head().firstKept()).isZero();
    trial.await(() -> head().firstKept() > head().firstIteration(), 10_000, () -> "it stays");
  }

  private Head head() {
    return run.ledger().head();
  }
}

package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import takt.sim.input.SimCuts;

/** A replica of an archive gives an heir only if it has all changes and heirs so far. */
class StaleReplicaTest {
  private static final String STALE = "s3://sim/other is stale";

  private final ArchivedRun run = new ArchivedRun(1, new SimCuts());

  @BeforeEach
  void replicate() {
    run.until(run.trial, 70);
    run.replicate();
  }

  @Test
  void oneThatLacksAChangeIsRefused() {
    run.setWeights(run.trial, 1);
    run.until(run.trial, 100);

    assertThatThrownBy(run::heirOfTheReplica).hasMessageContaining(STALE);
    assertFillsTheSink(run.trial);
  }

  @Test
  void soIsOneThatLacksAnHeir() {
    Trial heir = run.heir();
    run.until(heir, 100);

    assertThatThrownBy(run::heirOfTheReplica).hasMessageContaining(STALE);
    assertFillsTheSink(heir);
  }

  @Test
  void oneThatGoesStaleDuringTheImportEndsOnlyItsOwnJob() {
    run.duringImports(
        () -> {
          run.setWeights(run.trial, 1);
          run.runFor(100);
        });

    assertThat(run.awaitEnd(run.heirOfTheReplica())).contains(STALE);
    assertFillsTheSink(run.trial);
  }

  @Test
  void oneThatLacksOnlyCheckpointsGivesAnHeir() {
    run.until(run.trial, 200);
    assertThat(run.bucket.description().growth().serial())
        .isGreaterThan(run.otherBucket.description().growth().serial());

    assertFillsTheSink(run.heirOfTheReplica());
    assertThat(run.awaitEnd(run.trial)).containsIgnoringCase("another job has taken over");
  }

  private void assertFillsTheSink(Trial cluster) {
    assertThat(run.awaitEnd(cluster)).isEmpty();
    run.assertSinkIsExact(cluster);
  }
}

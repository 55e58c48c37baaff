package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import takt.api.connector.HeritableCuts.Deed;
import takt.knownbugs.KnownBug;
import takt.sim.input.SimCuts;

/** A replica of an archive gives an heir only if it has all changes and heirs so far. */
class StaleReplicaTest {
  private static final String STALE = "s3://sim/other is stale";

  private final SimCuts cuts = new SimCuts();
  private final ArchivedRun run = new ArchivedRun(1, cuts);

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

  /** The rival's deed comes after this heir has looked for one. */
  @Test
  void ofTwoHeirsTheOneWithTheLaterDeedFailsAndItsReplicaGivesNoOther() {
    long rival = 7;
    cuts.beforeFiling(
        deed -> {
          if (deed.serial() == 0 && deed.job() != rival) {
            cuts.file(new Deed(rival, 0, deed.terms(), deed.forebears()), 0);
          }
        });

    assertThat(run.awaitEnd(run.heirOfTheReplica())).contains("has taken over first");

    cuts.file(new Deed(rival, 1, 0, List.of(run.trial.cluster().job(ArchivedRun.NAME).id())), 0);
    assertThatThrownBy(run::heirOfTheReplica).hasMessageContaining(STALE);
  }

  @Test
  void thatDeedHarmsNeitherTheFirstHeirNorItsOwnHeir() {
    long forebear = run.trial.cluster().job(ArchivedRun.NAME).id();
    Trial first = run.heir();
    run.until(first, 100);
    cuts.file(new Deed(7, 0, 0, List.of(forebear)), 0);
    run.until(first, 150);

    assertFillsTheSink(run.heir());
  }

  @Test
  @KnownBug(id = "N971", failsWith = "[the forebear's refusal]")
  void aForebearTakesNoChangeOnceAReplicaHasGivenAnHeir() {
    run.ask(run.trial, admin -> admin.cancel(ArchivedRun.NAME));
    run.until(run.heirOfTheReplica(), 150);

    assertThat(catchThrowable(() -> run.setWeights(run.trial, 1)))
        .as("the forebear's refusal")
        .isNotNull();
  }

  @Test
  @KnownBug(id = "U6", failsWith = "[the refusal of the change or the heir]")
  void oneThatLacksAChangeIsRefusedThoughTheLeaderCouldFileNoDeed() {
    cuts.beforeFiling(
        deed -> {
          if (deed.forebears().isEmpty()) {
            throw new IllegalStateException("the brokers are out of reach");
          }
        });

    Throwable refusal =
        catchThrowable(
            () -> {
              run.setWeights(run.trial, 1);
              run.heirOfTheReplica();
            });
    assertThat(refusal).as("the refusal of the change or the heir").isNotNull();
  }

  private void assertFillsTheSink(Trial cluster) {
    assertThat(run.awaitEnd(cluster)).isEmpty();
    run.assertSinkIsExact(cluster);
  }
}

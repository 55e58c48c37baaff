package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import takt.api.connector.HeritableCuts.Deed;
import takt.engine.job.Growth;
import takt.engine.policy.ArchiveTuning;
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
  void aForebearTakesNoChangeOnceAReplicaHasGivenAnHeir() {
    assertTheForebearRefusesAfter(heir -> {});
  }

  @Test
  void norWhenTheFirstDeedsOfAnHeirAtRestHaveExpired() {
    assertTheForebearRefusesAfter(
        heir -> {
          run.ask(heir, admin -> admin.cancel(ArchivedRun.NAME));
          run.runFor(3_000);
          cuts.loseDeeds();
          run.runFor(ArchiveTuning.DEED_MS);
        });
  }

  @Test
  void norJustAfterTheTopicOfCutsWasDeleted() {
    assertTheForebearRefusesAfter(heir -> cuts.delete());
  }

  /** The bid comes after the job has looked for one. */
  @Test
  void aChangeWhoseDeedFollowsAnHeirsBidIsNotConfirmedAndRunsNoBatch() {
    Growth before = run.bucket.description().growth();
    cuts.beforeFiling(
        deed -> {
          if (deed.job() == before.owner() && deed.terms() != before.terms()) {
            cuts.file(new Deed(~before.owner(), 0, before.decisions(), List.of()), 0);
          }
        });

    assertThatThrownBy(() -> run.setWeights(run.trial, 1)).hasMessageContaining("not confirmed");

    assertThat(run.awaitEnd(run.trial)).contains("from a copy of its archive");
    assertThat(run.archived().decisions()).isEqualTo(before.decisions());
  }

  /** The change's deed comes after the heir has taken the replica over. */
  @Test
  void anHeirWhoseBidFollowsAChangeEndsOnlyItselfAndItsReplicaGivesNoOther() {
    Growth before = run.bucket.description().growth();
    cuts.beforeFiling(
        deed -> {
          if (deed.job() != before.owner()) {
            cuts.file(new Deed(before.owner(), before.serial() + 1, 7, List.of()), 0);
          }
        });

    assertThat(run.awaitEnd(run.heirOfTheReplica())).contains("has just been changed");

    assertThatThrownBy(run::heirOfTheReplica).hasMessageContaining(STALE);
    assertFillsTheSink(run.trial);
  }

  /** The job no longer finds so old a bid, and confirms its change. */
  @Test
  void anHeirThatFreezesAfterItsBidFailsIfTheJobWasChangedMeanwhile() {
    changeBetweenBidAndDeed(Long.MAX_VALUE);

    assertThat(run.awaitEnd(run.heirOfTheReplica())).contains("has just been changed");
  }

  /** The job finds the bid, and does not confirm its change. */
  @Test
  void oneThatIsPromptGoesOn() {
    changeBetweenBidAndDeed(0);

    assertFillsTheSink(run.heirOfTheReplica());
  }

  private void changeBetweenBidAndDeed(long timeMs) {
    Growth before = run.bucket.description().growth();
    cuts.beforeFiling(
        deed -> {
          if (deed.forebears().contains(before.owner())) {
            cuts.beforeFiling(later -> {});
            cuts.file(new Deed(before.owner(), before.serial() + 1, 7, List.of()), timeMs);
          }
        });
  }

  private void assertTheForebearRefusesAfter(Consumer<Trial> step) {
    run.ask(run.trial, admin -> admin.cancel(ArchivedRun.NAME));
    Trial heir = run.heirOfTheReplica();
    run.until(heir, 150);
    step.accept(heir);

    assertThat(catchThrowable(() -> run.setWeights(run.trial, 1)))
        .as("the forebear's refusal")
        .isNotNull();
  }

  @Test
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

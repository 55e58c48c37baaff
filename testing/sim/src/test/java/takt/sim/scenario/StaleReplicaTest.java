package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import takt.api.connector.RestorableCuts.OwnershipRecord;
import takt.engine.job.Growth;
import takt.engine.policy.ArchiveTuning;
import takt.sim.input.SimCuts;

/**
 * A replica of an archive gives a restored job only if it has all changes and restored jobs so far.
 */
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

    assertThatThrownBy(run::restoredJobOfTheReplica).hasMessageContaining(STALE);
    assertFillsTheSink(run.trial);
  }

  @Test
  void soIsOneThatLacksARestoredJob() {
    Trial restoredJob = run.restoredJob();
    run.until(restoredJob, 100);

    assertThatThrownBy(run::restoredJobOfTheReplica).hasMessageContaining(STALE);
    assertFillsTheSink(restoredJob);
  }

  @Test
  void oneThatGoesStaleDuringTheImportEndsOnlyItsOwnJob() {
    run.duringImports(
        () -> {
          run.setWeights(run.trial, 1);
          run.runFor(100);
        });

    assertThat(run.awaitEnd(run.restoredJobOfTheReplica())).contains(STALE);
    assertFillsTheSink(run.trial);
  }

  @Test
  void oneThatLacksOnlyCheckpointsGivesARestoredJob() {
    run.until(run.trial, 200);
    assertThat(run.bucket.description().growth().serial())
        .isGreaterThan(run.otherBucket.description().growth().serial());

    assertFillsTheSink(run.restoredJobOfTheReplica());
    assertThat(run.awaitEnd(run.trial)).containsIgnoringCase("another job has taken over");
  }

  /** The rival's ownership record comes after this restored job has looked for one. */
  @Test
  void ofTwoRestoredJobsTheOneWithTheLaterOwnershipRecordFailsAndItsReplicaGivesNoOther() {
    long rival = 7;
    cuts.beforeFiling(
        ownershipRecord -> {
          if (ownershipRecord.serial() == 0 && ownershipRecord.job() != rival) {
            cuts.file(
                new OwnershipRecord(
                    rival, 0, ownershipRecord.terms(), ownershipRecord.originalJobs()),
                0);
          }
        });

    assertThat(run.awaitEnd(run.restoredJobOfTheReplica())).contains("has taken over first");

    cuts.file(
        new OwnershipRecord(rival, 1, 0, List.of(run.trial.cluster().job(ArchivedRun.NAME).id())),
        0);
    assertThatThrownBy(run::restoredJobOfTheReplica).hasMessageContaining(STALE);
  }

  @Test
  void thatOwnershipRecordHarmsNeitherTheFirstRestoredJobNorItsOwnRestoredJob() {
    long originalJob = run.trial.cluster().job(ArchivedRun.NAME).id();
    Trial first = run.restoredJob();
    run.until(first, 100);
    cuts.file(new OwnershipRecord(7, 0, 0, List.of(originalJob)), 0);
    run.until(first, 150);

    assertFillsTheSink(run.restoredJob());
  }

  @Test
  void anOriginalJobTakesNoChangeOnceAReplicaHasGivenARestoredJob() {
    assertTheOriginalJobRefusesAfter(restoredJob -> {});
  }

  @Test
  void norWhenTheFirstOwnershipRecordsOfARestoredJobAtRestHaveExpired() {
    assertTheOriginalJobRefusesAfter(
        restoredJob -> {
          run.ask(restoredJob, admin -> admin.cancel(ArchivedRun.NAME));
          run.runFor(3_000);
          cuts.loseOwnershipRecords();
          run.runFor(ArchiveTuning.OWNERSHIP_RECORD_MS);
        });
  }

  @Test
  void norJustAfterTheTopicOfCutsWasDeleted() {
    assertTheOriginalJobRefusesAfter(restoredJob -> cuts.delete());
  }

  /** The bid comes after the job has looked for one. */
  @Test
  void aChangeWhoseOwnershipRecordFollowsARestoredJobsBidIsNotConfirmedAndRunsNoBatch() {
    Growth before = run.bucket.description().growth();
    cuts.beforeFiling(
        ownershipRecord -> {
          if (ownershipRecord.job() == before.owner()
              && ownershipRecord.terms() != before.terms()) {
            cuts.file(new OwnershipRecord(~before.owner(), 0, before.decisions(), List.of()), 0);
          }
        });

    assertThatThrownBy(() -> run.setWeights(run.trial, 1)).hasMessageContaining("not confirmed");

    assertThat(run.awaitEnd(run.trial)).contains("from a copy of its archive");
    assertThat(run.archived().decisions()).isEqualTo(before.decisions());
  }

  /** The change's ownership record comes after the restored job has taken the replica over. */
  @Test
  void aRestoredJobWhoseBidFollowsAChangeEndsOnlyItselfAndItsReplicaGivesNoOther() {
    Growth before = run.bucket.description().growth();
    cuts.beforeFiling(
        ownershipRecord -> {
          if (ownershipRecord.job() != before.owner()) {
            cuts.file(new OwnershipRecord(before.owner(), before.serial() + 1, 7, List.of()), 0);
          }
        });

    assertThat(run.awaitEnd(run.restoredJobOfTheReplica())).contains("has just been changed");

    assertThatThrownBy(run::restoredJobOfTheReplica).hasMessageContaining(STALE);
    assertFillsTheSink(run.trial);
  }

  /** The job no longer finds so old a bid, and confirms its change. */
  @Test
  void aRestoredJobThatFreezesAfterItsBidFailsIfTheJobWasChangedMeanwhile() {
    changeBetweenBidAndOwnershipRecord(Long.MAX_VALUE);

    assertThat(run.awaitEnd(run.restoredJobOfTheReplica())).contains("has just been changed");
  }

  /** The job finds the bid, and does not confirm its change. */
  @Test
  void oneThatIsPromptGoesOn() {
    changeBetweenBidAndOwnershipRecord(0);

    assertFillsTheSink(run.restoredJobOfTheReplica());
  }

  private void changeBetweenBidAndOwnershipRecord(long timeMs) {
    Growth before = run.bucket.description().growth();
    cuts.beforeFiling(
        ownershipRecord -> {
          if (ownershipRecord.originalJobs().contains(before.owner())) {
            cuts.beforeFiling(later -> {});
            cuts.file(
                new OwnershipRecord(before.owner(), before.serial() + 1, 7, List.of()), timeMs);
          }
        });
  }

  private void assertTheOriginalJobRefusesAfter(Consumer<Trial> step) {
    run.ask(run.trial, admin -> admin.cancel(ArchivedRun.NAME));
    Trial restoredJob = run.restoredJobOfTheReplica();
    run.until(restoredJob, 150);
    step.accept(restoredJob);

    assertThat(catchThrowable(() -> run.setWeights(run.trial, 1)))
        .as("the original job's refusal")
        .isNotNull();
  }

  @Test
  void oneThatLacksAChangeIsRefusedThoughTheLeaderCouldFileNoOwnershipRecord() {
    cuts.beforeFiling(
        ownershipRecord -> {
          if (ownershipRecord.originalJobs().isEmpty()) {
            throw new IllegalStateException("the brokers are out of reach");
          }
        });

    Throwable refusal =
        catchThrowable(
            () -> {
              run.setWeights(run.trial, 1);
              run.restoredJobOfTheReplica();
            });
    assertThat(refusal).as("the refusal of the change or the restored job").isNotNull();
  }

  private void assertFillsTheSink(Trial cluster) {
    assertThat(run.awaitEnd(cluster)).isEmpty();
    run.assertSinkIsExact(cluster);
  }
}

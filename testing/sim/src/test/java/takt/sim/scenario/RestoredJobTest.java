package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.sim.scenario.ArchivedRun.NAME;

import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.Export;
import takt.runtime.JobFailedException;
import takt.runtime.Step;
import takt.sim.input.SimCuts;
import takt.sim.input.SimLog;
import takt.testsupport.KnownBug;

/** A job that another cluster takes over from its archive, in the same sink. */
class RestoredJobTest {
  /** The first is before any checkpoint. Most leave a batch half written. */
  @ParameterizedTest
  @ValueSource(ints = {2, 61, 104, 147})
  void aRestoredJobFillsTheSinkExactlyWhereverItsOriginalJobHasDied(int batch) {
    ArchivedRun run = new ArchivedRun(batch);
    run.until(run.trial, batch);
    run.runFor(batch % 4);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    run.runFor(3_000);

    Trial restoredJob = run.restoredJob();
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    run.assertSinkIsExact(restoredJob);
  }

  /** A publisher that closes stores its logs' ends, which are then ahead of its stored mark. */
  @Test
  void alsoIfItsOriginalJobWasCancelled() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 104);
    run.ask(run.trial, admin -> admin.cancel(NAME));
    run.runFor(3_000);
    run.setWeights(run.trial, 1);
    Trial restoredJob = run.restoredJob();
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    run.assertSinkIsExact(restoredJob);
  }

  /** Only the sink can stop it, and its archive is many checkpoints behind. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40, 300})
  void anOriginalJobThatRunsOnWithoutItsArchiveDoesNoHarm(int appendMs) {
    ArchivedRun run = new ArchivedRun(appendMs);
    run.until(run.trial, 30);
    run.setWeights(run.trial, 1);
    run.until(run.trial, 90);
    run.bucket.setAway(true);
    run.until(run.trial, 200);
    run.sink.setAppendTime(appendMs);

    Trial restoredJob = run.restoredJob();
    assertThat(run.awaitEnd(run.trial)).contains("Another job has taken over");
    run.sink.setAppendTime(0);
    run.setWeights(restoredJob, 2);
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    run.assertSinkIsExact(restoredJob);
  }

  /** It has committed batches with the old weights, and its listing does not answer. */
  @Test
  void norDoesOneThatReachesTheSinkAgainWhenItsRestoredJobHasOtherWeights() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 70);
    // A write that the freeze cuts off would have it look, see the restored job's rows, and fail at
    // once.
    run.await("the sink", () -> run.sink.nextListed() > 70);
    run.bucket.setAway(true);
    run.sink.holdBackListing(true);
    run.trial.cluster().nodes().forEach(node -> node.machine().freeze());
    Trial restoredJob = run.restoredJob();
    run.setWeights(restoredJob, 2);
    restoredJob.cluster().nodes().forEach(node -> node.machine().freeze());

    run.trial.cluster().nodes().forEach(node -> node.machine().thaw());
    run.until(run.trial, 300);
    run.sink.holdBackListing(false);
    restoredJob.cluster().nodes().forEach(node -> node.machine().thaw());
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    assertThat(run.awaitEnd(run.trial)).isNotEmpty();
    run.assertSinkIsExact(restoredJob);
  }

  /** The original job lists one empty batch there, and the restored job a run of them. */
  @Test
  void norDoesItsLastEntryIfThatTakesThePlaceOfTheRestoredJobsFirst() {
    ArchivedRun run = new ArchivedRun(1);
    run.await("the listing", () -> run.sink.nextListed() == 75);
    run.sink.delayListing();
    run.until(run.trial, 82);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());

    Trial restoredJob = run.restoredJob();
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    run.assertSinkIsExact(restoredJob);
  }

  @Test
  void anOriginalJobThatWakesFailsByNameAndLeavesTheArchiveToItsRestoredJobsRestoredJob() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 70);
    run.trial.cluster().nodes().forEach(node -> node.machine().freeze());
    Trial restoredJob = run.restoredJob();
    run.until(restoredJob, 200);
    restoredJob.cluster().nodes().forEach(node -> node.machine().kill());
    run.trial.cluster().coordinators().forEach(node -> node.machine().thaw());

    assertThat(run.awaitEnd(run.trial)).contains("another job has taken over its archive");
    assertThatThrownBy(() -> run.setWeights(run.trial, 1)).hasMessageContaining("takes no change");
    assertThat(run.bucket.description().jobId()).isEqualTo(restoredJob.cluster().job(NAME).id());
    Trial next = run.restoredJob();
    assertThat(run.awaitEnd(next)).isEmpty();
    run.assertSinkIsExact(next);
  }

  @Test
  void aRestoredJobThatHasMissedAChangeWritesNothing() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 70);
    Export before = run.bucket.description();
    run.setWeights(run.trial, 1);

    assertThat(run.awaitEnd(run.restoredJobFrom(before, log -> {})))
        .contains("its job has been changed");
    assertThat(run.awaitEnd(run.trial)).isEmpty();
    run.assertSinkIsExact(run.trial);
  }

  @Test
  void aRestoredJobThatMakesOtherBatchesFailsBeforeItsFirstRowAndTheNextGoesOn() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 103);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());

    Trial misled = run.restoredJobFrom(run.bucket.description(), SimLog::tamper);
    assertThat(run.awaitEnd(misled)).contains("has come out otherwise");
    Trial restoredJob = run.restoredJob();
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    run.assertSinkIsExact(restoredJob);
  }

  /**
   * The change would stay in the archive, and no restored job could make the sink's batches again.
   */
  @Test
  void aRestoredJobThatHasFailedTakesAChangeOnlyBeyondWhatTheSinkHas() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 30);
    run.bucket.setAway(true);
    run.until(run.trial, 300);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    Consumer<SimLog> slow = log -> log.setCost(3_000_000);
    Trial misled = run.restoredJobFrom(run.bucket.description(), slow.andThen(SimLog::tamper));
    assertThat(run.awaitEnd(misled)).contains("has come out otherwise");

    assertThatThrownBy(() -> run.setWeights(misled, 1)).hasMessageContaining("may have published");
    Trial restoredJob = run.restoredJob();
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    run.assertSinkIsExact(restoredJob);
  }

  @Test
  void thereItTakesOneAtOnce() {
    ArchivedRun run = new ArchivedRun(1, new SimCuts());
    run.until(run.trial, 103);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    run.sink.setAppendTime(300);
    run.setUpRestoredJobs(cluster -> failOncePast(110, cluster));

    Trial failed = run.restoredJob();
    assertThat(run.awaitEnd(failed)).contains("it lacks room here");

    assertThat(run.setWeights(failed, 1)).isGreaterThanOrEqualTo(run.sink.nextListed());
  }

  /** The restored job fails in an unlisted batch, which its original has passed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norInABatchWhoseRowsAreInTheSinkUnlisted(boolean storesCuts) {
    ArchivedRun run = new ArchivedRun(1, storesCuts ? new SimCuts() : null);
    Trial restoredJob = restoredJobThatFailsBeyondTheListing(run, 0);
    assertThat(restoredJob.cluster().head(NAME).committed()).isGreaterThan(run.sink.nextListed());

    assertThatThrownBy(() -> run.setWeights(restoredJob, 1))
        .hasMessageContaining("may have published");
  }

  @Test
  void unlessTheOperatorAcceptsOtherAnswers() {
    SimCuts cuts = new SimCuts();
    ArchivedRun run = new ArchivedRun(1, cuts);
    Trial restoredJob = restoredJobThatFailsBeyondTheListing(run, 0);
    cuts.acceptOtherAnswers();

    assertThat(run.setWeights(restoredJob, 1)).isBetween(run.sink.nextListed(), 120L);
  }

  @Test
  void whichCountsForNoListedBatch() {
    SimCuts cuts = new SimCuts();
    ArchivedRun run = new ArchivedRun(1, cuts);
    Trial restoredJob = restoredJobThatFailsBeyondTheListing(run, -20);
    cuts.acceptOtherAnswers();

    assertThatThrownBy(() -> run.setWeights(restoredJob, 1))
        .hasMessageContaining("sink has that batch");
  }

  @Test
  @KnownBug(id = "U9", failsWith = "[the restored job's refusal]")
  void aRestoredJobTakesAChangeWhereItsOriginalJobWasStuckToo() {
    ArchivedRun run = new ArchivedRun(1, new SimCuts());
    run.until(run.trial, 70);
    run.setUpRestoredJobs(cluster -> failOncePast(200, cluster));
    Trial stuck = run.restoredJob();
    assertThat(run.awaitEnd(stuck)).contains("it lacks room here");
    run.runFor(3_000);
    stuck.cluster().nodes().forEach(node -> node.machine().kill());
    Trial restoredJob =
        run.restoredJobFrom(run.bucket.description(), log -> log.setCost(3_000_000));
    assertThat(run.awaitEnd(restoredJob)).contains("it lacks room here");

    assertThat(catchThrowable(() -> run.setWeights(restoredJob, 1)))
        .as("the restored job's refusal")
        .isNull();
  }

  /** Its original has listed about 70 batches, and committed 120. */
  private static Trial restoredJobThatFailsBeyondTheListing(ArchivedRun run, int batches) {
    run.until(run.trial, 70);
    run.sink.holdBackListing(true);
    run.until(run.trial, 120);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    long unlisted = run.sink.nextListed();
    run.setUpRestoredJobs(cluster -> failOncePast(unlisted + batches, cluster));
    Trial restoredJob =
        run.restoredJobFrom(run.bucket.description(), log -> log.setCost(3_000_000));
    assertThat(run.awaitEnd(restoredJob)).contains("it lacks room here");
    return restoredJob;
  }

  private static void failOncePast(long batch, Trial restoredJob) {
    Spy.onLanes(
        restoredJob,
        (call, arguments) -> {
          if (arguments != null
              && arguments[0] instanceof Step
              && restoredJob.cluster().head(NAME).committed() > batch) {
            throw new JobFailedException("it lacks room here");
          }
          return true;
        });
  }

  @Test
  void anArchiveThatHasMovedHasNoSecondRestoredJob() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 70);
    Trial restoredJob = run.restoredJobFrom(run.bucket.description(), log -> {}, run.otherBucket);
    run.await("the move", () -> run.otherBucket.description() != null);

    assertThatThrownBy(run::restoredJob).hasMessageContaining("has moved to s3://sim/other");
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    run.assertSinkIsExact(restoredJob);
  }

  /** Nobody can delete the jobs of a cluster that is gone. */
  @Test
  void originalJobsHoldNoInputOnceTheArchiveHasACheckpointOfTheRestoredJobs() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 70);
    Trial second = run.restoredJob();
    run.until(second, 100);
    long first = run.trial.cluster().job(NAME).id();
    long next = second.cluster().job(NAME).id();
    Trial restoredJob = run.restoredJob();
    Set<Long> all = Set.of(first, next, restoredJob.cluster().job(NAME).id(), 7L);
    Supplier<Set<Long>> gone = () -> run.ask(restoredJob, admin -> admin.deletedAmong(all));
    assertThat(gone.get()).isEmpty();

    run.until(restoredJob, 250);
    assertThat(gone.get()).containsExactlyInAnyOrder(first, next);
  }
}

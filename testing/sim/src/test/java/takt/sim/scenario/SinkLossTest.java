package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Enriched;
import takt.sim.workload.Fraud;
import takt.testsupport.KnownBug;

/** What publishing does when the sink no longer has, or no longer knows, what was written. */
class SinkLossTest {
  private static final Settings SETTINGS = Runs.settings(10, 1_000, Settings.Shuffling.AUTOMATIC);
  private static final int PARTITIONS = 3;

  /** The first log of the rejects, which get no rows. */
  private static final int IDLE_LOG = PARTITIONS;

  private final Trial trial = Runs.cluster(1, 6);
  private Run run;
  private SimSink sink;

  @Test
  void retentionWaitsForALogThatIsBeingFilledAgain() {
    submit(900, SETTINGS.withRetain(10_000));
    run.until(80);
    assertThat(run.ledger().head().firstKept()).isZero();
    sink.elect(1, sink.seen(1));
    trial.sim().runFor(400);
    assertThat(sink.lacksNothing()).as("the refill has begun, and is not over").isFalse();

    setCutOff(true);
    run.until(600);
    // The publisher of that log has encoded the rows, and they go with it.
    trial.cluster().workers().get(1).machine().kill();
    trial.sim().runFor(5_000);
    trial.cluster().workers().get(1).start();
    setCutOff(false);
    trial.sim().runFor(60_000);
    assertThat(sink.nextListed()).as(waitingFor()).isEqualTo(900);
    assertThat(sink.skipped(1)).isZero();
    assertThat(run.ledger().head().firstKept()).as("retention goes on").isPositive();
  }

  @Test
  void aLossInOneLogHasAllLookedAtSoThatAStopEndsSoonWithEveryRow() {
    submit(60, SETTINGS);
    run.until(30);
    sink.elect(1, 5);
    run.until(57);
    sink.elect(sink.logCount() - 1, 5);
    sink.elect(2, 5);
    run.owner().request(Owner.Wish.STOP);
    trial.await(() -> !run.ledger().record().state().isActive(), 5_000, this::waitingFor);

    assertThat(sink.lacksNothing()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rowsPastTheRetentionAreLeftOutOnlyOnceAnOperatorAcceptsIt(int entriesLeft) {
    submit(600, SETTINGS.withRetain(5_000));
    run.until(250);
    int before = sink.seen(1);
    sink.elect(1, before - entriesLeft);
    sink.elect(2, sink.seen(2));
    run.until(270);
    long oldest = run.ledger().head().firstKept();
    long listed = sink.nextListed();

    run.until(500);
    assertThat(waitingFor()).contains("has lost its rows", "of batches before " + oldest);
    assertThat(run.ledger().head().firstKept()).isEqualTo(oldest);
    assertThat(sink.nextListed()).isEqualTo(listed);
    assertThat(sink.skipped(1)).isZero();

    sink.acceptLossBefore(oldest);
    run.finish();
    assertThat(sink.lacksNothing()).isTrue();
    assertThat(sink.skipped(1)).isBetween(1, before - 1);
  }

  @Test
  void rowsPastTheRetentionAreNamedThoughTheInputIsWholeAndNoRowFollowsThem() {
    submit(600, SETTINGS.withRetain(5_000));
    run.until(250);
    sink.elect(1, sink.seen(1));
    run.until(500);

    assertThat(waitingFor()).contains("has lost its rows", "of batches before ");
    assertThat(sink.entries(1)).isEmpty();
    assertThat(sink.skipped(1)).isZero();
  }

  @Test
  void recordsOfOthersThatComeAndGoWhileTheJobIsStoppedHoldUpNothing() {
    submit(100, SETTINGS);
    pause(Owner.Wish.STOP, JobState.STOPPED);
    sink.purge(1, 3);
    sink.purge(IDLE_LOG, 3);
    run.owner().request(Owner.Wish.RUN);
    run.finish();
    assertThat(sink.nextListed()).isEqualTo(100);
  }

  @Test
  void aCancelledJobGoesOnAfterTheSinkHasForgottenIt() {
    submit(100, SETTINGS);
    pause(Owner.Wish.CANCEL, JobState.CANCELLED);
    purgeAll();
    run.owner().request(Owner.Wish.RUN);
    run.finish();
    assertThat(sink.nextListed()).isEqualTo(100);
  }

  @Test
  void rowsThatMayHaveBeenWrittenBeforeACrashWaitForAnOperator() {
    long listed = crashUntilForgotten();
    assertThat(waitingFor()).contains("removed unchecked records");
    assertThat(sink.nextListed()).isEqualTo(listed);

    sink.acceptRepeats();
    run.finish();
    assertThat(sink.nextListed()).isEqualTo(100);
  }

  /** The log's last rows are seconds old, and the stored tip lies before them. */
  @Test
  void soDoThoseThatTheSinkForgetsAtOnce() {
    submit(100, SETTINGS);
    run.until(43);
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.sim().runFor(100);
    long listed = sink.nextListed();
    purgeAll();
    trial.cluster().workers().forEach(worker -> worker.start());
    trial.sim().runFor(30_000);

    assertThat(waitingFor()).contains("removed unchecked records");
    assertThat(sink.nextListed()).isEqualTo(listed);
  }

  /** A job that loses one sink must leave the others to the winner. */
  @Test
  @KnownBug(id = "R4-T25", failsWith = "batches in the loser's other sink")
  void aJobThatLosesOneSinkToARivalTakesNoOther() {
    run = Runs.paced(trial, new Enriched(20, 0), Traffic.steady(8, 1_000, 3), SETTINGS);
    var layout = new SimSink.Layout(2, true, 1_000, 2, 1 << 20);
    var sinks = Sinks.addFor(trial, run.owner(), layout, "folded", "priced");
    pause(Owner.Wish.STOP, JobState.STOPPED);
    long listed = sinks.get(1).nextListed();
    sink = sinks.get(0);
    sink.addRival();
    setCutOff(true);
    run.owner().request(Owner.Wish.RUN);
    trial.sim().runFor(3_000);
    setCutOff(false);

    assertThatThrownBy(run::finish).hasMessageContaining("failed: A rival came first");
    assertThat(sinks.get(1).nextListed()).as("batches in the loser's other sink").isEqualTo(listed);
  }

  @Test
  void aResumedJobThatARivalHasOvertakenFailsBeforeItWritesARow() {
    submit(100, SETTINGS);
    pause(Owner.Wish.STOP, JobState.STOPPED);
    int before = sink.seen(0) + sink.seen(1) + sink.seen(2);
    sink.addRival();
    run.owner().request(Owner.Wish.RUN);

    assertThatThrownBy(run::finish).hasMessageContaining("failed: A rival came first");
    assertThat(sink.seen(0) + sink.seen(1) + sink.seen(2)).isEqualTo(before);
  }

  /**
   * The rival is the job's own opening from before a restore, which need not have listed a batch.
   */
  @Test
  void soDoesANewJob() {
    submit(100, SETTINGS);
    sink.addRival();

    assertThatThrownBy(run::finish).hasMessageContaining("failed: A rival came first");
    assertThat(sink.seen(0) + sink.seen(1) + sink.seen(2)).isZero();
  }

  /** The job may have committed as many batches again by the time that it reaches the sink. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3_000})
  void aRestoredJobFailsBeforeItWritesARowToASinkThatListsForgottenBatches(int awayMs) {
    submit(1_000, SETTINGS);
    pause(Owner.Wish.STOP, JobState.STOPPED);
    long listed = sink.nextListed();
    int before = sink.seen(0) + sink.seen(1) + sink.seen(2);
    sink.addForgotten(1, "a row");
    sink.addForgotten(sink.logCount() - 1, "its batch");

    setCutOff(true);
    run.owner().request(Owner.Wish.RUN);
    trial.sim().runFor(awayMs);
    setCutOff(false);
    assertThatThrownBy(run::finish)
        .hasMessageContaining(
            "lists other batches than this job has committed, from batch " + listed);
    assertThat(sink.seen(0) + sink.seen(1) + sink.seen(2)).isEqualTo(before);
  }

  /** Its way on is an export, which needs a checkpoint of the present code. */
  @Test
  void ifItWasJustUpgradedItFirstTakesACheckpoint() {
    submit(1_000, Runs.settings(10, 3_600_000, Settings.Shuffling.AUTOMATIC));
    run.until(10).owner().upgrade();
    trial.await(
        () -> run.ledger().record().spec().firstBatchOfCode() > 0, 10_000, this::waitingFor);
    long firstBatchOfCode = run.ledger().record().spec().firstBatchOfCode();
    run.until(firstBatchOfCode + 5);
    pause(Owner.Wish.CANCEL, JobState.CANCELLED);
    sink.addForgotten(sink.logCount() - 1, "its batch");
    run.owner().request(Owner.Wish.RUN);
    assertThatThrownBy(run::finish).hasMessageContaining("lists other batches");

    assertThat(run.ledger().head().checkpoint().batch() + 1)
        .as("the first batch after its checkpoint")
        .isGreaterThanOrEqualTo(firstBatchOfCode);
  }

  /** An export is refused while an upgrade is under way, too. */
  @Test
  void anUpgradeThatWaitsForItsResumeEndsFirst() {
    submit(1_000, Runs.settings(10, 3_600_000, Settings.Shuffling.AUTOMATIC));
    pause(Owner.Wish.CANCEL, JobState.CANCELLED);
    sink.addForgotten(sink.logCount() - 1, "its batch");
    run.owner().upgrade();
    trial.await(() -> run.ledger().record().upgrade() != null, 10_000, this::waitingFor);
    run.owner().request(Owner.Wish.RUN);
    assertThatThrownBy(run::finish).hasMessageContaining("lists other batches");

    assertThat(run.ledger().record().upgrade()).isNull();
    assertThat(run.ledger().head().checkpoint().batch()).isPositive();
  }

  @Test
  void norToOneThatHasOnlyRowsOfAForgottenBatch() {
    submit(100, SETTINGS);
    pause(Owner.Wish.STOP, JobState.STOPPED);
    sink.addForgotten(IDLE_LOG, "a row");
    run.owner().request(Owner.Wish.RUN);
    Throwable end = catchThrowable(run::finish);

    assertThat(String.valueOf(end)).as("the job with a forgotten row").contains("restore");
  }

  /** The job's own rows for that log may be committed before or after it first sees the log. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3_000})
  void aForgottenRowIsNotTakenForTheJobsNextHoweverOftenThatIsResumed(int awayMs) {
    submit(1_000, SETTINGS);
    pause(Owner.Wish.STOP, JobState.STOPPED);
    int before = sink.seen(1);
    sink.addForgotten(1, "a row");
    run.owner().request(Owner.Wish.RUN);
    for (int resume = 0; resume < 3; resume++) {
      setCutOff(true);
      if (resume > 0) {
        resumeFailed();
      }
      trial.sim().runFor(awayMs);
      setCutOff(false);
      assertThatThrownBy(run::finish)
          .hasMessageContaining("log 1 of the sink has rows")
          .hasMessageContaining("from its row " + before + " on, as after a restore");
    }
    assertThat(sink.seen(1)).isEqualTo(before);
  }

  @Test
  void norAfterAnAttemptThatHasCommittedAndNeverSeenTheSink() {
    submit(1_000, SETTINGS);
    pause(Owner.Wish.STOP, JobState.STOPPED);
    sink.addForgotten(1, "a row");
    setCutOff(true);
    run.owner().request(Owner.Wish.RUN);
    run.until(100);
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.sim().runFor(1_000);
    trial.cluster().workers().forEach(worker -> worker.start());
    run.until(150);
    setCutOff(false);
    assertThatThrownBy(run::finish).hasMessageContaining("log 1 of the sink has rows");
  }

  /** As when a job of 0dc1a56 is resumed after its successor, which went on with its progress. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5_000})
  void aJobFailsIfItsSinkOpensWithBatchesThatItHasNotPublished(int awayMs) {
    submit(1_000, SETTINGS);
    sink.openAt(30);
    assertOpeningFails(awayMs);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5_000})
  void orWithOnlySomeRowsOfThem(int awayMs) {
    submit(1_000, SETTINGS);
    sink.openWithRowsBefore(30);
    assertOpeningFails(awayMs);
  }

  private void assertOpeningFails(int awayMs) {
    setCutOff(true);
    trial.sim().runFor(awayMs);
    setCutOff(false);

    assertThatThrownBy(run::finish).hasMessageContaining("failed: the sink has batches up to 29");
    assertThat(sink.seen(0) + sink.seen(1) + sink.seen(2)).isZero();
  }

  private void submit(int batches, Settings settings) {
    run = Runs.paced(trial, new Fraud(500), Traffic.steady(6, batches, 10), settings);
    sink = Sinks.add(trial, run.owner(), new SimSink.Layout(PARTITIONS, true, 1_000, 2, 1 << 20));
  }

  private void pause(Owner.Wish wish, JobState state) {
    run.until(43).owner().request(wish);
    trial.await(() -> run.ledger().record().state() == state, 10_000, () -> "it is not " + state);
    trial.sim().runFor(30_000);
  }

  /** The owner throws whenever it finds its job failed. */
  private void resumeFailed() {
    String name = run.ledger().job().name();
    trial.cluster().ask(admin -> admin.resume(name), (done, failure) -> {});
    for (int turn = 0; turn < 1_000 && !run.ledger().record().state().isActive(); turn++) {
      Throwable unused = catchThrowable(() -> trial.sim().runFor(10));
    }
    assertThat(run.ledger().record().state()).isEqualTo(JobState.RUNNING);
  }

  /** Returns the first batch that was not listed at the crash. */
  private long crashUntilForgotten() {
    submit(100, SETTINGS);
    run.until(43);
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.sim().runFor(30_000);
    long listed = sink.nextListed();
    purgeAll();
    trial.cluster().workers().forEach(worker -> worker.start());
    trial.sim().runFor(30_000);
    return listed;
  }

  private void purgeAll() {
    for (int log = 0; log < sink.logCount(); log++) {
      sink.purge(log, 0);
    }
  }

  private String waitingFor() {
    return Runs.clusterView(trial).jobs().get(0).waitingFor();
  }

  private void setCutOff(boolean cut) {
    trial.cluster().workers().forEach(worker -> sink.setCutOff(worker.machine().address(), cut));
  }
}

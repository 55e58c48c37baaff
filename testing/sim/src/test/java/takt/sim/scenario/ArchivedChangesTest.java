package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.sim.scenario.ArchivedRun.NAME;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import takt.engine.job.ChangeToken;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.sim.input.SimCuts;
import takt.sim.workload.Fraud;

/** A change counts only once it is in the archive, and waits for nothing that waits for it. */
class ArchivedChangesTest {
  private final ArchivedRun run = new ArchivedRun(1, new SimCuts());
  private final Trial trial = run.trial;

  @BeforeEach
  void runPastACheckpoint() {
    run.until(trial, 100);
  }

  @Test
  void aCancelledJobBringsItsUpgradeAndALaterValueIntoTheArchiveAndRunsNoBatch() {
    run.ask(trial, admin -> admin.cancel(NAME));
    long committed = committed();
    upgrade();
    run.await("the stop", () -> job().state() == JobState.STOPPED);
    long from = run.setWeights(trial, 1);
    assertThat(from).isEqualTo(committed + 1);
    assertThat(run.bucket.description().growth().revision()).isOne();
    trial.cluster().nodes().forEach(node -> node.machine().kill());

    Trial restoredJob = run.restoredJob();
    assertThat(restoredJob.cluster().job(NAME).parameters()).isEqualTo(job().parameters());
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    run.assertSinkIsExact(restoredJob);
  }

  @Test
  void aResumeInTheMiddleOfThatHasTheJobRunOn() {
    run.ask(trial, admin -> admin.cancel(NAME));
    upgrade();
    run.ask(trial, admin -> admin.resume(NAME));

    assertFinishesExactly();
  }

  @Test
  void untilTheArchiveHasAnUpgradeItIsNotDoneAndNoValueIsTaken() {
    run.sink.holdBackListing(true);
    run.until(trial, 115);
    upgrade();
    run.await("the new code", () -> job().spec().code().revision() == 1);
    run.runFor(100);
    long committed = committed();

    assertThatThrownBy(() -> run.setWeights(trial, 1)).hasMessageContaining("before its upgrade");
    assertThat(archiveHasTheUpgrade()).isFalse();
    assertThat(committed()).isEqualTo(committed);

    run.sink.holdBackListing(false); // Only the new code's publishers are left to go on.
    run.await("the archive", this::archiveHasTheUpgrade);
    assertFinishesExactly();
  }

  /** Without stored cuts the first try is never withdrawn, and so outlasts a request's patience. */
  @Test
  void aRepeatIsNotRefusedWhileItsFirstTryTakesEffect() {
    ArchivedRun run = new ArchivedRun(1);
    Trial trial = run.trial;
    run.until(trial, 100);
    ChangeToken token = ChangeToken.of("weights");
    var value = new Fraud(500).someParameter(new SplittableRandom(1)).orElseThrow();
    List<CompletableFuture<Long>> tries = new ArrayList<>();
    while (!token.isIn(trial.cluster().job(NAME))) {
      trial
          .cluster()
          .ask(
              admin -> {
                var one = admin.once(token).setParameter(NAME, value.getKey(), value.getValue());
                tries.add(one);
                return one;
              },
              (batch, failure) -> {});
      run.runFor(1);
    }
    run.bucket.setAway(true);
    run.runFor(20_000);
    run.bucket.setAway(false);
    run.await("all answers", () -> tries.stream().allMatch(CompletableFuture::isDone));

    assertThat(tries).hasSizeGreaterThan(1);
    assertThat(tries.stream().map(CompletableFuture::join).distinct()).hasSize(1);
  }

  @Test
  void theRepeatOfARequestIsNotConfirmedSoonerThanTheRequest() {
    boolean[] confirmed = {false};
    Runnable set =
        () ->
            trial
                .cluster()
                .ask(
                    admin ->
                        admin
                            .once(ChangeToken.of("a"))
                            .setParameter(NAME, "weights", "[1,2,3,4,5,6,7,8,9]"),
                    (from, failure) -> confirmed[0] |= from != null);
    set.run();
    run.await("the value", () -> !job().parameters().isEmpty());
    run.bucket.setAway(true);
    run.ask(trial, admin -> admin.stop(NAME));
    set.run();
    run.runFor(5_000);
    assertThat(confirmed[0]).isFalse();

    run.bucket.setAway(false);
    set.run();
    run.await("the answer", () -> confirmed[0]);
    assertThat(run.bucket.description().parameters()).isEqualTo(job().parameters());
  }

  @Test
  void aJobGoesOnIfItsStoreFailsInTheMiddleOfAChange() {
    trial
        .cluster()
        .ask(
            admin -> admin.setParameter(NAME, "weights", "[1,2,3,4,5,6,7,8,9]"), (from, why) -> {});
    run.await("the value", () -> !job().parameters().isEmpty());
    run.bucket.setAway(true);
    long before = committed();
    run.runFor(20_000);

    assertThat(committed()).as("the commits without the store").isGreaterThan(before + 50);
  }

  @Test
  void anUpgradeIsRefusedWhileOnlyTheLeaderReachesTheStore() {
    run.bucket.setRefusesPacks(true);
    assertThatThrownBy(this::upgrade).hasMessageContaining("no worker has written");

    assertFinishesExactly();
  }

  @Test
  void andWhileASinkIsFarBehind() {
    run.sink.holdBackListing(true);
    run.until(trial, 200);
    assertThatThrownBy(this::upgrade).hasMessageContaining("one is far behind");
    assertThat(committed()).isGreaterThan(300);
  }

  @Test
  void anUpgradeAfterTheLastBatchPublishesTheRestAndLeavesTheArchiveItsOldCode() {
    run.until(trial, 300);
    run.sink.holdBackListing(true);
    run.await("the last batch", () -> trial.cluster().head(NAME).ended());
    upgrade();
    run.await("the new code", () -> job().spec().code().revision() == 1);
    run.sink.holdBackListing(false);

    assertFinishesExactly();
    run.runFor(5_000);
    assertThat(run.bucket.description().growth().revision()).isZero();
  }

  @Test
  void aRestoredJobStopsBeforeItHasMadeAllThatItsSinkLists() {
    run.bucket.setAway(true);
    run.until(trial, 300);
    trial.cluster().nodes().forEach(node -> node.machine().kill());
    Trial restoredJob =
        run.restoredJobFrom(run.bucket.description(), log -> log.setCost(3_000_000));
    run.until(restoredJob, 110);
    run.ask(restoredJob, admin -> admin.stop(NAME));

    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    assertThat(restoredJob.cluster().head(NAME).committed()).isLessThan(290);
    run.ask(restoredJob, admin -> admin.resume(NAME));
    assertThat(run.awaitEnd(restoredJob)).isEmpty();
    run.assertSinkIsExact(restoredJob);
  }

  private void upgrade() {
    run.ask(trial, admin -> admin.upgrade(NAME, NAME, run.jobOn(trial).jar(), Map.of()));
  }

  private boolean archiveHasTheUpgrade() {
    return run.archived().hasCode(1, job(), trial.cluster().head(NAME));
  }

  private void assertFinishesExactly() {
    assertThat(run.awaitEnd(trial)).isEmpty();
    run.assertSinkIsExact(trial);
  }

  private JobRecord job() {
    return trial.cluster().job(NAME);
  }

  private long committed() {
    return trial.cluster().head(NAME).committed();
  }
}

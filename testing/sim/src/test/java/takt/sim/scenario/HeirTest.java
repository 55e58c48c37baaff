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
class HeirTest {
  /** The first is before any checkpoint. Most leave a batch half written. */
  @ParameterizedTest
  @ValueSource(ints = {2, 61, 104, 147})
  void anHeirFillsTheSinkExactlyWhereverItsForebearHasDied(int batch) {
    ArchivedRun run = new ArchivedRun(batch);
    run.until(run.trial, batch);
    run.runFor(batch % 4);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    run.runFor(3_000);

    Trial heir = run.heir();
    assertThat(run.awaitEnd(heir)).isEmpty();
    run.assertSinkIsExact(heir);
  }

  /** A publisher that closes stores its logs' ends, which are then ahead of its stored mark. */
  @Test
  void alsoIfItsForebearWasCancelled() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 104);
    run.ask(run.trial, admin -> admin.cancel(NAME));
    run.runFor(3_000);
    run.setWeights(run.trial, 1);
    Trial heir = run.heir();
    assertThat(run.awaitEnd(heir)).isEmpty();
    run.assertSinkIsExact(heir);
  }

  /** Only the sink can stop it, and its archive is many checkpoints behind. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40, 300})
  void aForebearThatRunsOnWithoutItsArchiveDoesNoHarm(int appendMs) {
    ArchivedRun run = new ArchivedRun(appendMs);
    run.until(run.trial, 30);
    run.setWeights(run.trial, 1);
    run.until(run.trial, 90);
    run.bucket.setAway(true);
    run.until(run.trial, 200);
    run.sink.setAppendTime(appendMs);

    Trial heir = run.heir();
    assertThat(run.awaitEnd(run.trial)).contains("Another job has taken over");
    run.sink.setAppendTime(0);
    run.setWeights(heir, 2);
    assertThat(run.awaitEnd(heir)).isEmpty();
    run.assertSinkIsExact(heir);
  }

  /** It has committed batches with the old weights, and its listing does not answer. */
  @Test
  void norDoesOneThatReachesTheSinkAgainWhenItsHeirHasOtherWeights() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 70);
    // A write that the freeze cuts off would have it look, see the heir's rows, and fail at once.
    run.await("the sink", () -> run.sink.nextListed() > 70);
    run.bucket.setAway(true);
    run.sink.holdBackListing(true);
    run.trial.cluster().nodes().forEach(node -> node.machine().freeze());
    Trial heir = run.heir();
    run.setWeights(heir, 2);
    heir.cluster().nodes().forEach(node -> node.machine().freeze());

    run.trial.cluster().nodes().forEach(node -> node.machine().thaw());
    run.until(run.trial, 300);
    run.sink.holdBackListing(false);
    heir.cluster().nodes().forEach(node -> node.machine().thaw());
    assertThat(run.awaitEnd(heir)).isEmpty();
    assertThat(run.awaitEnd(run.trial)).isNotEmpty();
    run.assertSinkIsExact(heir);
  }

  /** The forebear lists one empty batch there, and the heir a run of them. */
  @Test
  void norDoesItsLastEntryIfThatTakesThePlaceOfTheHeirsFirst() {
    ArchivedRun run = new ArchivedRun(1);
    run.await("the listing", () -> run.sink.nextListed() == 75);
    run.sink.delayListing();
    run.until(run.trial, 82);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());

    Trial heir = run.heir();
    assertThat(run.awaitEnd(heir)).isEmpty();
    run.assertSinkIsExact(heir);
  }

  @Test
  void aForebearThatWakesFailsByNameAndLeavesTheArchiveToItsHeirsHeir() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 70);
    run.trial.cluster().nodes().forEach(node -> node.machine().freeze());
    Trial heir = run.heir();
    run.until(heir, 200);
    heir.cluster().nodes().forEach(node -> node.machine().kill());
    run.trial.cluster().coordinators().forEach(node -> node.machine().thaw());

    assertThat(run.awaitEnd(run.trial)).contains("another job has taken over its archive");
    assertThatThrownBy(() -> run.setWeights(run.trial, 1)).hasMessageContaining("takes no change");
    assertThat(run.bucket.description().jobId()).isEqualTo(heir.cluster().job(NAME).id());
    Trial next = run.heir();
    assertThat(run.awaitEnd(next)).isEmpty();
    run.assertSinkIsExact(next);
  }

  @Test
  void anHeirThatHasMissedAChangeWritesNothing() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 70);
    Export before = run.bucket.description();
    run.setWeights(run.trial, 1);

    assertThat(run.awaitEnd(run.heirFrom(before, log -> {}))).contains("its job has been changed");
    assertThat(run.awaitEnd(run.trial)).isEmpty();
    run.assertSinkIsExact(run.trial);
  }

  @Test
  void anHeirThatMakesOtherBatchesFailsBeforeItsFirstRowAndTheNextGoesOn() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 103);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());

    Trial misled = run.heirFrom(run.bucket.description(), SimLog::tamper);
    assertThat(run.awaitEnd(misled)).contains("has come out otherwise");
    Trial heir = run.heir();
    assertThat(run.awaitEnd(heir)).isEmpty();
    run.assertSinkIsExact(heir);
  }

  /** The change would stay in the archive, and no heir could make the sink's batches again. */
  @Test
  void anHeirThatHasFailedTakesAChangeOnlyBeyondWhatTheSinkHas() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 30);
    run.bucket.setAway(true);
    run.until(run.trial, 300);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    Consumer<SimLog> slow = log -> log.setCost(3_000_000);
    Trial misled = run.heirFrom(run.bucket.description(), slow.andThen(SimLog::tamper));
    assertThat(run.awaitEnd(misled)).contains("has come out otherwise");

    assertThatThrownBy(() -> run.setWeights(misled, 1)).hasMessageContaining("may have published");
    Trial heir = run.heir();
    assertThat(run.awaitEnd(heir)).isEmpty();
    run.assertSinkIsExact(heir);
  }

  @Test
  void thereItTakesOneAtOnce() {
    ArchivedRun run = new ArchivedRun(1, new SimCuts());
    run.until(run.trial, 103);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    run.sink.setAppendTime(300);
    run.setUpHeirs(cluster -> failOncePast(110, cluster));

    Trial failed = run.heir();
    assertThat(run.awaitEnd(failed)).contains("it lacks room here");

    assertThat(run.setWeights(failed, 1)).isGreaterThanOrEqualTo(run.sink.nextListed());
  }

  /** The heir fails in an unlisted batch, which its forebear has passed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norInABatchWhoseRowsAreInTheSinkUnlisted(boolean storesCuts) {
    ArchivedRun run = new ArchivedRun(1, storesCuts ? new SimCuts() : null);
    Trial heir = heirThatFailsBeyondTheListing(run, 0);
    assertThat(heir.cluster().head(NAME).committed()).isGreaterThan(run.sink.nextListed());

    assertThatThrownBy(() -> run.setWeights(heir, 1)).hasMessageContaining("may have published");
  }

  @Test
  void unlessTheOperatorAcceptsOtherAnswers() {
    SimCuts cuts = new SimCuts();
    ArchivedRun run = new ArchivedRun(1, cuts);
    Trial heir = heirThatFailsBeyondTheListing(run, 0);
    cuts.acceptOtherAnswers();

    assertThat(run.setWeights(heir, 1)).isBetween(run.sink.nextListed(), 120L);
  }

  @Test
  void whichCountsForNoListedBatch() {
    SimCuts cuts = new SimCuts();
    ArchivedRun run = new ArchivedRun(1, cuts);
    Trial heir = heirThatFailsBeyondTheListing(run, -20);
    cuts.acceptOtherAnswers();

    assertThatThrownBy(() -> run.setWeights(heir, 1)).hasMessageContaining("sink has that batch");
  }

  @Test
  @KnownBug(id = "U9", failsWith = "[the heir's refusal]")
  void anHeirTakesAChangeWhereItsForebearWasStuckToo() {
    ArchivedRun run = new ArchivedRun(1, new SimCuts());
    run.until(run.trial, 70);
    run.setUpHeirs(cluster -> failOncePast(200, cluster));
    Trial stuck = run.heir();
    assertThat(run.awaitEnd(stuck)).contains("it lacks room here");
    run.runFor(3_000);
    stuck.cluster().nodes().forEach(node -> node.machine().kill());
    Trial heir = run.heirFrom(run.bucket.description(), log -> log.setCost(3_000_000));
    assertThat(run.awaitEnd(heir)).contains("it lacks room here");

    assertThat(catchThrowable(() -> run.setWeights(heir, 1))).as("the heir's refusal").isNull();
  }

  /** Its forebear has listed about 70 batches, and committed 120. */
  private static Trial heirThatFailsBeyondTheListing(ArchivedRun run, int batches) {
    run.until(run.trial, 70);
    run.sink.holdBackListing(true);
    run.until(run.trial, 120);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    long unlisted = run.sink.nextListed();
    run.setUpHeirs(cluster -> failOncePast(unlisted + batches, cluster));
    Trial heir = run.heirFrom(run.bucket.description(), log -> log.setCost(3_000_000));
    assertThat(run.awaitEnd(heir)).contains("it lacks room here");
    return heir;
  }

  private static void failOncePast(long batch, Trial heir) {
    Spy.onLanes(
        heir,
        (call, arguments) -> {
          if (arguments != null
              && arguments[0] instanceof Step
              && heir.cluster().head(NAME).committed() > batch) {
            throw new JobFailedException("it lacks room here");
          }
          return true;
        });
  }

  @Test
  void anArchiveThatHasMovedHasNoSecondHeir() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 70);
    Trial heir = run.heirFrom(run.bucket.description(), log -> {}, run.otherBucket);
    run.await("the move", () -> run.otherBucket.description() != null);

    assertThatThrownBy(run::heir).hasMessageContaining("has moved to s3://sim/other");
    assertThat(run.awaitEnd(heir)).isEmpty();
    run.assertSinkIsExact(heir);
  }

  /** Nobody can delete the jobs of a cluster that is gone. */
  @Test
  void forebearsHoldNoInputOnceTheArchiveHasACheckpointOfTheHeirs() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 70);
    Trial second = run.heir();
    run.until(second, 100);
    long first = run.trial.cluster().job(NAME).id();
    long next = second.cluster().job(NAME).id();
    Trial heir = run.heir();
    Set<Long> all = Set.of(first, next, heir.cluster().job(NAME).id(), 7L);
    Supplier<Set<Long>> gone = () -> run.ask(heir, admin -> admin.deletedAmong(all));
    assertThat(gone.get()).isEmpty();

    run.until(heir, 250);
    assertThat(gone.get()).containsExactlyInAnyOrder(first, next);
  }
}

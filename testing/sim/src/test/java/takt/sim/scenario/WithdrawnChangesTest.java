package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.sim.scenario.ArchivedRun.NAME;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import takt.api.connector.RestorableCuts.OwnershipRecord;
import takt.engine.job.ChangeToken;
import takt.engine.job.Export;
import takt.engine.job.JobRecord;
import takt.engine.job.Parameter;
import takt.engine.job.TentativeChange;
import takt.sim.cluster.SimNode;
import takt.sim.input.SimCuts;

/** A job runs on without a change that its store has failed to confirm, and so does its restore. */
class WithdrawnChangesTest {
  private static final String UNDONE = "is now undone there, so submit again";
  private static final String ASKS = "--last-change";

  private final SimCuts cuts = new SimCuts();
  private ArchivedRun run = new ArchivedRun(1, cuts);

  @Test
  void theRequestIsRefusedAndItsRepeatIsMadeOnceTheStoreIsBack() {
    CompletableFuture<Long> first = withdrawOneThatTheStoreHas();
    assertThatThrownBy(first::join).hasMessageContaining("is withdrawn");
    assertThat(job().parameters()).isEmpty();

    run.bucket.setAway(false);
    CompletableFuture<Long> repeat = set(1);
    run.await("the answer", repeat::isDone);
    assertThat(job().parameters()).containsExactly(valueFrom(1, repeat.join()));
    assertARestoreIsExact(run.restoredJob());
  }

  @Test
  void aJobThatOutlastsTheFailureMendsItsArchive() {
    var unused = withdrawOneThatTheStoreHas();
    run.bucket.setAway(false);
    run.runFor(3_000);

    assertThat(run.bucket.description().parameters()).isEmpty();
    assertARestoreIsExact(run.restoredJob());
  }

  @Test
  void aRestoreOfOneThatDoesNotLeavesTheChangeOut() {
    var unused = withdrawOneThatTheStoreHas();
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());

    assertThatThrownBy(run::restoredJob).hasMessageContaining(UNDONE);
    assertARestoreIsExact(run.restoredJob());
  }

  @Test
  void soDoesOneThatCannotReadTheOwnershipRecords() {
    var unused = withdrawOneThatTheStoreHas();
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    Export marked = run.bucket.description();

    assertThatThrownBy(() -> inMirror(marked)).hasMessageContainingAll("'weights'", ASKS);
    Trial restored =
        inMirror(TentativeChange.undone(marked, run.bucket.beforeChange()).orElseThrow());
    assertThat(restored.cluster().job(NAME).parameters()).as("the values in a mirror").isEmpty();
    assertThat(run.awaitEnd(restored)).isEmpty();
    assertThat(run.bucket.description().parameters()).isEmpty();
  }

  @Test
  void aCopyIsRefusedTooThoughItHasTheJobsCuts() {
    var unused = withdrawOneThatTheStoreHas();

    assertThatThrownBy(() -> run.submitCopyOf(run.bucket.description())).hasMessageContaining(ASKS);
  }

  @Test
  void aMirrorNeedsNoWordOnceAChangeIsConfirmed() {
    run.until(run.trial, 50);
    long from = run.setWeights(run.trial, 1);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());

    assertThat(inMirror(run.bucket.description()).cluster().job(NAME).parameters())
        .extracting(Parameter::fromBatch)
        .containsExactly(from);
  }

  @Test
  void aChangeIsKeptIfTheStoreFailsOnlyAsItsMarkIsRemoved() {
    run.until(run.trial, 50);
    CompletableFuture<Long> answer = set(1);
    run.await(
        "the note", () -> !job().parameters().isEmpty() && run.archived().hasDecisionsOf(job()));
    run.bucket.setAway(true);
    run.until(run.trial, 280);
    assertThat(job().parameters()).containsExactly(valueFrom(1, answer.getNow(-1L)));
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    Export marked = run.bucket.description();

    assertThatThrownBy(() -> inMirror(marked)).hasMessageContaining(ASKS);
    Export undone = TentativeChange.undone(marked, run.bucket.beforeChange()).orElseThrow();
    assertThatThrownBy(() -> run.restoredJobFrom(undone, log -> {}))
        .as("a wrong word, where the cuts know better")
        .hasMessageContaining("is stale");
    assertARestoreIsExact(run.restoredJob());
  }

  @Test
  void aRestoreThatReadTheArchiveBeforeAChangeDoesNotTakeItBack() {
    run.until(run.trial, 50);
    run.duringImports(
        () -> {
          run.bucket.goAwayOnceChanged();
          var unused = set(1);
          run.await("the write", () -> !run.bucket.description().parameters().isEmpty());
        });

    assertThat(run.awaitEnd(inMirror(run.bucket.description()))).contains("has been changed");
  }

  private Trial inMirror(Export from) {
    return run.restoredJobFrom(from, log -> log.setCuts(new SimCuts()));
  }

  @Test
  void soDoesOneThatHadReadTheArchiveBeforeTheWithdrawal() {
    run.until(run.trial, 50);
    run.bucket.goAwayOnceChanged();
    var unused = set(1);
    run.await("the write", () -> !run.bucket.description().parameters().isEmpty());
    run.duringImports(() -> run.until(run.trial, 300));

    assertThat(run.awaitEnd(run.restoredJob())).contains(UNDONE);
    run.duringImports(() -> {});
    assertARestoreIsExact(run.restoredJob());
  }

  @Test
  void aRestoreThatHasBidForTheChangeKeepsTheJobFromWithdrawingIt() {
    run.until(run.trial, 50);
    run.bucket.goAwayOnceChanged();
    var unused = set(1);
    run.await("the write", () -> !run.bucket.description().parameters().isEmpty());
    long committed = committed();
    cuts.file(new OwnershipRecord(~job().id(), 0, job().decisions(), List.of()), 0);
    run.runFor(25_000);

    assertThat(committed()).isEqualTo(committed);
  }

  @Test
  void aStoreThatHangsHoldsTheJobUpNoLonger() {
    run.until(run.trial, 50);
    var unused = set(1);
    run.await("the value", () -> !job().parameters().isEmpty());
    run.bucket.setCallMs(60_000);
    long before = committed();
    run.runFor(20_000);

    assertThat(committed()).isGreaterThan(before + 50);
  }

  @Test
  void aNewLeaderOverrulesAWithdrawalThatIsHalfMade() {
    run.until(run.trial, 50);
    run.bucket.goAwayOnceChanged();
    var unused = set(1);
    run.await("the write", () -> !run.bucket.description().parameters().isEmpty());
    long serial = run.bucket.description().growth().serial();
    cuts.beforeFiling(
        ownershipRecord -> {
          cuts.beforeFiling(next -> {});
          cuts.file(ownershipRecord, 0);
          throw new IllegalStateException("the answer is lost");
        });
    run.await(
        "the ownership record",
        () -> cuts.readFrom(0).ownershipRecords().stream().anyMatch(d -> d.serial() > serial));
    run.trial.cluster().leader().machine().kill();
    run.bucket.setAway(false);
    run.until(run.trial, 300);

    assertThat(job().parameters()).isNotEmpty();
    assertARestoreIsExact(run.restoredJob());
  }

  static LongStream seeds() {
    long first = Long.getLong("sim.seed", 0);
    return LongStream.range(first, first + Long.getLong("sim.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoreIsExactWheneverTheStoreAndTheLeaderFail(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    run = new ArchivedRun(seed, new SimCuts());
    run.until(run.trial, 20);
    List<CompletableFuture<Long>> answers = new ArrayList<>();
    for (int round = random.nextInt(2); round < 2; round++) {
      run.bucket.setAway(false);
      run.bucket.trouble(random.nextBoolean() ? 0 : 20_000);
      JobRecord before = job();
      answers.add(set(answers.size()));
      for (int ms = 0; ms < 3_000 && job().parameters().equals(before.parameters()); ms++) {
        run.runFor(1);
        if (ms == 20 && random.nextInt(3) == 0) {
          answers.add(set(answers.size()));
        }
      }
      if (random.nextBoolean()) {
        run.bucket.goAwayOnceChanged();
      } else {
        run.runFor(random.nextInt(150));
        run.bucket.setAway(true);
      }
      run.runFor(13_000 + random.nextInt(5_000));
      SimNode leader = run.trial.cluster().leader();
      if (leader != null && random.nextInt(3) == 0) {
        leader.machine().kill();
        leader.start();
      }
      run.runFor(random.nextInt(2_000));
    }
    if (random.nextBoolean()) {
      run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    }
    run.bucket.trouble(0);
    run.bucket.setAway(random.nextBoolean());

    Export last = run.bucket.description();
    if (!TentativeChange.isInDoubt(last)) {
      // A copy takes this description at its word.
      assertThat(Parameter.valuesAt(last.parameters(), committed()))
          .isEqualTo(Parameter.valuesAt(job().parameters(), committed()));
    }

    Trial restored = restoreInTheEnd();
    assertARestoreIsExact(restored);
    for (int i = 0; i < answers.size(); i++) {
      CompletableFuture<Long> answer = answers.get(i);
      if (answer.isDone() && !answer.isCompletedExceptionally()) {
        Parameter confirmed = valueFrom(i, answer.join());
        JobRecord next = restored.cluster().job(NAME);
        long first = Math.max(confirmed.fromBatch(), next.spec().descent().firstBatch());
        assertThat(job().parameters()).contains(confirmed);
        boolean isReplaced =
            job().parameters().stream()
                .dropWhile(value -> !value.equals(confirmed))
                .skip(1)
                .anyMatch(later -> later.fromBatch() <= first);
        assertThat(isReplaced || next.parameters().contains(confirmed)).as("" + confirmed).isTrue();
      }
    }
  }

  /** Each refusal says to submit again. */
  private Trial restoreInTheEnd() {
    for (int tries = 1; ; tries++) {
      try {
        Trial restored = run.restoredJob();
        String failure = run.awaitEnd(restored);
        if (failure.isEmpty()) {
          return restored;
        }
        assertThat(failure).contains("has written nothing");
      } catch (CompletionException refusal) {
        assertThat(refusal).hasMessageMatching(".*(%s|is stale).*".formatted(UNDONE));
      }
      assertThat(tries).isLessThan(4);
    }
  }

  private CompletableFuture<Long> withdrawOneThatTheStoreHas() {
    run.until(run.trial, 50);
    run.bucket.goAwayOnceChanged();
    CompletableFuture<Long> answer = set(1);
    run.until(run.trial, 280);
    assertThat(run.bucket.description().parameters()).isNotEmpty();
    return answer;
  }

  private CompletableFuture<Long> set(int which) {
    CompletableFuture<Long> answer = new CompletableFuture<>();
    String json = valueFrom(which, 0).json();
    run.trial
        .cluster()
        .ask(
            admin ->
                admin
                    .once(ChangeToken.of("set " + which))
                    .setParameter(NAME, "weights", json)
                    .whenComplete(
                        (from, refusal) -> {
                          var unused =
                              refusal == null
                                  ? answer.complete(from)
                                  : answer.completeExceptionally(refusal);
                        }),
            (from, failure) -> {});
    return answer;
  }

  private static Parameter valueFrom(int which, long batch) {
    return new Parameter("weights", "[%d, 2, 3, 4, 5, 6, 7, 8, 9]".formatted(which), batch);
  }

  private void assertARestoreIsExact(Trial restored) {
    assertThat(run.awaitEnd(restored)).isEmpty();
    List<Parameter> values = restored.cluster().job(NAME).parameters();
    long firstBatch = restored.cluster().job(NAME).spec().descent().firstBatch();
    for (long batch = firstBatch; batch <= committed(); batch++) {
      assertThat(Parameter.valuesAt(values, batch))
          .isEqualTo(Parameter.valuesAt(job().parameters(), batch));
    }
    List<Parameter> all = new ArrayList<>(job().parameters());
    all.removeIf(value -> value.fromBatch() >= firstBatch);
    all.addAll(values);
    run.assertSinkIsExact(restored, all);
  }

  private JobRecord job() {
    return run.trial.cluster().job(NAME);
  }

  private long committed() {
    return run.trial.cluster().head(NAME).committed();
  }
}

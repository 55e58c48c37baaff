package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.coordinator.Admin;
import takt.engine.job.Parameter;
import takt.engine.job.Settings;
import takt.sim.input.SimCuts;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

class FullHistoryTest {
  private final Trial trial = Runs.cluster(1, 3);

  /** No checkpoint gets written, so no value can leave the record. */
  @Test
  void aJobWhoseValuesFillItsRecordStillTakesAnUpgrade() {
    Spy.onLanes(trial, (call, args) -> !call.equals("continueCheckpoint"));
    Run run =
        Runs.paced(trial, new Fraud(50), Traffic.steady(2, 100_000, 1), Settings.DEFAULT).until(5);
    int value = 0;
    for (int spaces = 60_000; spaces > 0; ) {
      String json = "[" + " ".repeat(spaces) + ++value + ", 2, 3, 4, 5, 6, 7, 8, 9]";
      if (refusalOf(admin -> admin.setParameter("job0", "weights", json)).contains("is full")) {
        spaces /= 2;
      }
      assertThat(value).isLessThan(200);
      run.sim().runFor(1_000);
    }

    var options = trial.cluster().job("job0").spec().code().options();
    assertThat(refusalOf(admin -> admin.upgrade("job0", "job0", new byte[0], options))).isEmpty();
  }

  @Test
  void replacedValuesLeaveRoomForTheNext() {
    Runs.paced(trial, new Fraud(50), Traffic.steady(2, 100_000, 1), Settings.DEFAULT).until(5);
    for (int value = 0; value < 20; value++) {
      String json = "[" + " ".repeat(60_000) + value + ", 2, 3, 4, 5, 6, 7, 8, 9]";
      assertThat(refusalOf(admin -> admin.setParameter("job0", "weights", json))).isEmpty();
      trial.sim().runFor(1_000);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"OUTPUT", "CHECKPOINT"})
  void batchesAreMadeAgainWithValuesThatHaveLeftTheRecord(String lost) {
    Run run = withManyValues(Settings.DAY_MS);
    assertThat(run.ledger().record().earlierValues()).hasSizeGreaterThan(2);

    long committed = run.ledger().head().committed();
    LostCopiesTest.restartLosing(trial, name -> name.contains(lost));
    run.until(committed + 20).owner().request(Owner.Wish.STOP);
    trial.await(() -> !run.ledger().record().state().isActive(), 60_000, () -> "it runs");
    trial.readAll(run.owner());
  }

  @Test
  void theyGoWithTheLineageOfTheirBatches() {
    Run run = withManyValues(5_000);
    trial.sim().runFor(120_000);
    set(0, 0);

    assertThat(run.ledger().record().earlierValues()).isEmpty();
    assertThat(trial.cluster().workers().get(0).machine().disk().usedBytes()).isLessThan(500_000);
  }

  @Test
  void aRestoredJobHasTheValuesThatItNeeds() {
    ArchivedRun run = new ArchivedRun(1, new SimCuts());
    run.until(run.trial, 5);
    List<Parameter> all = new ArrayList<>();
    for (int value = 0; value < 20; value++) {
      String json = weights(value, 60_000);
      long from =
          run.ask(run.trial, admin -> admin.setParameter(ArchivedRun.NAME, "weights", json));
      all.add(new Parameter("weights", json, from));
      run.runFor(1_000);
    }
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());

    Trial restored = run.restoredJob();
    assertThat(run.awaitEnd(restored)).isEmpty();
    run.assertSinkIsExact(restored, all);
  }

  private Run withManyValues(long retainMs) {
    Settings settings = Runs.ONE_ATTEMPT.withRetain(retainMs);
    Run run = Runs.paced(trial, new Fraud(50), Traffic.steady(2, 100_000, 40), settings).until(5);
    for (int value = 0; value < 15; value++) {
      set(value, 60_000);
      trial.sim().runFor(1_000);
    }
    return run;
  }

  private void set(int value, int spaces) {
    String json = weights(value, spaces);
    assertThat(refusalOf(admin -> admin.setParameter("job0", "weights", json))).isEmpty();
  }

  private static String weights(int value, int spaces) {
    return "[" + " ".repeat(spaces) + 100 * value + ", 2, 3, 4, 5, 6, 7, 8, 9]";
  }

  private <T> String refusalOf(Function<Admin, CompletableFuture<T>> request) {
    List<String> answers = new ArrayList<>();
    trial
        .cluster()
        .ask(request, (value, failure) -> answers.add(failure == null ? "" : "" + failure));
    trial.await(() -> !answers.isEmpty(), 10_000, () -> "the leader did not answer");
    return answers.get(0);
  }
}

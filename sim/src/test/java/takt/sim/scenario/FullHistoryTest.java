package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import takt.engine.coordinator.Admin;
import takt.engine.job.Settings;
import takt.knownbugs.KnownBug;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

class FullHistoryTest {
  private final Trial trial = Runs.cluster(1, 3);

  @Test
  void aJobWhoseValuesFillItsRecordStillTakesAnUpgrade() {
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
  @KnownBug(id = "R4-T55", failsWith = "the history of the job's parameters is full")
  void replacedValuesLeaveRoomForTheNext() {
    Runs.paced(trial, new Fraud(50), Traffic.steady(2, 100_000, 1), Settings.DEFAULT).until(5);
    for (int value = 0; value < 20; value++) {
      String json = "[" + " ".repeat(60_000) + value + ", 2, 3, 4, 5, 6, 7, 8, 9]";
      assertThat(refusalOf(admin -> admin.setParameter("job0", "weights", json))).isEmpty();
      trial.sim().runFor(1_000);
    }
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

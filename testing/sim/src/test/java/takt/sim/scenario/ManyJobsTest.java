package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.engine.coordinator.Admin;
import takt.engine.job.Settings;
import takt.engine.policy.Intervals;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

/** A cluster with more jobs than its leader attends to in one turn. */
class ManyJobsTest {
  @Test
  void aPauseDeposesNoLeaderAndASuccessorTakesAllJobsOn() {
    Trial trial = Runs.cluster(1, 3);
    List<Run> runs =
        IntStream.range(0, Intervals.JOBS_A_TURN + 20)
            .mapToObj(
                i -> Runs.paced(trial, new Fraud(5), Traffic.steady(1, 30, 1), settings(1000)))
            .toList();
    // Its longer batches make it the last that a new leader takes on.
    Run last = Runs.paced(trial, new Fraud(5), Traffic.steady(1, 15, 1), settings(2000));
    runs.forEach(run -> run.until(1));
    assertThat(Runs.refusalOf(trial, admin -> retain(admin, last))).isNull();

    var leader = trial.cluster().leader();
    leader.machine().freeze();
    trial.sim().runFor(2_700);
    leader.machine().thaw();
    trial.sim().runFor(2_000);
    assertThat(trial.cluster().leader()).isSameAs(leader);

    leader.machine().kill();
    // These change nothing, but the last job's record is being written when its turn comes.
    for (int ms = 0; ms < 4_000; ms++) {
      trial.cluster().ask(admin -> retain(admin, last), (none, failure) -> {});
      trial.sim().runFor(1);
    }
    last.finish();
  }

  private static CompletableFuture<Void> retain(Admin admin, Run run) {
    return admin.retain(run.owner().job().name(), Settings.DAY_MS);
  }

  private static Settings settings(int intervalMs) {
    return new Settings(intervalMs, 0, 0, 0, Settings.DAY_MS, Settings.Shuffling.DIRECT, true)
        .withTwin(Settings.Twin.OFF);
  }
}

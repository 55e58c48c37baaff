package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.engine.job.Settings;
import takt.engine.policy.Intervals;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

/** A cluster with more jobs than its leader attends to in one turn. */
class ManyJobsTest {
  private static final Settings SETTINGS =
      new Settings(1000, 0, 0, 0, Settings.DAY_MS, Settings.Shuffling.DIRECT, true)
          .withTwin(Settings.Twin.OFF);

  @Test
  void aPauseDeposesNoLeaderAndASuccessorTakesAllJobsOn() {
    Trial trial = Runs.cluster(1, 3);
    List<Run> runs =
        IntStream.range(0, Intervals.JOBS_A_TURN + 20)
            .mapToObj(i -> Runs.paced(trial, new Fraud(5), Traffic.steady(1, 30, 1), SETTINGS))
            .toList();
    runs.forEach(run -> run.until(1));

    var leader = trial.cluster().leader();
    leader.machine().freeze();
    trial.sim().runFor(2_700);
    leader.machine().thaw();
    trial.sim().runFor(2_000);
    assertThat(trial.cluster().leader()).isSameAs(leader);

    leader.machine().kill();
    runs.get(0).finish();
  }
}

package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.WordCount;

class HandOverTest {
  @Test
  void aStandbyLeadsOnceTheLeaderHandsOverAndTheJobFinishes() {
    Trial trial = Runs.cluster(1, 3);
    Traffic traffic = Traffic.steady(4, 100, 2);
    Run run = Runs.paced(trial, new WordCount(300, 60_000), traffic, Runs.ONE_ATTEMPT).until(5);
    var first = trial.cluster().leader();

    assertThat(Runs.refusalOf(trial, admin -> admin.handOver().thenAccept(done -> {}))).isNull();
    run.finish();

    assertThat(trial.cluster().leader()).isNotNull().isNotSameAs(first);
    assertThat(trial.cluster().epoch()).isEqualTo(2);
  }
}

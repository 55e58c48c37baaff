package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import takt.engine.job.Settings;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

class UnconfirmedCutsTest {
  @Test
  void theStatusNamesASourceThatGivesBatchesAndCannotConfirmThem() {
    Trial trial = Runs.cluster(1, 3);
    Settings settings = Runs.settings(10, 1_000, Settings.Shuffling.AUTOMATIC);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(4, 1_000, 3), settings).until(10);

    run.owner().job().log().refuseCuts();
    trial.sim().runFor(10_000);

    assertThat(Runs.clusterView(trial).jobs().get(0).waitingFor())
        .contains("the log, which refuses cuts");
  }
}

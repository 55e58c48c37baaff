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

  /** Of the dozen batches that an attempt begins with, nearly always one is guessed wrong. */
  @Test
  void aBacklogIsCommittedThoughEveryThirdGuessIsWrong() {
    Trial trial = Runs.cluster(1, 2);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(1, 40, 4), Runs.ONE_ATTEMPT);
    run.until(5);
    run.owner().job().log().setEarlyCuts(3);
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.sim().runFor(4_000);
    trial.cluster().workers().forEach(worker -> worker.start());

    trial.finish(Trial.PATIENCE_MS);
  }
}

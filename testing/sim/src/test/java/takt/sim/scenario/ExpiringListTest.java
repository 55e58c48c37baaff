package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.engine.job.Settings;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Recent;

class ExpiringListTest {
  @Test
  void anElementMayExpireInALongPauseOfTheInput() {
    Traffic traffic = Traffic.steady(4, 20, 2).withPauses(10, 1_000);
    Run run =
        Runs.submit(
                Runs.cluster(1, 3),
                new Recent(10_000),
                SimLog.Kind.UNPACED,
                traffic,
                Runs.ONE_ATTEMPT)
            .finish();
    assertThat(run.manifests()).as("a leap").anyMatch(each -> each.lastBatch() > each.batch());
  }

  @ParameterizedTest
  @CsvSource({"LIVE, 300", "LIVE, 10000", "UNPACED, 10000", "UNPACED, 3600000"})
  void aBacklogOfManyPausesOutlastsTheLossOfAWorker(SimLog.Kind kind, long expiryMs) {
    strikeInABacklog(Runs.cluster(1, 3), kind, expiryMs, 20, Runs.ONE_ATTEMPT)
        .finish()
        .trial()
        .audit();
  }

  @Test
  void aBacklogOfManyPausesIsWorkedOffWithinTenSeconds() {
    Trial trial = Runs.cluster(1, 3);
    trial.sim().network().setLatency(2_000, 4_000);
    strikeInABacklog(trial, SimLog.Kind.LIVE, 10_000, 300, Runs.ONE_ATTEMPT);
    trial.catchUp(10_000);
  }

  @Test
  void emptyBatchesThatWorkersBeginDoNotCrowdOutTheBursts() {
    Trial trial = Runs.cluster(1, 9);
    trial.sim().setTaskTime(3_000);
    trial.sim().network().setLatency(50, 5_000);
    strikeInABacklog(
        trial, SimLog.Kind.LIVE, 3_600_000, 90, Runs.settings(0, 0, Settings.Shuffling.GRID));
    trial.catchUp(10_000);
  }

  /** The input has a pause after every third batch. */
  private static Run strikeInABacklog(
      Trial trial, SimLog.Kind kind, long expiryMs, int batches, Settings settings) {
    Traffic busy = Traffic.steady(4, batches, 1);
    Traffic traffic = busy.withPauses(3, 300);
    SimLog log = new SimLog(trial.sim(), kind, traffic, 100, 7);
    log.addPartitions(traffic.partitions());
    log.setBacklog(traffic.lastBatch() - busy.lastBatch());
    Run run = Runs.submit(trial, new Recent(expiryMs), log, settings).until(0);
    assertThat(run.ledger().head().committed()).isLessThan(traffic.lastBatch());
    trial.cluster().workers().get(0).machine().kill();
    return run;
  }
}

package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.LogException;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Fraud;

/** A job stops or finishes only once its sink is seen to have all rows. */
class SinkAuditTest {
  private final Trial trial = Runs.cluster(1, 6);
  private Run run;
  private SimSink sink;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobEndsOnlyAfterTheReadingAndFailsIfThatFindsAGap(boolean isStopped) {
    awaitReading(isStopped);
    sink.gaps().verdicts.put(1, LogException.Kind.LOST);

    assertThatThrownBy(() -> trial.sim().runFor(10_000)).hasMessageContaining("reading of log 1");
    assertThat(run.ledger().record().state()).isEqualTo(JobState.FAILED);
  }

  @Test
  void rowsThatAreLostAfterTheLastWriteComeAgainBeforeTheStop() {
    submit(900);
    run.until(30);
    sink.holdBackListing(true);
    run.owner().request(Owner.Wish.STOP);
    trial.sim().runFor(5_000);
    sink.elect(1, 5);
    sink.holdBackListing(false);

    assertThat(awaitEnd()).isEqualTo(JobState.STOPPED);
    assertThat(sink.lacksNothing()).isTrue();
  }

  @Test
  void aStopOutlastsThePublishersWhichHearWhatWasRead() {
    awaitReading(true);
    sink.gaps().recalled.clear();
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.cluster().workers().forEach(worker -> worker.start());
    trial.sim().runFor(20_000);
    assertThat(run.ledger().record().state()).isEqualTo(JobState.STOPPING);
    assertThat(sink.gaps().recalled).contains(0, 2);

    sink.gaps().verdicts.clear();
    assertThat(awaitEnd()).isEqualTo(JobState.STOPPED);
  }

  private void awaitReading(boolean isStopped) {
    submit(isStopped ? 900 : 40);
    sink.gaps().verdicts.put(1, LogException.Kind.REFUSED);
    run.until(30);
    if (isStopped) {
      run.owner().request(Owner.Wish.STOP);
    }
    trial.sim().runFor(20_000);
    assertThat(waitingFor()).contains("the reading of log 1");
  }

  private JobState awaitEnd() {
    trial.await(() -> !run.ledger().record().state().isActive(), 10_000, this::waitingFor);
    return run.ledger().record().state();
  }

  private void submit(int batches) {
    var settings = Runs.settings(10, 1_000, Settings.Shuffling.AUTOMATIC);
    run = Runs.paced(trial, new Fraud(500), Traffic.steady(6, batches, 10), settings);
    sink = Sinks.add(trial, run.owner(), new SimSink.Layout(3, true, 1_000, 2, 1 << 20));
  }

  private String waitingFor() {
    return Runs.clusterView(trial).jobs().get(0).waitingFor();
  }
}

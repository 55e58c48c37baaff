package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.engine.job.Settings;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Fraud;
import takt.testsupport.KnownBug;

/** A sink that asks for no order across its logs. Its check holds each log's rows and order. */
class StalledLogTest {
  private Run run;
  private SimSink sink;

  @ParameterizedTest
  @CsvSource({"3, 1000000", "6, 1000000", "4, 2000"})
  void logsGoOnWhileOthersTakeNoWrites(int workers, long memoryBytes) {
    Trial trial = start(workers, 5, memoryBytes);
    sink.stall(1, 4);
    assertMoveAfter(330, 0, 2, 3);
    sink.stall(1, 3);
    assertMoveAfter(660, 0, 2, 4);
    trial.cluster().workers().get(1).machine().kill();
    run.until(700);
    trial.cluster().workers().get(1).start();
    assertMoveAfter(1_000, 0, 2, 4);
    sink.stall();
    sink.trouble(3_000);
    run.until(1_300);
    long encoded = sink.encoded();
    run.finish();

    assertThat(sink.nextListed()).isEqualTo(1_400);
    assertThat(sink.encoded() - encoded).as("rows encoded once all is well").isLessThan(5_000);
  }

  @Test
  @KnownBug(id = "R4-B6", failsWith = "[log 12 at batch 1250]")
  void alsoIfTheOthersStallOneAfterAnother() {
    start(3, 15, 1_000_000);
    for (int round = 1; round <= 4; round++) {
      sink.stall(IntStream.range(0, 3 * round).boxed().toArray(Integer[]::new));
      assertMoveAfter(310 * round, 12);
    }
  }

  private Trial start(int workers, int partitions, long memoryBytes) {
    Trial trial = Runs.cluster(1, workers);
    Settings settings = Runs.settings(10, 1_000, Settings.Shuffling.AUTOMATIC);
    run = Runs.paced(trial, new Fraud(500), Traffic.steady(4, 1_400, 8), settings);
    sink =
        Sinks.add(trial, run.owner(), new SimSink.Layout(partitions, true, 1_000, 1, memoryBytes));
    sink.orderByLog();
    run.until(20);
    return trial;
  }

  private void assertMoveAfter(int batch, int... logs) {
    run.until(batch);
    int next = batch;
    for (int log : logs) {
      int before = sink.seen(log);
      next += 10;
      run.until(next);
      assertThat(sink.seen(log)).as("log %d at batch %d", log, next).isGreaterThan(before);
    }
  }
}

package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Job;
import takt.engine.job.Settings;
import takt.engine.publish.Publishing;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Fraud;
import takt.sim.workload.Row;
import takt.sim.workload.Workload;

/** Batches whose rows take about a thousand times a publisher's memory. */
class LargePublishingTest {
  private static final int ROWS_A_RECORD = 1_000;
  private static final int MEMORY_BYTES = 4_000;

  /** No row takes less in memory. */
  private static final int ROW_BYTES = 128;

  /** Gives many rows for each record, which have only so many values. */
  record Fan(long values) implements Workload {
    public record Value(long value) {}

    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Value.class)
              .<Value>flatMap(
                  Value.class, (in, out) -> of(in.value()).forEach(v -> out.emit(new Value(v))))
              .output("values");
    }

    @Override
    public Record decode(long bits) {
      return new Value(bits);
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      return (batch, records, parameters) ->
          records.stream()
              .flatMap(input -> of(input.bits()).mapToObj(v -> Row.of("values", v)))
              .toList();
    }

    private LongStream of(long seed) {
      return LongStream.range(0, ROWS_A_RECORD).map(i -> Math.floorMod(seed * 31 + i * 7, values));
    }
  }

  private final Trial trial = Runs.cluster(1, 3);
  private Run run;
  private SimSink sink;

  @ParameterizedTest
  @ValueSource(longs = {2, 300, Long.MAX_VALUE})
  void eachRowIsEncodedOnceAndFewAreHeldAtATime(long values) {
    submit(values, 10);
    run.finish();

    assertThat(published()).isGreaterThan(20 * ROWS_A_RECORD);
    assertThat(sink.encoded()).isEqualTo(published());
    assertThat(sink.mostPacked()).isBetween(1, MEMORY_BYTES / ROW_BYTES);
  }

  /** The rows are written again in the same order, or the sink's check would notice. */
  @ParameterizedTest
  @ValueSource(longs = {2, 300})
  void aDiskWithoutRoomCostsOnlyTime(long values) {
    submit(values, 1);
    run.until(1);
    trial.await(() -> sink.nextListed() > 1, 20_000, () -> "nothing is published");
    int before = sink.seen(0);
    long encoded = sink.encoded();
    for (var worker : trial.cluster().workers()) {
      var disk = worker.machine().disk();
      disk.setCapacity(disk.usedBytes() * 9 / 8);
    }
    sink.elect(0, before);
    trial.await(sink::lacksNothing, 120_000, () -> "the log is not filled again");

    assertThat(before).isPositive();
    assertThat(sink.encoded() - encoded)
        .as("further passes")
        .isGreaterThan(values > 2 ? before : 0);
    assertThat(sink.mostPacked()).isBetween(1, MEMORY_BYTES / ROW_BYTES);
  }

  /** Its ask must not be taken for one that has crossed the answer to the pass before. */
  @Test
  void aFurtherPassWaitsForNoTimer() {
    Settings settings = Runs.settings(10, 1_000, Settings.Shuffling.AUTOMATIC);
    run = Runs.paced(trial, new Fraud(500), Traffic.steady(8, 3, 40), settings);
    sink = Sinks.add(trial, run.owner(), new SimSink.Layout(1, true, 1_000, 2, 2_000));
    run.until(2);
    long sinceMs = trial.sim().millis();
    trial.await(() -> sink.nextListed() == 3, 60_000, () -> "not all is published");
    assertThat(trial.sim().millis() - sinceMs).isLessThanOrEqualTo(350);
  }

  @Test
  void rowsThatDoNotFitEvenPackedAreSplitOnceAndFiledAndLeaveNoFile() {
    Settings settings = Runs.settings(10, 1_000, Settings.Shuffling.AUTOMATIC);
    run = Runs.paced(trial, new Fan(Long.MAX_VALUE), Traffic.steady(2, 1, 300), settings);
    sink = Sinks.add(trial, run.owner(), new SimSink.Layout(1, true, 1_000, 2, 512 << 10));
    trial.await(this::hasFiledPages, 20_000, () -> "no publisher files its pages");
    run.finish();

    assertThat(published()).isGreaterThan(200_000);
    assertThat(sink.sifted().values().stream().mapToLong(rows -> rows).sum())
        .isBetween((long) published(), published() * 5L / 4);
    for (var worker : trial.cluster().workers()) {
      assertThat(worker.machine().disk().names())
          .noneMatch(name -> name.startsWith(Publishing.SORTING_PREFIX));
    }
  }

  @Test
  void aDiskThatHangsCostsOnlyTime() {
    submit(300, 3);
    var workers = trial.cluster().workers();
    run.until(0);
    trial.await(() -> sink.nextListed() > 0, 20_000, () -> "nothing is published");
    workers.forEach(worker -> sink.setCutOff(worker.machine().address(), true));
    trial.sim().runFor(10_000);
    assertThat(sink.nextListed()).isLessThan(3);
    // A worker whose disk is not the only one to hang keeps its place.
    workers.subList(0, 2).forEach(worker -> worker.machine().disk().hang(600_000));
    workers.forEach(worker -> sink.setCutOff(worker.machine().address(), false));

    trial.await(() -> sink.nextListed() == 3, 120_000, () -> "publishing stands still");
  }

  private void submit(long values, int recordsAPartition) {
    Settings settings = Runs.settings(10, 1_000, Settings.Shuffling.AUTOMATIC);
    run = Runs.paced(trial, new Fan(values), Traffic.steady(2, 3, recordsAPartition), settings);
    sink = Sinks.add(trial, run.owner(), new SimSink.Layout(1, true, 1_000, 2, MEMORY_BYTES));
  }

  private boolean hasFiledPages() {
    return trial.cluster().workers().stream()
        .flatMap(worker -> worker.machine().disk().names().stream())
        .anyMatch(name -> name.matches(Publishing.SORTING_PREFIX + "\\p{XDigit}+"));
  }

  private int published() {
    return IntStream.range(0, sink.logCount() - 1).map(sink::seen).sum();
  }
}

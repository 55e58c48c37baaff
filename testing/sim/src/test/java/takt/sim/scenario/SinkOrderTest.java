package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import takt.api.Job;
import takt.api.StateSpec;
import takt.api.connector.Semantics;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Enriched;
import takt.sim.workload.Row;
import takt.sim.workload.Tallies;
import takt.sim.workload.Timed;
import takt.sim.workload.WordCount;
import takt.sim.workload.Workload;
import takt.simworld.SimDisk;

/** The order of a batch's rows in a sink, which its check holds against the plain loop's. */
class SinkOrderTest {
  private static final Settings SETTINGS = Runs.settings(50, 1_000, Settings.Shuffling.AUTOMATIC);
  private static final int BATCHES = 30;
  private static final int CARDS = 3;

  /**
   * Counts each card's payments, in rows that start with a random number.
   *
   * @param sorts whether the plain loop orders a batch by its content, as semantics before V4 do
   */
  record Counts(@Override Semantics semantics, boolean sorts) implements Workload {
    public record Payment(long id) {
      long card() {
        return Math.floorMod(id, CARDS);
      }
    }

    public record Counted(long id, long count) {}

    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Payment.class)
              .keyBy(Payment::card)
              .map(
                  StateSpec.of("count", Long.class),
                  Counted.class,
                  (payment, count, context) -> {
                    count.set(count.orElse(0L) + 1);
                    return new Counted(payment.id(), count.orElse(0L));
                  })
              .output("counts");
    }

    @Override
    public Payment decode(long bits) {
      return new Payment(bits);
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      long[] counts = new long[CARDS];
      return (batch, records, parameters) -> {
        List<Row> rows = new ArrayList<>();
        for (Input in : records) {
          rows.add(Row.of("counts", in.bits(), ++counts[(int) decode(in.bits()).card()]));
        }
        if (sorts) {
          rows.sort(Comparator.comparing(row -> (Long) row.values().get(0)));
        }
        return rows;
      };
    }
  }

  static Stream<Workload> workloads() {
    return Stream.of(
        new Counts(Semantics.V4, false),
        new Counts(Semantics.V3, true),
        new WordCount(50, 60_000),
        new Tallies(3),
        new Timed(1_500, 500),
        new Enriched(20, 500));
  }

  /** The first batches are encoded early, and the later ones from blocks that are made again. */
  @ParameterizedTest
  @MethodSource("workloads")
  void rowsKeepTheirOrderOnTheDiskInARefillAndWhenTheyAreMadeAgain(Workload workload) {
    Trial trial = Runs.cluster(1, 4);
    Run run = Runs.paced(trial, workload, Traffic.steady(8, BATCHES, 6), SETTINGS);
    SimSink sink = Sinks.add(trial, run.owner(), new SimSink.Layout(2, false, 1_000, 2, 4_000));
    run.until(BATCHES / 2);
    List<SimNode> workers = trial.cluster().workers();
    workers.forEach(worker -> sink.setCutOff(worker.machine().address(), true));
    run.until(BATCHES - 2);
    IntStream.range(0, sink.logCount() - 1).forEach(log -> sink.elect(log, 70));
    assertThat(sink.lacksNothing()).isFalse();
    for (SimNode worker : workers) {
      worker.machine().kill();
      SimDisk disk = worker.machine().disk();
      disk.names().stream().filter(name -> name.contains("OUTPUT")).forEach(disk::lose);
      sink.setCutOff(worker.machine().address(), false);
      worker.start();
    }
    run.finish();
    assertThat(sink.lacksNothing()).isTrue();
    assertThat(sink.nextListed()).isGreaterThanOrEqualTo(BATCHES);
  }

  @Test
  void theCheckNoticesRowsInTheOrderOfTheirContent() {
    Trial trial = Runs.cluster(1, 3);
    Run run = Runs.paced(trial, new Counts(Semantics.V3, false), Traffic.steady(4, 5, 6), SETTINGS);
    Sinks.add(trial, run.owner(), new SimSink.Layout(1, true, 1_000, 2, 1 << 20));
    assertThatThrownBy(run::finish).hasStackTraceContaining("after a row that was made later");
  }
}

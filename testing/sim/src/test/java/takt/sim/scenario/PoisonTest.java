package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.StateSpec;
import takt.api.Timer;
import takt.api.Windows;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Row;

/** A few poison records do not stop a job. */
class PoisonTest {
  private static final int PARTITIONS = 8;

  /** One record, of batch 50, makes each of its 30 windows throw, in each step and for each key. */
  private record InManyWindows(int steps, int keys) implements Mute {
    InManyWindows() {
      this(1, 1);
    }

    @Override
    public Job job() {
      return (pipeline, options) -> {
        var marks =
            pipeline
                .source(Key.class)
                .map(Boolean.class, (key, context) -> context.batch() == 50)
                .<Mark>flatMap(
                    Mark.class,
                    (poison, out) -> {
                      for (int key = 0; key < keys; key++) {
                        out.emit(new Mark(key, poison ? 1 : 0));
                      }
                    })
                .keyBy(Mark::key);
        for (int step = 0; step < steps; step++) {
          marks
              .windowOnClock(
                  "w" + step, Windows.sliding(Duration.ofSeconds(3), Duration.ofMillis(100)))
              .aggregate(
                  Aggregator.max(Mark::poison),
                  Long.class,
                  (key, window, poison) -> 0 / (1 - poison))
              .filter(result -> false)
              .output("nothing" + step);
        }
      };
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      return (batch, records, parameters) ->
          Collections.nCopies(
              batch > 50 && batch <= 80 ? steps * keys : 0, Row.reject(batch, -1, 100 * batch));
    }
  }

  /** One record, of batch 50, sets 100 timers, of as many times, which all throw. */
  private record ManyTimers() implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) ->
          pipeline
              .source(Key.class)
              .keyBy(key -> 0)
              .<Long, Long>process(
                  StateSpec.of("none", Long.class),
                  Long.class,
                  (record, state, key) -> {
                    for (int i = 1; i <= 100 && key.batch() == 50; i++) {
                      key.set(Timer.atClock(5000 + 10L * i));
                    }
                  },
                  (timer, state, key) -> {
                    throw new ArithmeticException();
                  })
              .output("nothing");
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      return (batch, records, parameters) ->
          LongStream.range(0, batch > 50 && batch <= 60 ? 10 : 0)
              .mapToObj(i -> Row.reject(batch, -1, 100 * batch - 10 * i))
              .toList();
    }
  }

  record Mark(long key, long poison) {}

  @Test
  void aRecordThatStrikesAllItsSlidingWindowsDoesNotStopAJob() {
    Traffic traffic = Traffic.steady(PARTITIONS, 120, 20);
    Run run = Runs.paced(Runs.cluster(1, 3), new InManyWindows(), traffic, Runs.ONE_ATTEMPT);

    assertThat(run.finish().ledger().head().totals().rejects()).isEqualTo(30);
  }

  @Test
  void norWhenTheJobHasFewOtherRecords() {
    Run run =
        Runs.paced(
            Runs.cluster(1, 3), new InManyWindows(), Traffic.steady(1, 120, 5), Runs.ONE_ATTEMPT);

    assertThat(run.finish().ledger().head().totals().rejects()).isEqualTo(30);
  }

  private static long rejectsOfAQuietJob(Mute work) {
    Run run = Runs.paced(Runs.cluster(1, 3), work, Traffic.steady(1, 120, 1), Runs.ONE_ATTEMPT);
    return run.finish().ledger().head().totals().rejects();
  }

  @Test
  void norWhenItLiesInTheWindowsOfSeveralSteps() {
    assertThat(rejectsOfAQuietJob(new InManyWindows(2, 1))).isEqualTo(60);
  }

  @Test
  void norWhenItLiesInTheWindowsOfSeveralKeys() {
    assertThat(rejectsOfAQuietJob(new InManyWindows(1, 2))).isEqualTo(60);
    assertThat(rejectsOfAQuietJob(new InManyWindows(2, 40))).isEqualTo(2400);
  }

  @Test
  void norWhenItSetsManyTimers() {
    assertThat(rejectsOfAQuietJob(new ManyTimers())).isEqualTo(100);
  }
}

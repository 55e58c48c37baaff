package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.ListSpec;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Tally;
import takt.api.Timer;
import takt.api.Windows;
import takt.runtime.Errors;
import takt.runtime.JobFailedException;
import takt.runtime.LocalRun;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.testkit.JobDriver.HeldException;
import takt.testkit.Jobs.Event;

/** An exception of no known kind rejects nothing, however long it lasts. */
class PassingFaultsTest {
  private static final ListSpec<Long> SEEN = ListSpec.of("seen", Long.class);

  /** Calls {@code risk} in every kind of step, after the step has done something. */
  private static Job everyStep(UnaryOperator<Long> risk) {
    return Jobs.job(
        source -> {
          Stream<Event> events = source.watermarks(Event::timeMs, Duration.ZERO);
          var table =
              events.broadcast("table", Long.class, Event::key, event -> risk.apply(1L) < 0);
          var keyed = events.keyBy(Event::key);
          Stream<Long> all =
              events.flatMap(
                  Long.class,
                  (event, out) -> {
                    out.emit(1L);
                    out.emit(risk.apply(event.timeMs()));
                  });
          List<Stream<Long>> more =
              List.of(
                  events.lookUp(table, Long.class, (event, rows) -> risk.apply(event.timeMs())),
                  events
                      .mapBlocks(
                          4,
                          Long.class,
                          (block, context) -> block.stream().map(Event::key).toList())
                      .map(Long.class, risk),
                  keyed.map(
                      StateSpec.of("count", Long.class),
                      Long.class,
                      (event, count, context) -> {
                        count.set(count.orElse(0L) + 1);
                        return risk.apply(count.orElse(0L));
                      }),
                  keyed.scan(
                      StateSpec.of("total", Long.class),
                      new Tally<Event, Long>(0L, (event, context) -> risk.apply(2L), Long::sum),
                      Long.class,
                      (event, total) -> risk.apply(total)),
                  keyed
                      .with(SEEN)
                      .<Long, Long>process(
                          StateSpec.of("none", Long.class),
                          Long.class,
                          (event, state, key) -> {
                            state.list(SEEN).add(event.timeMs());
                            key.set(Timer.atEventTime(event.timeMs()));
                            key.emit(risk.apply((long) state.list(SEEN).size()));
                          },
                          (timer, state, key) -> {
                            key.emit(state.list(SEEN).removeFirst());
                            key.emit(risk.apply(timer.timeMs()));
                          }),
                  keyed
                      .window("w", Windows.sessions(Duration.ofMillis(150)), Event::timeMs)
                      .aggregate(
                          Aggregator.of(
                              long[].class,
                              event -> new long[] {risk.apply(1L)},
                              (a, b) -> new long[] {a[0] + b[0]}),
                          Long.class,
                          (key, window, count) -> risk.apply(++count[0])));
          more.stream()
              .reduce(all, Stream::union)
              .keyBy(any -> 0)
              .aggregate(
                  StateSpec.of("order", String.class),
                  Aggregator.of(String.class, each -> each + " ", String::concat),
                  String.class,
                  (key, order) -> order)
              .output("out");
        });
  }

  private static List<String> rows(UnaryOperator<Long> risk) {
    return rows(
        risk,
        held -> {
          throw held;
        });
  }

  private static void untilItPasses(Runnable batch, Consumer<HeldException> onHold) {
    while (true) {
      try {
        batch.run();
        return;
      } catch (HeldException held) {
        onHold.accept(held);
      }
    }
  }

  private static List<String> rows(UnaryOperator<Long> risk, Consumer<HeldException> onHold) {
    JobDriver<Event> job = JobDriver.start(everyStep(risk), Event.class);
    Random random = new Random(1);
    for (int batch = 0; batch < 20; batch++) {
      for (int i = 0; i < 8; i++) {
        job.send(new Event(random.nextInt(3), 100L * batch - random.nextInt(200)));
      }
      untilItPasses(job::runBatch, onHold);
    }
    untilItPasses(job::endInput, onHold);
    assertThat(job.takeRejects()).isEmpty();
    return job.take("out", String.class);
  }

  private static UnaryOperator<Long> flaky() {
    int[] calls = {0};
    return value -> {
      if (++calls[0] % 7 < 2) {
        throw new IllegalStateException("the GPU is busy");
      }
      return value;
    };
  }

  @Test
  void aFaultThatPassesChangesNothingInAnyStep() {
    assertThat(rows(flaky())).isEqualTo(rows(value -> value));
  }

  /** What the steps' balances are told of 20 batches of 8 records each. */
  private static List<Errors.Tally> tallies(Job job) throws IOException {
    Program program = Programs.compile(job, Map.of());
    List<Errors.Tally> tallies = new ArrayList<>();
    SentRecords input = new SentRecords(Event.class);
    try (LocalRun run = new LocalRun(program, input, 100, 16, 1)) {
      for (int batch = 0; batch < 20; batch++) {
        input.clear();
        for (int i = 1; i <= 8; i++) {
          input.add(0, new Event(i % 3, 200L * batch + i));
        }
        tallies.addAll(run.run(input, false).errors().gates());
      }
    }
    return tallies;
  }

  /** Otherwise it would decide whether a job fails. */
  @Test
  void norDoesItChangeAnyStepsBalance() throws IOException {
    assertThat(tallies(everyStep(flaky())))
        .isNotEmpty()
        .isEqualTo(tallies(everyStep(value -> value)));
  }

  private static Job poisonBehindAFilter(UnaryOperator<Long> risk) {
    return Jobs.job(
        events ->
            events
                .map(Long.class, event -> risk.apply(event.timeMs()))
                .filter(timeMs -> timeMs % 200 == 7)
                .map(Long.class, timeMs -> 1 / (timeMs % 200 - 7))
                .output("out"));
  }

  @Test
  void norIfItKeepsTheFirstTryOfPoisonFromItsStep() throws IOException {
    Set<Long> tried = new HashSet<>();
    UnaryOperator<Long> failingOnce =
        value -> {
          if (tried.add(value)) {
            throw new IllegalStateException("the GPU is busy");
          }
          return value;
        };

    assertThat(tallies(poisonBehindAFilter(failingOnce)))
        .isNotEmpty()
        .isEqualTo(tallies(poisonBehindAFilter(value -> value)));
  }

  /** A held batch is run again until it passes, as on a cluster. */
  @Test
  void anOutageOfAnyLengthChangesNothingInAnyStep() {
    List<String> calm = rows(value -> value);
    int[] calls = {0};
    int[] holds = {0};
    UnaryOperator<Long> awayNowAndThen =
        value -> {
          if (++calls[0] % 1000 < 30) {
            throw new IllegalStateException("no server is up");
          }
          return value;
        };

    assertThat(rows(awayNowAndThen, held -> holds[0]++)).isEqualTo(calm);
    assertThat(holds[0]).isGreaterThan(10);
  }

  @Test
  void aResourceThatCannotBeOpenedFailsTheJobThoughItsFunctionCatchesThat() {
    Job job =
        (pipeline, options) -> {
          Supplier<AutoCloseable> model =
              pipeline.resource(
                  "model",
                  () -> {
                    throw new IllegalStateException("the GPU is busy");
                  });
          pipeline
              .source(Event.class)
              .map(
                  Boolean.class,
                  event -> {
                    try {
                      return model.get() != null;
                    } catch (RuntimeException e) {
                      return false;
                    }
                  })
              .output("out");
        };

    assertThatThrownBy(JobDriver.start(job, Event.class).send(Jobs.at(1))::runBatch)
        .isInstanceOf(JobFailedException.class)
        .hasMessageContaining("'model'");
  }
}

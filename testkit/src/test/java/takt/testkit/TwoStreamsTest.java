package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static takt.testkit.Jobs.at;

import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.KeyedStream;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.testkit.Jobs.Event;

class TwoStreamsTest {
  private static Stream<Long> copy(Stream<Long> numbers, String name) {
    return numbers
        .keyBy(number -> number)
        .map(StateSpec.of(name, Long.class), Long.class, (n, state, context) -> n);
  }

  /** Writes all numbers in the order in which one key sees them. */
  private static List<String> order(Function<Stream<Long>, Stream<Long>> steps) {
    JobDriver<Event> job =
        Jobs.start(
            events ->
                steps
                    .apply(events.map(Long.class, Event::timeMs))
                    .keyBy(any -> 0)
                    .aggregate(
                        StateSpec.of("order", String.class),
                        Aggregator.of(String.class, number -> " " + number, String::concat),
                        String.class,
                        (key, order) -> order)
                    .output("out"));
    return job.send(at(1, 2, 3, 4)).runBatch().take("out", String.class);
  }

  @Test
  void aUnionKeepsTheOrderOfTheInputAcrossStages() {
    assertThat(order(n -> copy(n.union(copy(copy(n.map(Long.class, x -> -x), "a"), "b")), "c")))
        .containsExactly(" 1 -1 2 -2 3 -3 4 -4");
  }

  @Test
  void twoInputsKeepTheOrderOfTheInputForTheStageAfter() {
    assertThat(
            order(
                n ->
                    n.keyBy(x -> x)
                        .connect(n.keyBy(x -> 100 * x))
                        .<Long, Long>flatMap(
                            StateSpec.of("s", Long.class),
                            Long.class,
                            (x, state, out) -> out.emit(x),
                            (x, state, out) -> out.emit(-x))))
        .containsExactly(" 1 -1 2 -2 3 -3 4 -4");
  }

  @Test
  void twoInputsNeedTheSameTypeOfKey() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                Jobs.start(
                    e -> {
                      KeyedStream<?, Event> texts = e.keyBy(String.class, Event::toString);
                      @SuppressWarnings("unchecked")
                      var disguised = (KeyedStream<Long, Event>) texts;
                      e.keyBy(Event::key).connect(disguised);
                    }))
        .withMessageContaining("same type of key");
  }

  @Test
  void anIterationSumsBothStreamsOfAUnion() {
    JobDriver<Event> job =
        Jobs.start(
            events -> {
              var loop = events.iterate("kept", 1, Long.class, 0L);
              var twice = loop.records().union(loop.records());
              loop.repeat(
                      2,
                      twice.sum(1, (event, sums) -> sums.add(0, event.timeMs())),
                      (model, sums, i) -> model + sums[0])
                  .output("out", Long.class, model -> model);
            });
    assertThat(job.send(at(1, 2)).endInput().take("out", Long.class)).containsExactly(6L, 12L);
  }
}

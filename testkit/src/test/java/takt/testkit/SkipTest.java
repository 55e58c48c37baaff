package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.tuple;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Aggregator;
import takt.api.Iteration;
import takt.api.Job;
import takt.api.StateSpec;
import takt.api.Timer;
import takt.api.Windows;
import takt.testkit.JobDriver.HeldException;
import takt.testkit.JobDriver.Reject;
import takt.testkit.Jobs.Event;

/** A held batch names what to skip, and that alone becomes a reject. */
class SkipTest {
  private static final long POISON = 13;

  private static final class CardRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private boolean throwsNow = true;

  private long unlessPoison(long value) {
    if (value == POISON && throwsNow) {
      throw new IllegalStateException("unlucky");
    }
    return value;
  }

  private static HeldException held(Runnable batch) {
    return catchThrowableOfType(HeldException.class, batch::run);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRecordIsRejectedBeforeItsFirstStageWhetherOrNotItWouldStillThrow(boolean stillThrows) {
    JobDriver<Event> job =
        Jobs.start(
            events -> {
              events.map(Long.class, Event::timeMs).output("first");
              events
                  .keyBy(Event::key)
                  .map(
                      StateSpec.of("sum", Long.class),
                      Long.class,
                      (event, sum, context) -> {
                        sum.set(sum.orElse(0L) + unlessPoison(event.timeMs()));
                        return sum.orElse(0L);
                      })
                  .output("sums");
            });
    HeldException held = held(job.sendTo(2, Jobs.at(1, POISON, 2))::runBatch);
    assertThat(held).hasMessageContainingAll("Stage 1", "partition 2, offset 1", "unlucky");
    throwsNow = stillThrows;

    job.skip(held.record()).sendTo(0, Jobs.at(0, 0)).runBatch();

    assertThat(job.take("first", Long.class)).containsExactly(0L, 0L, 1L, 2L);
    assertThat(job.take("sums", Long.class)).containsExactly(0L, 0L, 1L, 3L);
    assertThat(job.takeRejects())
        .extracting(Reject::partition, Reject::offset, Reject::reason)
        .containsExactly(tuple(2, 1L, "skipped by an operator"));
  }

  /** The keys differ only at their ends, and a long one does not fit a record's origin. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 2000})
  void aWindowIsFoundFromTheLaterStageThatThrows(int keyChars) {
    JobDriver<Event> job =
        Jobs.start(
            events ->
                events
                    .watermarks(Event::timeMs, Duration.ZERO)
                    .keyBy(String.class, event -> "k".repeat(keyChars) + event.key())
                    .window("w", Windows.tumbling(Jobs.SECOND), Event::timeMs)
                    .aggregate(Aggregator.sum(Event::key), Long.class, (key, window, sum) -> sum)
                    .<Long>flatMap(Long.class, (sum, out) -> out.emit(sum))
                    .keyBy(sum -> 0)
                    .map(
                        StateSpec.of("s", Long.class), Long.class, (sum, s, c) -> unlessPoison(sum))
                    .output("out"));
    job.send(new Event(12, 5), new Event(POISON, 5), new Event(14, 5));
    HeldException held = held(job::endInput);
    assertThat(held)
        .hasMessageContainingAll(
            "Stage 2", "window of the time 1000", keyChars < 100 ? "13\"" : "too long");

    job.skip(held.record()).endInput();

    assertThat(job.take("out", Long.class)).containsExactly(12L, 14L);
    assertThat(job.takeRejects()).extracting(Reject::offset).containsExactly(1000L);
  }

  /** The second timer is set at the end of the input, and so fires in a later round. */
  @ParameterizedTest
  @ValueSource(longs = {100, 50})
  void soIsATimer(long throwingAtMs) {
    JobDriver<Event> job =
        Jobs.start(
            events ->
                events
                    .watermarks(Event::timeMs, Duration.ZERO)
                    .keyBy(Event::key)
                    .<Long, Long>process(
                        StateSpec.of("s", Long.class),
                        Long.class,
                        (event, state, key) -> key.set(Timer.atEventTime(100)),
                        (timer, state, key) -> {
                          if (timer.timeMs() == throwingAtMs) {
                            key.emit(unlessPoison(key.key()));
                          } else if (timer.timeMs() == 100) {
                            key.set(Timer.atEventTime(50));
                          }
                        })
                    .output("out"));
    HeldException held = held(job.send(new Event(12, 5), new Event(POISON, 5))::endInput);
    assertThat(held).hasMessageContaining("the time " + throwingAtMs + " and the key 13");

    job.skip(held.record()).endInput();

    assertThat(job.take("out", Long.class)).containsExactly(12L);
    assertThat(job.takeRejects()).extracting(Reject::record).containsExactly("13");
  }

  @Test
  void aLoadedRecordIsRejectedInEveryIterationFromThenOn() {
    Job summing =
        (pipeline, options) -> {
          Iteration<Event, Long> loop =
              pipeline.source(Event.class).iterate("all", 1, Long.class, 0L);
          var totals =
              loop.records().sum(1, (event, sums) -> sums.add(0, unlessPoison(event.timeMs())));
          loop.repeat(2, totals, (model, sums, context) -> model + sums[0])
              .output("out", Long.class, model -> model);
        };
    JobDriver<Event> job = JobDriver.start(summing, Event.class).send(Jobs.at(1, POISON, 2));

    job.skip(held(job::endInput).record()).endInput();

    assertThat(job.take("out", Long.class)).containsExactly(3L, 6L);
    assertThat(job.takeRejects()).hasSize(2);
  }

  @Test
  void anUpgradeThatDeclaresTheExceptionNeedsNoSkip() {
    Job refusing =
        Jobs.job(
            events ->
                events
                    .map(
                        Long.class,
                        event -> {
                          throw new CardRefusedException();
                        })
                    .output("out"));
    JobDriver<Event> job = JobDriver.start(refusing, Event.class).runBatch();
    assertThat(held(job.send(Jobs.at(1))::runBatch)).hasMessageContaining("CardRefusedException");

    job.upgrade(
        (pipeline, options) -> {
          pipeline.rejectOn(CardRefusedException.class);
          refusing.define(pipeline, options);
        });

    assertThat(job.runBatch().takeRejects()).hasSize(1);
  }

  @Test
  void aSkipIsNoParameterThatCanBeSet() {
    JobDriver<Event> job = Jobs.start(events -> events.output("out"));

    assertThatThrownBy(() -> job.setParameter("skip:0:1", "true"))
        .hasMessageContaining("no parameter");
    assertThatThrownBy(() -> job.skip("0:-1")).hasMessageContaining("PARTITION:OFFSET");
  }

  @Test
  void aSkipStaysWithItsWindowWhenAnUpgradeReordersThem() {
    assertThat(soundResultsAfterASkipAndAnUpgradeTo("unlucky", "sound")).containsExactly(POISON);
    assertThat(soundResultsAfterASkipAndAnUpgradeTo("sound", "unlucky"))
        .as("the window that never threw")
        .containsExactly(POISON);
  }

  private List<Long> soundResultsAfterASkipAndAnUpgradeTo(String... order) {
    throwsNow = true;
    JobDriver<Event> job = JobDriver.start(windows("unlucky", "sound"), Event.class);
    job.send(new Event(POISON, 5)).runBatch();
    job.skip(held(job::endInput).record()).upgrade(windows(order));
    throwsNow = false;
    return job.endInput().take("sound", Long.class);
  }

  private Job windows(String... names) {
    return Jobs.job(
        events -> {
          var timed = events.watermarks(Event::timeMs, Duration.ZERO);
          for (String name : names) {
            timed
                .keyBy(Event::key)
                .window(name, Windows.tumbling(Jobs.SECOND), Event::timeMs)
                .aggregate(
                    Aggregator.sum(Event::key),
                    Long.class,
                    (key, window, sum) -> name.equals("unlucky") ? unlessPoison(sum) : sum)
                .output(name);
          }
        });
  }

  @Test
  void anAggregatesResultIsSkippedInEveryIteration() {
    JobDriver<Event> job = iteratingOverSums(Long.class, key -> key, this::unlessPoison);
    HeldException held = held(job.send(new Event(4750, POISON), new Event(1, 3))::endInput);
    assertThat(held).hasMessageContaining("unlucky");

    assertThat(held(job.skip(held.record())::endInput))
        .as("what holds the job after the skip")
        .isNull();
    assertThat(job.take("out", Long.class)).containsExactly(3L, 6L);
  }

  @Test
  void anIterationRejectsAnAggregatesResultWhateverItsKey() {
    LongUnaryOperator dividing = sum -> 5 / sum;
    var byText = iteratingOverSums(String.class, Long::toString, dividing);
    assertThat(byText.send(new Event(1, 0)).endInput().takeRejects()).hasSize(2);

    var byDecimal =
        iteratingOverSums(BigDecimal.class, key -> BigDecimal.valueOf(key, 2), dividing);
    assertThat(byDecimal.send(new Event(1, 0)).endInput().takeRejects()).hasSize(2);
  }

  private static <K> JobDriver<Event> iteratingOverSums(
      Class<K> type, LongFunction<K> key, LongUnaryOperator step) {
    return Jobs.start(
        events -> {
          Iteration<Long, Long> loop =
              events
                  .keyBy(type, event -> key.apply(event.key()))
                  .aggregate(
                      StateSpec.of("sum", Long.class),
                      Aggregator.sum(Event::timeMs),
                      Long.class,
                      (its, sum) -> sum)
                  .iterate("sums", 1, Long.class, 0L);
          var totals = loop.records().sum(1, (sum, sums) -> sums.add(0, step.applyAsLong(sum)));
          loop.repeat(2, totals, (model, sums, context) -> model + sums[0])
              .output("out", Long.class, model -> model);
        });
  }
}

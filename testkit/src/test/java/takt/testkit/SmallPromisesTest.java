package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.Parameter;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Tally;
import takt.api.Timer;
import takt.api.Windows;
import takt.runtime.Drops;
import takt.testkit.Jobs.Event;

/** Single sentences of the manual, and cases in which the driver must do what a cluster does. */
class SmallPromisesTest {
  private static Job counting(Duration expiry) {
    return Jobs.job(
        events ->
            events
                .keyBy(Event::key)
                .map(
                    StateSpec.of("count", Long.class).expiringAfter(expiry),
                    Long.class,
                    (event, count, context) -> {
                      count.set(count.orElse(0L) + 1);
                      return count.orElse(0L);
                    })
                .output("out"));
  }

  /** A cluster gives 1, 2, since its first checkpoint after an upgrade is a full one. */
  @Test
  void theDriverKeepsAKeyWhoseExpiryAnUpgradeMadeLonger() {
    JobDriver<Event> job = JobDriver.start(counting(Duration.ofMinutes(1)), Event.class);
    job.send(new Event(1, 0)).runBatch();
    job.upgrade(counting(Duration.ofDays(7)));
    job.advance(Duration.ofMinutes(5)).runBatch().runBatch();
    job.send(new Event(1, 0)).runBatch();

    assertThat(job.take("out", Long.class)).containsExactly(1L, 2L);
  }

  /** The watermark is Long.MIN_VALUE at first, and this timer means "after this batch's input". */
  @Test
  void aScanTakesWhatATimerAtTheFirstWatermarkEmits() {
    JobDriver<Event> job =
        Jobs.start(
            events ->
                events
                    .watermarks(Event::timeMs, Duration.ZERO)
                    .keyBy(Event::key)
                    .<Long, Long>process(
                        StateSpec.of("none", Long.class),
                        Long.class,
                        (event, state, key) -> key.set(Timer.atEventTime(key.watermarkMs())),
                        (timer, state, key) -> {
                          key.emit(1L);
                          key.emit(1L);
                        })
                    .keyBy(one -> 1)
                    .scan(
                        StateSpec.of("total", Long.class),
                        new Tally<Long, Long>(0L, (one, context) -> one, Long::sum),
                        Long.class,
                        (one, total) -> total)
                    .output("out"));
    job.send(new Event(1, 5)).runBatch();

    assertThat(job.take("out", Long.class)).containsExactly(1L, 2L);
  }

  record Amount(long timeMs, long amount) {}

  /**
   * "A built-in sum fails the job if its whole lies beyond 64 bits, whatever it was on the way."
   */
  @Test
  void aSumInPanesMayOverflowOnTheWay() {
    Job sums =
        (pipeline, options) ->
            pipeline
                .source(Amount.class)
                .watermarks(Amount::timeMs, Duration.ofHours(1))
                .keyBy(each -> 1)
                .window(
                    "w",
                    Windows.sliding(Duration.ofSeconds(4), Duration.ofSeconds(1)),
                    Amount::timeMs)
                .aggregate(Aggregator.sum(Amount::amount), Long.class, (k, w, sum) -> sum)
                .output("out");
    long big = Long.MAX_VALUE / 4 * 3;
    JobDriver<Amount> job = JobDriver.start(sums, Amount.class);
    // No window's sum is further from zero than big.
    job.send(
        new Amount(0, -big), new Amount(1000, big), new Amount(2000, big), new Amount(3000, -big));

    assertThat(job.endInput().take("out", Long.class)).hasSize(7);
  }

  /** "Allowed with --drop NAME: removing a state, window or join". */
  @Test
  void aJoinIsDroppedByItsName() {
    Job joining =
        Jobs.job(
            events -> {
              Stream<Event> timed = events.watermarks(Event::timeMs, Duration.ZERO);
              timed
                  .keyBy(Event::key)
                  .connect(timed.keyBy(Event::key))
                  .join(
                      "pairs",
                      Event::timeMs,
                      Event::timeMs,
                      Duration.ZERO,
                      Duration.ZERO,
                      Event.class,
                      (a, b) -> a)
                  .output("out");
            });
    JobDriver.of(joining, Event.class)
        .option(Drops.OPTION, "pairs,pairs-late")
        .start()
        .upgrade(Jobs.job(events -> events.watermarks(Event::timeMs, Duration.ZERO).output("out")));
  }

  record Tiers(Map<Long, String> byLimit) {}

  /** "A map ... is read back in their order." */
  @Test
  void aParametersMapIsInTheOrderOfItsKeys() {
    JobDriver<Event> job = JobDriver.start(showing(new Tiers(Map.of())), Event.class);
    job.setParameter("tiers", "{\"by_limit\": {\"100\": \"high\", \"20\": \"low\"}}");

    assertThat(job.send(new Event(1, 0)).runBatch().take("out", String.class))
        .containsExactly("{20=low, 100=high}");
  }

  @Test
  void soIsTheMapThatAParameterStartsWith() {
    Map<Long, String> backwards = new TreeMap<>(Comparator.reverseOrder());
    backwards.putAll(Map.of(20L, "low", 100L, "high"));
    JobDriver<Event> job = JobDriver.start(showing(new Tiers(backwards)), Event.class);

    assertThat(job.send(new Event(1, 0)).runBatch().take("out", String.class))
        .containsExactly("{20=low, 100=high}");
  }

  private static Job showing(Tiers initial) {
    return (pipeline, options) -> {
      Parameter<Tiers> tiers = pipeline.parameter("tiers", Tiers.class, initial);
      pipeline
          .source(Event.class)
          .map(String.class, (event, context) -> context.get(tiers).byLimit().toString())
          .output("out");
    };
  }

  record Narrow(long key) {}

  record Wide(long key, Long timeMs) {}

  /** "A column is null in the batches that ran without it." */
  @Test
  void theDriverShowsAnAddedColumnAsNullInOlderRows() {
    JobDriver<Event> job =
        Jobs.start(events -> events.map(Narrow.class, e -> new Narrow(e.key())).output("out"));
    job.send(new Event(1, 5)).runBatch();
    job.upgrade(
        Jobs.job(
            events -> events.map(Wide.class, e -> new Wide(e.key(), e.timeMs())).output("out")));

    assertThat(job.send(new Event(2, 6)).runBatch().take("out", Wide.class))
        .containsExactly(new Wide(1, null), new Wide(2, 6L));
  }

  /** A cluster takes the batch back before it tries again. */
  @Test
  void theDriverCountsNothingTwiceWhenABatchIsTriedAgain() {
    AtomicBoolean away = new AtomicBoolean(true);
    Job counting =
        Jobs.job(
            events ->
                events
                    .keyBy(Event::key)
                    .map(
                        StateSpec.of("count", Long.class),
                        Long.class,
                        (event, count, context) -> {
                          if (event.timeMs() == 2 && away.get()) {
                            throw new UncheckedIOException(new IOException("away"));
                          }
                          count.set(count.orElse(0L) + 1);
                          return count.orElse(0L);
                        })
                    .output("out"));
    JobDriver<Event> job = JobDriver.of(counting, Event.class).withoutCrashes().start();
    job.send(new Event(1, 1), new Event(1, 2));
    assertThatThrownBy(job::runBatch).isInstanceOf(UncheckedIOException.class);
    away.set(false);

    assertThat(job.runBatch().take("out", Long.class)).containsExactly(1L, 2L);
  }
}

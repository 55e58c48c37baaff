package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Windows;

/** An aggregator that is not inAnyOrder must see a key's records as one loop over the log would. */
class MergeOrderTest {
  record Event(long timeMs, boolean refund, String status) {}

  /** Associative, and not commutative, as "the latest value" and "the list of all" are. */
  private static final Aggregator<Event, String> IN_ORDER =
      Aggregator.of(String.class, Event::status, (earlier, later) -> earlier + later);

  private static final Aggregator<Event, String> LATEST =
      Aggregator.of(String.class, Event::status, (earlier, later) -> later);

  private static final Event[] SALE_REFUND_SALE = {
    new Event(1, false, "a"), new Event(2, true, "b"), new Event(3, false, "c")
  };

  private static Stream<Event> splitAndUnite(Stream<Event> all) {
    return all.filter(each -> !each.refund()).union(all.filter(Event::refund));
  }

  private static List<String> run(Job job, boolean oneBatch, Event... events) {
    JobDriver<Event> driver = JobDriver.start(job, Event.class);
    for (Event event : events) {
      driver.send(event);
      if (!oneBatch) {
        driver.runBatch();
      }
    }
    return driver.endInput().take("out", String.class);
  }

  @Test
  void theLatestValueAfterAUnionIsTheLatest() {
    Job job =
        (pipeline, options) ->
            splitAndUnite(pipeline.source(Event.class))
                .keyBy(event -> 1)
                .aggregate(StateSpec.of("latest", String.class), LATEST, String.class, (k, v) -> v)
                .output("out");
    assertThat(run(job, true, SALE_REFUND_SALE)).containsExactly("c");
  }

  @Test
  void aTumblingWindowAfterAUnionKeepsTheLogsOrder() {
    Job job =
        (pipeline, options) ->
            splitAndUnite(pipeline.source(Event.class).watermarks(Event::timeMs, Duration.ZERO))
                .keyBy(event -> 1)
                .window("w", Windows.tumbling(Duration.ofMinutes(1)), Event::timeMs)
                .aggregate(IN_ORDER, String.class, (k, w, v) -> v)
                .output("out");
    assertThat(run(job, false, SALE_REFUND_SALE)).containsExactly("abc");
    assertThat(run(job, true, SALE_REFUND_SALE)).containsExactly("abc");
  }

  /** The log's order is abc and the times' order is bac. */
  private static final Event[] ONE_OUT_OF_ORDER = {
    new Event(1100, false, "a"), new Event(900, false, "b"), new Event(1200, false, "c")
  };

  private static Job windowed(Windows windows) {
    return (pipeline, options) ->
        pipeline
            .source(Event.class)
            .watermarks(Event::timeMs, Duration.ofSeconds(5))
            .keyBy(event -> 1)
            .window("w", windows, Event::timeMs)
            .aggregate(IN_ORDER, String.class, (k, w, v) -> v)
            .filter(value -> value.length() == 3)
            .output("out");
  }

  @Test
  void aSlidingWindowWithoutPanesKeepsTheLogsOrder() {
    Job job = windowed(Windows.sliding(Duration.ofSeconds(2), Duration.ofSeconds(1)));
    assertThat(run(job, false, ONE_OUT_OF_ORDER)).containsExactly("abc");
    assertThat(run(job, true, ONE_OUT_OF_ORDER)).containsExactly("abc");
  }

  @Test
  void oneSessionKeepsTheLogsOrder() {
    Job job = windowed(Windows.sessions(Duration.ofSeconds(1)));
    assertThat(run(job, false, ONE_OUT_OF_ORDER)).containsExactly("abc");
    assertThat(run(job, true, ONE_OUT_OF_ORDER)).containsExactly("abc");
  }
}

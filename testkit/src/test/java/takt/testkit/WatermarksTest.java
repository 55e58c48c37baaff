package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static takt.testkit.Jobs.SECOND;
import static takt.testkit.Jobs.at;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Timer;
import takt.api.Windows;
import takt.testkit.Jobs.Count;
import takt.testkit.Jobs.Event;

class WatermarksTest {
  private static final Duration IDLE = Duration.ofSeconds(10);

  /** Writes the watermark in every batch. */
  private final JobDriver<Event> job =
      Jobs.start(
          events ->
              events
                  .watermarks(Event::timeMs, SECOND, IDLE)
                  .keyBy(Event::key)
                  .<Long, Long>process(
                      StateSpec.of("s", Long.class),
                      Long.class,
                      (event, state, key) -> key.set(Timer.atClock(0)),
                      (timer, state, key) -> {
                        key.emit(key.watermarkMs());
                        key.set(timer);
                      })
                  .output("out"));

  /** The watermark that the next batch ends with. */
  private long runBatch() {
    List<Long> seen = job.runBatch().runBatch().take("out", Long.class);
    return seen.get(seen.size() - 1);
  }

  @Test
  void aBatchUsesTheWatermarkThatTheOneBeforeEndedWith() {
    job.send(at(5000, 5000, 5000)).runBatch().send(at(5800)).runBatch().runBatch();
    assertThat(job.take("out", Long.class)).containsExactly(Long.MIN_VALUE, 4000L, 4800L);
  }

  @Test
  void theSlowestPartitionHoldsItBackUntilItIsIdle() {
    job.sendTo(0, at(5000, 5000, 5000)).sendTo(700, at(9000, 9000, 9000));
    assertThat(runBatch()).isEqualTo(4000);
    job.advance(Duration.ofSeconds(9)).sendTo(700, at(9500));
    assertThat(runBatch()).isEqualTo(4000);
    job.advance(SECOND);
    assertThat(runBatch()).isEqualTo(8500);
  }

  @Test
  void itStopsAtTheFastestPartitionWhenAllAreIdleAndNeverFalls() {
    job.sendTo(0, at(5000, 5000, 5000)).sendTo(1, at(9000, 9000, 9000)).advance(IDLE);
    assertThat(runBatch()).isEqualTo(8000);
    job.sendTo(0, at(5100));
    assertThat(runBatch()).isEqualTo(8000);
  }

  @Test
  void aFarFutureTimeDoesNotPushItEvenInTheOnlyPartition() {
    job.send(at(Long.MAX_VALUE));
    assertThat(runBatch()).isEqualTo(Long.MIN_VALUE);
    job.send(at(5000, 5000, 5000));
    assertThat(runBatch()).isEqualTo(4000);
    job.send(at(60_000));
    assertThat(runBatch()).isEqualTo(4000);
    job.send(at(Long.MAX_VALUE, 5500, Long.MIN_VALUE, Long.MAX_VALUE)).advance(IDLE);
    assertThat(runBatch()).isEqualTo(4500);
  }

  @Test
  void aLeapCountsOnceThreeRecordsInARowAgree() {
    job.send(at(5000, 5000, 5000, 90_000, 80_000));
    assertThat(runBatch()).isEqualTo(4000);
    job.send(at(85_000));
    assertThat(runBatch()).isEqualTo(79_000);
  }

  @Test
  void aPartitionThatLeaptByMistakeComesBack() {
    job.sendTo(0, at(5000, 5000, 5000)).sendTo(1, at(99_000, 99_000, 99_000)).runBatch();
    job.sendTo(1, at(6000, 6000, 6000)).advance(IDLE);
    assertThat(runBatch()).isEqualTo(5000);
  }

  @Test
  void oneRecordIsEnoughWhenTheClockHasMovedAsFar() {
    job.send(at(5000, 5000, 5000)).advance(Duration.ofSeconds(8)).send(at(13_000));
    assertThat(runBatch()).isEqualTo(12_000);
  }

  @Test
  void mistakesInTheDefinitionAreRefused() {
    refused(
        e -> e.watermarks(Event::timeMs, SECOND).watermarks(Event::timeMs, SECOND),
        "one watermark");
    refused(e -> e.watermarks(Event::timeMs, SECOND.negated()), "lag is -1000 ms");
    refused(
        e -> Jobs.count(e.keyBy(Event::key).window("w", Windows.tumbling(SECOND), Event::timeMs)),
        "call Stream.watermarks");
    refused(
        e ->
            Jobs.count(e.keyBy(Event::key).windowOnClock("w", Windows.tumbling(SECOND)))
                .watermarks(Count::endMs, SECOND),
        "before keyBy");
    refused(
        e -> e.keyBy(Event::key).windowOnClock("w", Windows.tumbling(SECOND)), "call aggregate");
    refused(
        e -> e.watermarks(Event::timeMs, SECOND).iterate("kept", 1, Long.class, 0L),
        "no watermarks");
    refused(e -> Windows.sliding(Duration.ofDays(1), SECOND), "1 to 10000 slides");
  }

  private static void refused(Consumer<Stream<Event>> body, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Jobs.start(body))
        .withMessageContaining(message);
  }
}

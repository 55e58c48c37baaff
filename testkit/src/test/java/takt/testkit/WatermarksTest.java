package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static takt.testkit.Jobs.SECOND;
import static takt.testkit.Jobs.at;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Timer;
import takt.api.Windows;
import takt.testkit.Jobs.Count;
import takt.testkit.Jobs.Event;

class WatermarksTest {
  private static final Duration IDLE = Duration.ofSeconds(10);
  private static final Instant START = Instant.parse("2026-06-01T00:00:00Z");
  private static final long YEAR_2099_MS = Instant.parse("2099-01-01T00:00:00Z").toEpochMilli();
  private static final long HOUR_MS = 3_600_000;

  /** Writes the watermark in every batch. */
  private final JobDriver<Event> job =
      JobDriver.of(
              Jobs.job(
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
                          .output("out")),
              Event.class)
          .startTime(START)
          .start();

  /** The watermark once the next batch has run and this much time has passed. */
  private long after(Duration time) {
    List<Long> seen = job.advance(time).runBatch().take("out", Long.class);
    return seen.get(seen.size() - 1);
  }

  private static Event[] run(long firstMs, long stepMs, int count) {
    return at(LongStream.range(0, count).map(i -> firstMs + i * stepMs).toArray());
  }

  @Test
  void aBatchUsesTheWatermarkThatTheOneBeforeEndedWith() {
    job.send(at(5000, 5000));
    assertThat(after(SECOND)).isEqualTo(4000);
    job.send(at(5800)).runBatch().runBatch();
    assertThat(job.take("out", Long.class)).containsExactly(4000L, 4800L);
  }

  @Test
  void theSlowestPartitionHoldsItBackUntilItIsIdle() {
    job.sendTo(0, at(5000, 5000)).sendTo(1, at(9000, 9000));
    assertThat(after(SECOND)).isEqualTo(4000);
    job.advance(Duration.ofMillis(3400)).sendTo(1, at(9200));
    job.advance(Duration.ofMillis(4500)).sendTo(1, at(9500));
    assertThat(after(Duration.ZERO)).isEqualTo(4000);
    assertThat(after(SECOND)).isEqualTo(8500);
  }

  @Test
  void aHighPartitionHoldsItBackOnceTheSilentOnesAreIdle() {
    for (int second = 0; second < 12; second++) {
      job.sendTo(0, at(9000, 9000)).sendTo(700, at(5000, 5000)).advance(SECOND);
    }
    assertThat(after(SECOND)).isEqualTo(4000);
    assertThat(after(IDLE)).isEqualTo(8000);
  }

  @Test
  void itStopsAtTheFastestPartitionWhenAllAreIdleAndNeverFalls() {
    job.sendTo(0, at(5000, 5000)).sendTo(1, at(9000, 9000));
    assertThat(after(IDLE)).isEqualTo(8000);
    job.sendTo(0, at(5100));
    assertThat(after(SECOND)).isEqualTo(8000);
  }

  @Test
  void wrongTimesThatLaterRecordsContradictMoveNothing() {
    job.send(at(5000, 5000)).advance(SECOND);
    long rightMs = 5000;
    for (long wrongMs : new long[] {60_000, HOUR_MS, 1_000_000_000_000L, Long.MAX_VALUE - 99}) {
      job.send(run(wrongMs, 1, 50)).advance(Duration.ofMillis(500));
      job.send(at(++rightMs));
      assertThat(after(IDLE.multipliedBy(2))).isEqualTo(rightMs - 1000);
      job.send(run(rightMs + 1, 1, 10));
      rightMs += 10;
    }
  }

  @Test
  void noNumberOfTimesFarInTheFutureMovesIt() {
    job.send(at(5000, 5000)).advance(SECOND);
    for (int second = 0; second < 15; second++) {
      job.send(run(YEAR_2099_MS + 1000L * second, 10, 100)).advance(SECOND);
    }
    assertThat(after(SECOND)).isEqualTo(4000);
    job.send(run(6000, 100, 11));
    assertThat(after(Duration.ZERO)).isEqualTo(6000);
  }

  @Test
  void wrongFirstRecordsMoveNothing() {
    job.send(run(YEAR_2099_MS, 1, 5));
    assertThat(after(IDLE.multipliedBy(2))).isEqualTo(Long.MIN_VALUE);
    job.send(at(5000, 5000));
    assertThat(after(SECOND)).isEqualTo(4000);
  }

  @Test
  void aWrongTimeZoneMovesNothingInASparseLiveStream() {
    long nowMs = START.toEpochMilli();
    job.send(at(nowMs, nowMs)).advance(SECOND).send(run(nowMs + HOUR_MS, 1, 3));
    assertThat(after(Duration.ofMinutes(1))).isEqualTo(nowMs - 1000);
  }

  @Test
  void noWrongTimesPutALiveStreamsWatermarkPastThePresentLessTheLag() {
    Random random = new Random(1);
    long nowMs = START.toEpochMilli();
    job.send(at(nowMs, nowMs));
    for (int round = 0; round < 40; round++) {
      long aheadMs = 1L << random.nextInt(36);
      int count = random.nextBoolean() ? 3 : 300;
      job.sendTo(random.nextInt(3), run(nowMs + aheadMs, 1L << random.nextInt(18), count));
      long quietMs = 100L * random.nextInt(1, 150);
      // Two more batches run than the time needs, and the last fires by the one before it.
      nowMs += quietMs + 200;
      assertThat(after(Duration.ofMillis(quietMs))).isLessThanOrEqualTo(nowMs - 1100);
    }
  }

  @Test
  void aWrongStartOfOnePartitionDoesNotDateTheJob() {
    long nowMs = START.toEpochMilli();
    job.sendTo(0, at(nowMs)).sendTo(1, run(nowMs + HOUR_MS, 1, 3)).advance(SECOND.dividedBy(2));
    job.sendTo(0, at(nowMs + 500));
    assertThat(after(Duration.ofMinutes(1))).isLessThanOrEqualTo(nowMs + 60_000);
  }

  @Test
  void aSparseLiveStreamMovesItAtOnceAfterWrongTimes() {
    long nowMs = START.toEpochMilli();
    job.send(at(nowMs, nowMs)).advance(SECOND).send(run(nowMs + 90_000, 1, 3));
    assertThat(after(Duration.ofMillis(58_700))).isEqualTo(nowMs - 1000);
    job.send(at(nowMs + 60_000));
    assertThat(after(Duration.ofMillis(100))).isEqualTo(nowMs + 59_000);
  }

  @Test
  void aStreamThatIsDatedInTheFutureWaitsForItsTime() {
    long firstMs = START.toEpochMilli() + 70_000;
    job.send(run(firstMs, 1, 300));
    assertThat(after(Duration.ofSeconds(69))).isEqualTo(Long.MIN_VALUE);
    assertThat(after(SECOND.multipliedBy(2))).isEqualTo(firstMs + 299 - 1000);
  }

  @Test
  void firstRecordsThatAllLieAheadOfTheirArrivalMakeNoLaterOneLate() {
    job.send(run(START.toEpochMilli() + HOUR_MS, 1, 300));
    assertThat(after(Duration.ofMinutes(1))).isEqualTo(Long.MIN_VALUE);
    job.send(run(5000, 1, 20));
    assertThat(after(SECOND)).isEqualTo(4019);
  }

  @Test
  void aPartitionWhoseClockIsAheadHoldsTheOthersOnlyForTheIdleTime() {
    for (long timeMs = 0; timeMs < 12_000; timeMs += 1000) {
      job.sendTo(0, at(timeMs)).sendTo(1, at(START.toEpochMilli() + HOUR_MS + timeMs));
      job.advance(SECOND);
    }
    assertThat(after(Duration.ZERO)).isEqualTo(10_000);
  }

  @Test
  void aFewWrongTimesInOldDataWaitForTheirWholeSize() {
    job.send(run(0, 10, 500)).advance(SECOND);
    long rightMs = 4990;
    for (int count : new int[] {1, 3, 50}) {
      job.send(run(rightMs + 120_000, 10, count));
      assertThat(after(Duration.ofSeconds(100))).isEqualTo(rightMs - 1000);
      job.send(run(rightMs + 10, 10, 100)).runBatch();
      rightMs += 1000;
    }
    job.send(at(rightMs + 60_000));
    assertThat(after(Duration.ofMinutes(1))).isEqualTo(rightMs + 59_000);
  }

  @Test
  void aSparseStreamOfOldDataKeepsItsPaceButDoubtsAWiderStep() {
    job.send(at(0)).advance(SECOND);
    for (int minute = 1; minute <= 30; minute++) {
      job.send(at(minute * 60_000L));
      assertThat(after(SECOND)).isEqualTo(minute * 60_000L - 1000);
    }
    job.send(run(2 * HOUR_MS, 1, 3));
    assertThat(after(Duration.ofMinutes(2))).isEqualTo(30 * 60_000 - 1000);
    job.send(at(31 * 60_000));
    assertThat(after(SECOND)).isEqualTo(31 * 60_000 - 1000);
  }

  @Test
  void eachRecordOfASparseStreamMovesIt() {
    job.send(at(0)).advance(SECOND);
    for (long timeMs = 60_000; timeMs < 400_000; timeMs += 60_000) {
      job.send(at(timeMs));
      assertThat(after(SECOND)).isEqualTo(timeMs - 1000);
    }
  }

  @Test
  void stepsThatAreUsualForAPartitionWaitOneSecondHoweverLong() {
    job.send(run(0, 24 * HOUR_MS, 40));
    assertThat(after(SECOND)).isEqualTo(39 * 24 * HOUR_MS - 1000);
    job.send(at(40 * 24 * HOUR_MS));
    assertThat(after(SECOND)).isEqualTo(40 * 24 * HOUR_MS - 1000);
  }

  @Test
  void aLongGapInADenseStreamCountsAfterTenSecondsDespiteOutliers() {
    long resumedMs = 1000 * HOUR_MS;
    job.send(at(5000, 5000)).advance(SECOND);
    for (int i = 0; i < 20; i++) {
      job.send(at(YEAR_2099_MS, 0, 5000)).send(run(resumedMs + 20L * i, 1, 20));
    }
    assertThat(after(Duration.ofSeconds(9))).isEqualTo(4000);
    assertThat(after(SECOND)).isEqualTo(resumedMs + 399 - 1000);
  }

  @Test
  void aPartitionThatLeaptByMistakeComesBack() {
    job.sendTo(0, at(5000, 5000)).sendTo(1, at(99_000, 99_000)).advance(SECOND);
    job.sendTo(1, at(6000, 6000, 6000));
    assertThat(after(IDLE)).isEqualTo(5000);
  }

  @Test
  void aRecordCountsAtOnceWhenTheClockHasMovedAsFar() {
    job.send(at(5000, 5000)).advance(Duration.ofSeconds(8)).send(at(13_000));
    assertThat(after(Duration.ZERO)).isEqualTo(12_000);
  }

  @Test
  void aPartitionOfOldDataThatRejoinsNearItHoldsNothingUp() {
    job.sendTo(1, run(0, 1, 1000)).sendTo(0, run(0, 1000, 3600));
    assertThat(after(IDLE.multipliedBy(3))).isEqualTo(HOUR_MS - 2000);

    // Its leap is outnumbered, and would wait an hour. Its records lie further apart than the lag.
    for (long timeMs = HOUR_MS; timeMs < HOUR_MS + 30_000; timeMs += 3000) {
      job.sendTo(0, at(timeMs)).sendTo(1, at(timeMs));
      assertThat(after(Duration.ofMillis(2900))).isEqualTo(timeMs - 1000);
    }
  }

  @Test
  void aPartitionThatLeapsFarPastItHoldsItAtItsFront() {
    job.sendTo(1, run(10_000, 1, 1000)).sendTo(0, run(10_000, 1, 1000));
    assertThat(after(IDLE.multipliedBy(3))).isEqualTo(9999);

    job.sendTo(0, run(11_000, 1000, 3600)).sendTo(1, at(HOUR_MS));
    assertThat(after(IDLE.dividedBy(2))).isEqualTo(9999);
  }

  record Large(long timeMs, long[] payload) {}

  @Test
  void aLateRecordThatIsTooLargeToShuffleIsRejected() {
    JobDriver<Event> large =
        Jobs.start(
            events ->
                Jobs.count(
                        events
                            .watermarks(Event::timeMs, SECOND)
                            .map(Large.class, event -> new Large(event.timeMs(), new long[1 << 20]))
                            .keyBy(Long.class, record -> 1L)
                            .window("w", Windows.tumbling(SECOND), Large::timeMs))
                    .output("out"));
    large.send(at(5000, 5000)).advance(IDLE.multipliedBy(3)).send(at(0)).endInput();

    assertThat(large.take("out", Jobs.Count.class))
        .containsExactly(new Jobs.Count(1, 5000, 6000, 2));
    assertThat(large.takeRejects()).singleElement().asString().contains("late, and is over 8 MB");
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

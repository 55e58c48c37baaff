package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.api.Stream;
import takt.api.Windows;
import takt.runtime.Drops;
import takt.testkit.Jobs.Event;

/**
 * Old data, a hundred records a batch, in which a few carry the time at which they were exported.
 */
class WrongTimesInOldDataTest {
  record Late(long timeMs) {}

  private static final Instant NOW = Instant.parse("2024-06-01T00:00:00Z");
  private static final long WRONG_MS = NOW.minus(Duration.ofDays(1)).toEpochMilli();

  private final JobDriver<Event> job =
      JobDriver.of(Jobs.counting(Windows.tumbling(Duration.ofSeconds(1))), Event.class)
          .startTime(NOW)
          .withoutCrashes()
          .start();

  private long rightMs = NOW.minus(Duration.ofDays(30)).toEpochMilli();

  private void sendRight(int count) {
    for (int i = 1; i <= count; i++) {
      job.send(new Event(1, rightMs++));
      if (i % 100 == 0) {
        job.runBatch();
      }
    }
  }

  private void sendWrong(int count) {
    for (int i = 0; i < count; i++) {
      job.send(new Event(1, WRONG_MS));
    }
  }

  private int lateOfTheNext(int count) {
    sendRight(count);
    return job.endInput().take("w-late", Late.class).size();
  }

  @Test
  void aHundredInARowAndAPauseOfTenSeconds() {
    sendRight(10_000);
    sendWrong(100);
    job.advance(Duration.ofSeconds(11));
    assertThat(lateOfTheNext(10_000)).isZero();
  }

  @Test
  void theFirstTwoRecordsAndAPauseOfASecond() {
    sendWrong(2);
    job.advance(Duration.ofSeconds(1));
    assertThat(lateOfTheNext(10_000)).isZero();
  }

  @Test
  void oneAmongTheFirstTenAndAPauseOfTenSeconds() {
    sendRight(5);
    job.advance(Duration.ofSeconds(1));
    job.send(new Event(1, rightMs + 3_600_000));
    job.advance(Duration.ofSeconds(11));
    assertThat(lateOfTheNext(10_000)).isZero();
  }

  /** "Allowed with --drop NAME: ... source for the watermarks", and what is added starts empty. */
  @Test
  void droppingTheWatermarksAndAddingThemAgainMendsIt() {
    Job counting = Jobs.counting(Windows.tumbling(Duration.ofSeconds(1)));
    JobDriver<Event> mended =
        JobDriver.of(counting, Event.class)
            .startTime(NOW)
            .option(Drops.OPTION, "source,w,w-late,out")
            .withoutCrashes()
            .start();
    mended.send(new Event(1, WRONG_MS), new Event(1, WRONG_MS)).advance(Duration.ofDays(1));
    mended.upgrade(Jobs.job(events -> events.output("plain"))).runBatch();
    mended.upgrade(
        (pipeline, options) -> {
          Stream<Event> events = pipeline.source(Event.class);
          events.output("plain");
          Jobs.count(
                  events
                      .watermarks(Event::timeMs, Jobs.SECOND)
                      .keyBy(Event::key)
                      .window("w", Windows.tumbling(Jobs.SECOND), Event::timeMs))
              .output("out");
        });
    mended.send(new Event(1, rightMs)).endInput();

    assertThat(mended.take("w-late", Late.class)).isEmpty();
  }

  @Test
  void thousandsInARowAndAPauseOfAnHour() {
    sendRight(10_000);
    sendWrong(3000);
    job.advance(Duration.ofHours(1));
    assertThat(lateOfTheNext(10_000)).isZero();
  }

  @Test
  void someThatStepAsASparseStreamWould() {
    sendRight(10_000);
    for (int hour = 1; hour <= 8; hour++) {
      job.send(new Event(1, rightMs + hour * 3_600_000L));
    }
    job.advance(Duration.ofMinutes(1));
    assertThat(lateOfTheNext(10_000)).isZero();
  }

  @Test
  void theFirstRecordsAndThenRightOnesOneByOne() {
    sendWrong(200);
    job.advance(Duration.ofMinutes(1));
    for (int i = 0; i < 5; i++) {
      sendRight(1);
      job.advance(Duration.ofSeconds(2));
    }
    assertThat(lateOfTheNext(10_000)).isZero();
  }

  @Test
  void theOnlyRecordsOfAnotherPartitionAndAPause() {
    job.sendTo(1, new Event(1, WRONG_MS), new Event(1, WRONG_MS));
    sendRight(10_000);
    job.advance(Duration.ofMinutes(1));
    assertThat(lateOfTheNext(10_000)).isZero();
  }

  @Test
  void aTrueGapCountsOnceRecordsHaveKeptComingForTenSeconds() {
    sendRight(20_000);
    rightMs += Duration.ofDays(1).toMillis();
    long resumedMs = rightMs;
    sendRight(10_300);

    assertThat(job.take("out", Jobs.Count.class)).anyMatch(count -> count.startMs() == resumedMs);
  }

  @Test
  void strayOldTimesInOnePartitionAfterAnotherDoNotKeepTheWatermarkFromBeginning() {
    long placeholderMs = Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();
    for (int batch = 0; batch < 200; batch++, rightMs += 100) {
      for (int partition = 0; partition < 4; partition++) {
        job.sendTo(partition, new Event(1, rightMs), new Event(1, rightMs + 1));
      }
      job.sendTo(batch % 4, new Event(2, placeholderMs)).runBatch();
    }

    assertThat(job.take("out", Jobs.Count.class)).hasSizeGreaterThan(15);
  }

  @Test
  void norDoStraysInARowAmongManyPartitions() {
    long placeholderMs = Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();
    JobDriver<Event> minutes =
        JobDriver.of(Jobs.counting(Windows.tumbling(Duration.ofMinutes(1))), Event.class)
            .startTime(NOW)
            .withoutCrashes()
            .start();
    Random random = new Random(1);
    for (int batch = 0; batch < 900; batch++, rightMs += 100) {
      for (int i = 0; i < 4 * 64; i++) {
        minutes.sendTo(i % 64, new Event(1, random.nextInt(9) == 0 ? placeholderMs : rightMs));
      }
      minutes.runBatch();
    }

    assertThat(minutes.take("out", Jobs.Count.class))
        .anyMatch(count -> count.startMs() > placeholderMs);
  }

  @Test
  void firstRecordsOnBothSidesOfAPauseAndThenRightOnesOneByOne() {
    sendWrong(200);
    job.advance(Duration.ofMinutes(1));
    job.send(new Event(1, WRONG_MS + 1)).advance(Duration.ofSeconds(2));
    for (int i = 0; i < 5; i++) {
      sendRight(1);
      job.advance(Duration.ofSeconds(2));
    }
    assertThat(lateOfTheNext(10_000)).isZero();
  }

  /** Wrong first times move for 11 s and close no window. Right ones then take the front back. */
  private JobDriver<Event> minutesAfterAWrongStart(long... rightTimesMs) {
    JobDriver<Event> minutes =
        JobDriver.of(Jobs.counting(Windows.tumbling(Duration.ofMinutes(1))), Event.class)
            .startTime(NOW)
            .start();
    for (int batch = 0; batch < 110; batch++) {
      minutes.send(new Event(1, WRONG_MS + 100L * batch)).runBatch();
    }
    return minutes.send(Jobs.at(rightTimesMs)).runBatch();
  }

  private int lateOfOneMore(JobDriver<Event> minutes) {
    minutes.runBatch().runBatch().send(new Event(1, rightMs + 5000));
    return minutes.endInput().take("w-late", Late.class).size();
  }

  @Test
  void aStragglerDoesNotSendAFrontBackToWrongTimes() {
    assertThat(lateOfOneMore(minutesAfterAWrongStart(rightMs + 2000, rightMs + 2000, rightMs)))
        .isZero();
  }

  @Test
  void norDoesOneMoreWrongTimeOnceRightOnesHaveClosedAWindow() {
    JobDriver<Event> minutes =
        minutesAfterAWrongStart(rightMs - 1, rightMs + 3000, rightMs + 3000, rightMs + 3000);
    minutes.runBatch().send(new Event(1, rightMs + 3000)).runBatch();
    minutes.send(new Event(1, WRONG_MS + 11_000));

    assertThat(lateOfOneMore(minutes)).isZero();
  }

  /** They are just what a stream that begins then looks like, and they close a window. */
  @Test
  void afterFirstRecordsThatSpanAWindowAndAPauseTheLateOutputHasAllOthers() {
    sendWrong(2);
    job.send(new Event(1, WRONG_MS + 5000)).advance(Duration.ofSeconds(5));
    assertThat(lateOfTheNext(100)).isEqualTo(100);
  }
}

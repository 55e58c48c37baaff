package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static takt.testkit.Jobs.SECOND;
import static takt.testkit.Jobs.at;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.Windows;
import takt.runtime.Programs;
import takt.testkit.JobDriver.Reject;
import takt.testkit.Jobs.Count;
import takt.testkit.Jobs.Event;

class WindowsTest {
  private static final Duration TEN = Duration.ofSeconds(10);

  record Late(long batch, long offset, long timeMs, String record) {}

  private static JobDriver<Event> start(Windows windows) {
    return JobDriver.start(Jobs.counting(windows), Event.class);
  }

  @Test
  void aTumblingWindowClosesWhenTheWatermarkReachesItsEnd() {
    JobDriver<Event> job = start(Windows.tumbling(TEN));
    job.send(at(-1, 0, 9999, 10_999, 10_999, 10_999)).advance(SECOND);
    assertThat(job.take("out", Count.class)).containsExactly(new Count(1, -10_000, 0, 1));
    job.send(at(11_000)).advance(SECOND);
    assertThat(job.take("out", Count.class)).containsExactly(new Count(1, 0, 10_000, 2));
    assertThat(job.endInput().take("out", Count.class))
        .containsExactly(new Count(1, 10_000, 20_000, 4));
  }

  @Test
  void aRecordIsLateOnlyAfterItsWindowHasGivenItsResult() {
    JobDriver<Event> job = start(Windows.tumbling(TEN));
    job.send(at(1, 9000)).advance(Duration.ofSeconds(7)).send(at(15_000, 15_000)).runBatch();
    job.send(at(2)).runBatch();
    job.send(at(3, 10_000)).endInput();
    assertThat(job.take("out", Count.class))
        .containsExactly(new Count(1, 0, 10_000, 3), new Count(1, 10_000, 20_000, 3));
    assertThat(job.take("w-late", Late.class))
        .containsExactly(new Late(73, 5, 3, "{\"key\":1,\"time_ms\":3}"));
  }

  @Test
  void aRecordThatMissedOneSlidingWindowIsLateAndStillCountsInTheOthers() {
    JobDriver<Event> job = start(Windows.sliding(TEN, Duration.ofSeconds(4)));
    job.send(at(11_000, 11_000, 11_000)).advance(SECOND).send(at(9000)).endInput();
    assertThat(job.take("out", Count.class))
        .containsExactly(new Count(1, 4000, 14_000, 4), new Count(1, 8000, 18_000, 4));
    assertThat(job.take("w-late", Late.class)).extracting(Late::timeMs).containsExactly(9000L);
  }

  @Test
  void aRecordBetweenTwoSessionsJoinsThem() {
    JobDriver<Event> job = start(Windows.sessions(TEN));
    job.send(at(0, 15_000)).runBatch().send(at(7000, 25_000)).endInput();
    assertThat(job.take("out", Count.class))
        .containsExactly(new Count(1, 0, 25_000, 3), new Count(1, 25_000, 35_000, 1));
  }

  @Test
  void sessionsNeverOverlap() {
    JobDriver<Event> job = start(Windows.sessions(TEN));
    job.send(at(0, 11_000, 11_000, 11_000)).advance(SECOND).send(at(9999, 10_000)).endInput();
    assertThat(job.take("out", Count.class))
        .containsExactly(new Count(1, 0, 10_000, 1), new Count(1, 10_000, 21_000, 4));
    assertThat(job.take("w-late", Late.class)).extracting(Late::timeMs).containsExactly(9999L);
  }

  /** Moves the watermark to a second before this time, through another key. */
  private static void reach(JobDriver<Event> job, long timeMs) {
    job.send(new Event(2, timeMs), new Event(2, timeMs)).advance(SECOND).runBatch();
  }

  private static List<Count> ofKey1(JobDriver<Event> job) {
    return job.take("out", Count.class).stream().filter(count -> count.key() == 1).toList();
  }

  @Test
  void aRecordBehindTheWatermarkJoinsASessionThatIsOpen() {
    JobDriver<Event> job = start(Windows.sessions(TEN)).send(at(20_000, 28_000, 36_000));
    reach(job, 45_000);
    job.send(at(21_000, 12_000, 2000)).endInput();
    assertThat(ofKey1(job)).containsExactly(new Count(1, 12_000, 46_000, 5));
    assertThat(job.take("w-late", Late.class)).extracting(Late::timeMs).containsExactly(2000L);
  }

  @Test
  void aRecordBehindTheWatermarkOpensASessionUnlessItBelongsToAClosedOne() {
    JobDriver<Event> job = start(Windows.sessions(TEN)).send(at(0));
    reach(job, 16_000);
    job.send(at(9000, 10_000)).runBatch();
    reach(job, 60_000);
    job.send(at(19_000, 49_000, 49_001)).endInput();
    assertThat(ofKey1(job))
        .containsExactly(
            new Count(1, 0, 10_000, 1),
            new Count(1, 10_000, 20_000, 1),
            new Count(1, 49_001, 59_001, 1));
    assertThat(job.take("w-late", Late.class))
        .extracting(Late::timeMs)
        .containsExactly(9000L, 19_000L, 49_000L);
  }

  @Test
  void windowsOnTheClockCloseWithNoInput() {
    JobDriver<Event> job =
        Jobs.start(
            e ->
                Jobs.count(
                        e.keyBy(Event::key)
                            .windowOnClock("w", Windows.tumbling(Duration.ofDays(30))))
                    .output("out"));
    job.send(at(7, 8)).advance(Duration.ofDays(30).minusMillis(1));
    assertThat(job.take("out", Count.class)).isEmpty();
    assertThat(job.runBatch().take("out", Count.class))
        .containsExactly(new Count(1, 0, Duration.ofDays(30).toMillis(), 2));
  }

  @Test
  void lateRecordsCanBeUsedAndTheirOutputIsNotTheFirst() {
    Job lateKeys =
        Jobs.job(
            events -> {
              var windows =
                  events
                      .watermarks(Event::timeMs, SECOND)
                      .keyBy(Event::key)
                      .window("w", Windows.tumbling(SECOND), Event::timeMs);
              Jobs.count(windows);
              windows.late().output("mine");
            });
    assertThat(Programs.compile(lateKeys, Map.of()).outputs())
        .extracting(output -> output.name())
        .containsExactly("mine", "w-late", "rejects");
    JobDriver<Event> job = JobDriver.start(lateKeys, Event.class);
    job.send(at(9000, 9000, 9000)).advance(SECOND).send(at(5)).runBatch();
    assertThat(job.take("mine", Event.class)).containsExactly(at(5));
  }

  @Test
  void aTimeOutOfRangeIsRejected() {
    JobDriver<Event> job = start(Windows.tumbling(TEN)).send(at(Long.MAX_VALUE, 1)).endInput();
    assertThat(job.takeRejects())
        .singleElement()
        .extracting(Reject::reason)
        .asString()
        .contains("too far");
    assertThat(job.take("out", Count.class)).containsExactly(new Count(1, 0, 10_000, 1));
  }

  record Small(long count) {}

  record Wide(long count, long lastMs) {}

  private static <A> Job sessions(Aggregator<Event, A> aggregator) {
    return Jobs.job(
        e ->
            e.watermarks(Event::timeMs, SECOND)
                .keyBy(Event::key)
                .window("w", Windows.sessions(TEN), Event::timeMs)
                .aggregate(aggregator, String.class, (key, window, value) -> window + " " + value)
                .output("out"));
  }

  @Test
  void anUpgradeMayAddAFieldToOpenWindows() {
    Job older =
        sessions(
            Aggregator.of(Small.class, e -> new Small(1), (a, b) -> new Small(a.count + b.count)));
    Job newer =
        sessions(
            Aggregator.of(
                Wide.class,
                e -> new Wide(1, e.timeMs()),
                (a, b) -> new Wide(a.count + b.count, b.lastMs)));
    JobDriver<Event> job = JobDriver.start(older, Event.class);
    job.send(at(1, 2)).runBatch().upgrade(newer).send(at(3)).endInput();
    assertThat(job.take("out", String.class))
        .containsExactly("Window[startMs=1, endMs=10003] Wide[count=3, lastMs=3]");
  }

  @Test
  void anUpgradeMayNotChangeTheWindows() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> start(Windows.tumbling(TEN)).upgrade(Jobs.counting(Windows.tumbling(SECOND))))
        .withMessageContaining("windows of 10000 ms");
  }
}

package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.testkit.Jobs.SECOND;
import static takt.testkit.Jobs.at;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.KeyedStream.Handler;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Timer;
import takt.runtime.JobFailedException;
import takt.testkit.JobDriver.Reject;
import takt.testkit.Jobs.Event;

class TimersTest {
  record Fired(long batch, long partition, long offset, long key) {}

  record Key(long key) {}

  private static Stream<Key> process(
      Stream<Event> events,
      Handler<Long, Event, Long, Key> onRecord,
      Handler<Long, Timer, Long, Key> onTimer) {
    return events
        .keyBy(Event::key)
        .process(StateSpec.of("s", Long.class), Key.class, onRecord, onTimer);
  }

  /** Each event sets a timer on the clock, or cancels it if its time is negative. */
  private static JobDriver<Event> alarms(Handler<Long, Timer, Long, Key> onTimer) {
    Handler<Long, Event, Long, Key> onRecord =
        (event, state, key) -> {
          if (event.timeMs() < 0) {
            key.cancel(Timer.atClock(-event.timeMs()));
          } else {
            key.set(Timer.atClock(event.timeMs()));
          }
          if (event.key() == 13) {
            throw new RejectedException("unlucky");
          }
        };
    return Jobs.start(events -> process(events, onRecord, onTimer).outputWithOrigin("out"));
  }

  private static JobDriver<Event> alarms() {
    return alarms((timer, state, key) -> key.emit(new Key(key.key())));
  }

  @Test
  void aTimerFiresOnceInTheFirstBatchThatReachesItUnlessItIsCancelled() {
    long yearMs = Duration.ofDays(365).toMillis();
    JobDriver<Event> job =
        alarms().send(at(0, 201, 201, 500, yearMs)).runBatch().send(at(-500, -7));
    assertThat(job.advance(Duration.ofDays(400)).take("out", Fired.class))
        .containsExactly(
            new Fired(0, -1, 0, 1),
            new Fired(3, -1, 201, 1),
            new Fired(yearMs / 100, -1, yearMs, 1));
  }

  @Test
  void aRejectedRecordSetsNoTimer() {
    JobDriver<Event> job = alarms().send(new Event(13, 100), new Event(1, 200)).endInput();
    assertThat(job.take("out", Fired.class)).containsExactly(new Fired(1, -1, 200, 1));
  }

  @Test
  void aTimerThatThrowsIsRejectedWithItsKeyAndDoesNotFireAgain() {
    JobDriver<Event> job =
        alarms(
            (timer, state, key) -> {
              key.emit(new Key(0));
              key.set(Timer.atClock(500));
              throw new RejectedException("no");
            });
    job.send(at(100)).advance(SECOND);
    assertThat(job.takeRejects()).containsExactly(new Reject(1, -1, 100, "no", "1"));
    assertThat(job.take("out", Fired.class)).isEmpty();
  }

  @Test
  void aTimerThatSetsItselfAgainWaitsForTheNextBatch() {
    JobDriver<Event> job =
        alarms(
            (timer, state, key) -> {
              key.emit(new Key(1));
              key.set(timer);
            });
    job.send(at(0)).advance(Duration.ofMillis(200));
    assertThat(job.take("out", Fired.class)).extracting(Fired::batch).containsExactly(0L, 1L, 2L);
    assertThatThrownBy(job::endInput)
        .isInstanceOf(JobFailedException.class)
        .hasMessageContaining("inputEnded()");
  }

  @Test
  void timersThatAreSetAfterTheInputHasEndedFireToo() {
    JobDriver<Event> job =
        alarms(
            (timer, state, key) -> {
              key.emit(new Key(timer.timeMs()));
              if (timer.timeMs() > 7000) {
                key.set(Timer.atClock(timer.timeMs() - 1000));
              }
            });
    assertThat(job.send(at(9000)).endInput().take("out", Key.class))
        .containsExactly(new Key(7000), new Key(8000), new Key(9000));
  }

  @Test
  void aTimerOnEventTimeWithoutWatermarksFailsTheJob() {
    JobDriver<Event> job = alarms((timer, state, key) -> key.set(Timer.atEventTime(1))).send(at(0));
    assertThatThrownBy(job::runBatch).hasMessageContaining("needs Stream.watermarks");
  }

  @Test
  void whatTimersEmitFollowsTheInputByTimeAndKey() {
    JobDriver<Event> job =
        Jobs.start(
            events ->
                process(
                        events,
                        (event, state, key) -> {
                          key.emit(new Key(event.key()));
                          key.set(Timer.atClock(event.timeMs()));
                        },
                        (timer, state, key) -> key.emit(new Key(-key.key())))
                    .keyBy(any -> 0)
                    .aggregate(
                        StateSpec.of("order", String.class),
                        Aggregator.of(String.class, key -> " " + key.key(), String::concat),
                        String.class,
                        (key, order) -> order)
                    .output("out"));
    job.send(new Event(9, -1), new Event(4, 0), new Event(2, 0), new Event(3, -5)).runBatch();
    assertThat(job.take("out", String.class)).containsExactly(" 9 4 2 3 -3 -9 -2 -4");
  }

  @Test
  void aMillionTimersFireAtOnceOnManyKeysOrOnOne() {
    for (long keys : List.of(1_000_000L, 1L)) {
      Job million =
          Jobs.job(
              events ->
                  process(
                          events.<Event>flatMap(
                              Event.class,
                              (event, out) ->
                                  LongStream.range(0, 1_000_000)
                                      .forEach(i -> out.emit(new Event(i % keys, i / keys)))),
                          (event, state, key) -> key.set(Timer.atClock(1_000_000 + event.timeMs())),
                          (timer, state, key) -> key.emit(new Key(0)))
                      .keyBy(Key::key)
                      .aggregate(
                          StateSpec.of("n", Long.class),
                          Aggregator.count(),
                          Long.class,
                          (key, n) -> n)
                      .output("out"));
      JobDriver<Event> job =
          JobDriver.of(million, Event.class)
              .batchInterval(Duration.ofHours(1))
              .withoutCrashes()
              .start();
      job.send(at(0)).advance(Duration.ofHours(5));
      assertThat(job.take("out", Long.class)).containsExactly(1_000_000L);
    }
  }

  @Test
  void longKeysKeepTheirTimersApart() {
    JobDriver<Event> job =
        Jobs.start(
            events ->
                events
                    .keyBy(String.class, event -> "x".repeat(20_000) + event.key())
                    .<Long, String>process(
                        StateSpec.of("s", Long.class),
                        String.class,
                        (event, state, key) -> key.set(Timer.atClock(100)),
                        (timer, state, key) -> key.emit(key.key().substring(20_000)))
                    .keyBy(any -> 0)
                    .aggregate(
                        StateSpec.of("all", String.class),
                        Aggregator.of(String.class, text -> text, String::concat),
                        Integer.class,
                        (key, all) -> all.length())
                    .output("out"));
    LongStream.range(0, 10).forEach(key -> job.send(new Event(key, 0)));
    assertThat(job.advance(SECOND).take("out", Integer.class)).containsExactly(10);
  }
}

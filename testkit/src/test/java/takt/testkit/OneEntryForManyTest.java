package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.Stream;
import takt.api.Windows;
import takt.testkit.Jobs.Event;

/** No record and no value here is near 8 MB. The runtime's own entries, which hold many, are. */
class OneEntryForManyTest {
  record Document(long timeMs, byte[] content) {}

  private static JobDriver<Event> start(Job job) {
    return JobDriver.of(job, Event.class).withoutCrashes().start();
  }

  /** One batch of a file has 10,000 records, and none of its sessions closes within it. */
  @Test
  void aKeyHasManySessionsOfFourKilobytes() {
    JobDriver<Event> job =
        start(
            Jobs.job(
                events ->
                    events
                        .watermarks(Event::timeMs, Duration.ZERO)
                        .keyBy(Event::key)
                        .window("w", Windows.sessions(Duration.ofMinutes(1)), Event::timeMs)
                        .aggregate(
                            Aggregator.of(long[].class, event -> new long[512], (a, b) -> a),
                            Long.class,
                            (key, session, histogram) -> session.startMs())
                        .output("out")));
    for (long hour = 0; hour < 2100; hour++) {
      job.send(new Event(1, hour * 3_600_000));
    }

    assertThat(job.endInput().take("out", Long.class)).hasSize(2100);
  }

  /** Events of key 1 become documents, and the one of key 2 joins them all. */
  private static int pairs(int documents, int bytes, long stepMs) {
    JobDriver<Event> job =
        start(
            Jobs.job(
                events -> {
                  Stream<Event> timed = events.watermarks(Event::timeMs, Duration.ZERO);
                  timed
                      .filter(event -> event.key() == 1)
                      .map(Document.class, event -> new Document(event.timeMs(), new byte[bytes]))
                      .keyBy(document -> 0)
                      .connect(timed.filter(event -> event.key() == 2).keyBy(event -> 0))
                      .join(
                          "j",
                          Document::timeMs,
                          Event::timeMs,
                          Duration.ofDays(1),
                          Duration.ofDays(1),
                          Long.class,
                          (document, event) -> document.timeMs())
                      .output("out");
                }));
    for (int i = 0; i < documents; i++) {
      job.send(new Event(1, i * stepMs));
    }
    return job.send(new Event(2, 0)).endInput().take("out", Long.class).size();
  }

  /** As with times that are dates. */
  @Test
  void aJoinKeepsManyRecordsOfOneTime() {
    assertThat(pairs(900, 10_000, 0)).isEqualTo(900);
  }

  @Test
  void aJoinKeepsSixteenRecordsOf600Kilobytes() {
    assertThat(pairs(16, 600_000, 1)).isEqualTo(16);
  }

  @Test
  void aSessionsValueIsEncodedOnlyWhenThatSessionChanges() {
    Job job =
        Jobs.job(
            events ->
                events
                    .watermarks(Event::timeMs, Duration.ZERO)
                    .keyBy(Event::key)
                    .window("w", Windows.sessions(Duration.ofMillis(10)), Event::timeMs)
                    .aggregate(
                        Aggregator.of(
                            Counted.class,
                            event -> new Counted(1),
                            (a, b) -> new Counted(a.n + b.n)),
                        Long.class,
                        (key, session, all) -> all.n)
                    .output("out"));
    JobDriver<Event> driver = start(job);
    List<Long> times =
        new ArrayList<>(LongStream.range(0, 2000).map(i -> i / 2 * 100 + i % 2).boxed().toList());
    Collections.shuffle(times, new Random(1));
    times.forEach(timeMs -> driver.send(new Event(1, timeMs)));
    Counted.MADE.set(0);

    assertThat(driver.endInput().take("out", Long.class)).hasSize(1000).containsOnly(2L);
    assertThat(Counted.MADE.get()).isLessThan(10 * times.size());
  }

  record Counted(long n) {
    static final AtomicInteger MADE = new AtomicInteger();

    Counted {
      MADE.incrementAndGet();
    }
  }
}

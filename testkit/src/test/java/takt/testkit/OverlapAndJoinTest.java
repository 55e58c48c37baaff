package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.Stream;
import takt.api.Windows;
import takt.testkit.Jobs.Event;

class OverlapAndJoinTest {
  record Sum(long key, long endMs, long total) {}

  record Pair(long paymentMs, long refundMs) {}

  record Late(long timeMs) {}

  /** The merge changes its first argument, as a merge may. */
  private static final Aggregator<Event, long[]> SQUARES =
      Aggregator.of(
          long[].class,
          event -> new long[] {event.timeMs() * event.timeMs()},
          (left, right) -> {
            left[0] += right[0];
            return left;
          });

  @Test
  void slidingWindowsOfAnyOverlapHoldWhatCameBeforeTheyClosed() {
    Random random = new Random(2);
    for (long[] cut : new long[][] {{400, 100}, {470, 100}, {5000, 100}, {1001, 250}, {37, 1}}) {
      Windows windows = Windows.sliding(Duration.ofMillis(cut[0]), Duration.ofMillis(cut[1]));
      JobDriver<Event> job =
          Jobs.start(
              events ->
                  events
                      .watermarks(Event::timeMs, Duration.ofMillis(200))
                      .keyBy(Event::key)
                      .window("w", windows, Event::timeMs)
                      .aggregate(
                          SQUARES,
                          Sum.class,
                          (key, window, sum) -> new Sum(key, window.endMs(), sum[0]))
                      .output("out"));
      Map<List<Long>, Long> open = new HashMap<>();
      long closedMs = Long.MIN_VALUE;
      for (int batch = 0; batch < 120; batch++) {
        // Key 0 has a record for every end, and so shows how far windows have closed.
        List<Event> events = new ArrayList<>();
        for (long timeMs = batch * 100L; timeMs < batch * 100L + 100; timeMs += 25) {
          events.add(new Event(0, timeMs));
        }
        for (int left = random.nextInt(6); left > 0; left--) {
          events.add(
              0,
              new Event(
                  1 + random.nextInt(1 + random.nextInt(30)),
                  batch * 100L - random.nextInt(random.nextInt(6) == 0 ? 1500 : 100)));
        }
        for (Event event : events) {
          job.send(event);
          for (long startMs = Math.floorDiv(event.timeMs(), cut[1]) * cut[1];
              startMs + cut[0] > Math.max(event.timeMs(), closedMs);
              startMs -= cut[1]) {
            open.merge(
                List.of(event.key(), startMs + cut[0]), event.timeMs() * event.timeMs(), Long::sum);
          }
        }
        for (Sum sum : (batch == 119 ? job.endInput() : job.runBatch()).take("out", Sum.class)) {
          assertThat(open.remove(List.of(sum.key, sum.endMs)))
              .as("%s of %d ms", sum, cut[0])
              .isEqualTo(sum.total);
          closedMs = Math.max(closedMs, sum.endMs);
        }
      }
      assertThat(open).isEmpty();
    }
  }

  private static Job refunds(Duration after) {
    return Jobs.job(
        all -> {
          Stream<Event> events = all.watermarks(Event::timeMs, Duration.ofMillis(300));
          Stream<Event> payments = events.filter(event -> event.timeMs() % 2 == 0);
          Stream<Event> refunds = events.filter(event -> event.timeMs() % 2 != 0);
          payments
              .keyBy(Event::key)
              .connect(refunds.keyBy(Event::key))
              .join(
                  "refunds",
                  Event::timeMs,
                  Event::timeMs,
                  Duration.ofMillis(101),
                  after,
                  Pair.class,
                  (payment, refund) -> new Pair(payment.timeMs(), refund.timeMs()))
              .output("pairs");
        });
  }

  @Test
  void aHotKeysRecordsAreJoinedAndForgottenAcrossPages() {
    JobDriver<Event> job = JobDriver.start(refunds(Duration.ofMillis(699)), Event.class);
    List<Pair> expected = new ArrayList<>();
    for (long timeMs = 0; timeMs < 3000; timeMs += 2) {
      // Forty payments at one time give several pages under it.
      int copies = timeMs == 1000 ? 40 : 1;
      for (int copy = 0; copy < copies; copy++) {
        job.send(new Event(0, timeMs));
        for (long refundMs = 99; refundMs < 3000; refundMs += 100) {
          if (refundMs - timeMs >= -101 && refundMs - timeMs <= 699) {
            expected.add(new Pair(timeMs, refundMs));
          }
        }
      }
      if (timeMs % 100 == 98) {
        job.send(new Event(0, timeMs + 1)).runBatch();
      }
    }
    assertThat(job.take("pairs", Pair.class).stream().map(Pair::toString).sorted().toList())
        .isEqualTo(expected.stream().map(Pair::toString).sorted().toList());

    // The watermark is at 2699, so the payments before 2000 are gone.
    job.advance(Duration.ofSeconds(1)).send(new Event(0, 1901)).runBatch();
    assertThat(job.take("pairs", Pair.class))
        .containsExactly(new Pair(2000, 1901), new Pair(2002, 1901));
  }

  @Test
  void aJoinGivesEachPairWithinItsBoundsOnceAndForgetsOldRecords() {
    Random random = new Random(3);
    JobDriver<Event> job = JobDriver.start(refunds(Duration.ofMillis(699)), Event.class);
    List<Event> sent = new ArrayList<>();
    for (int batch = 0; batch < 80; batch++) {
      for (int left = 8; left > 0; left--) {
        sent.add(
            new Event(
                random.nextInt(3),
                1000
                    + batch * 100L
                    - random.nextInt(5) * 50L
                    + random.nextInt(2) * (random.nextInt(2) * 2L - 1)));
        job.send(sent.get(sent.size() - 1));
      }
      job.runBatch();
    }
    List<Pair> expected = new ArrayList<>();
    for (Event a : sent) {
      for (Event b : sent) {
        long gapMs = b.timeMs() - a.timeMs();
        if (a.key() == b.key()
            && a.timeMs() % 2 == 0
            && b.timeMs() % 2 != 0
            && gapMs >= -101
            && gapMs <= 699) {
          expected.add(new Pair(a.timeMs(), b.timeMs()));
        }
      }
    }
    assertThat(job.take("pairs", Pair.class).stream().map(Pair::toString).sorted().toList())
        .isNotEmpty()
        .isEqualTo(expected.stream().map(Pair::toString).sorted().toList());
    assertThat(job.take("refunds-late", Late.class)).isEmpty();

    assertThatThrownBy(() -> job.upgrade(refunds(Duration.ofMillis(700))))
        .hasMessageContaining("699 ms after");
    job.send(new Event(0, 2001)).endInput();
    assertThat(job.take("pairs", Pair.class)).isEmpty();
    assertThat(job.take("refunds-late", Late.class)).containsExactly(new Late(2001));
  }
}

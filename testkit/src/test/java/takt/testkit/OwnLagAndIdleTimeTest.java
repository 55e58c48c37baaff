package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.Stream;
import takt.api.Windows;
import takt.api.connector.RecordSink;
import takt.runtime.LocalRun;
import takt.runtime.Program;
import takt.runtime.Programs;

/** "Each source may declare watermarks, with its own lag and idle time." */
class OwnLagAndIdleTimeTest {
  record Event(long timeMs) {}

  record Late(long timeMs) {}

  private static final long START_MS = 1_700_000_000_000L;

  private static Job job(Duration slowLag, Duration slowIdle) {
    return (pipeline, options) -> {
      Stream<Event> payments =
          pipeline.source("payments", Event.class).watermarks(Event::timeMs, Duration.ofSeconds(1));
      Stream<Event> chargebacks =
          pipeline.source("chargebacks", Event.class).watermarks(Event::timeMs, slowLag, slowIdle);
      payments
          .union(chargebacks)
          .keyBy(event -> 1)
          .window("w", Windows.tumbling(Duration.ofSeconds(10)), Event::timeMs)
          .aggregate(Aggregator.count(), Long.class, (key, window, count) -> count)
          .output("out");
    };
  }

  /**
   * "A record that arrives within the lag of its time is never late, whatever other records say."
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRecordWithinItsOwnSourcesLagIsNeverLate(boolean hadOthers) {
    JobDriver<Event> job =
        JobDriver.of(job(Duration.ofHours(1), Duration.ofSeconds(10)), Event.class)
            .startTime(Instant.ofEpochMilli(START_MS))
            .batchInterval(Duration.ofSeconds(1))
            .start();
    if (hadOthers) {
      job.send("chargebacks", new Event(START_MS), new Event(START_MS));
    }
    while (job.clockMs() < 60_000) {
      job.send("payments", new Event(START_MS + job.clockMs())).runBatch();
    }
    // It is 30 s old, and its source's lag is an hour.
    job.send("chargebacks", new Event(START_MS + 30_000)).runBatch();

    assertThat(job.take("w-late", Late.class)).isEmpty();
  }

  /** The driver has no partitions without records, so this one uses the runtime itself. */
  @Test
  void aPartitionWithoutARecordYetIsWaitedForItsOwnSourcesIdleTime() throws IOException {
    Program program = Programs.compile(job(Duration.ofSeconds(1), Duration.ofDays(1)), Map.of());
    SentInputs sent = new SentInputs(program.inputs());
    boolean[] chargebacksHaveBegun = {false};
    LocalRun.Input live =
        (int partition, RecordSink into) -> {
          if (partition == 0 || chargebacksHaveBegun[0]) {
            sent.read(partition, into);
          }
        };
    int[] partitions = {0, 10_000};
    try (LocalRun run = new LocalRun(program, sent.source(), 1000, 16, 1)) {
      for (long clockMs = 0; clockMs < 60_000; clockMs += 1000) {
        sent.named("payments").add(0, new Event(START_MS + clockMs));
        run.run(partitions, live, false);
        sent.clear();
      }
      // Their producer starts a minute after the other, well within its idle time of a day.
      chargebacksHaveBegun[0] = true;
      sent.named("chargebacks").add(0, new Event(START_MS));

      assertThat(run.run(partitions, live, false).late()).as("late records").isZero();
    }
  }

  @Test
  void aWindowClosesOnceTheGreatestLagHasPassedThoughNoRecordComes() {
    JobDriver<Event> job =
        JobDriver.of(job(Duration.ofMinutes(1), Duration.ofSeconds(10)), Event.class)
            .startTime(Instant.ofEpochMilli(START_MS))
            .batchInterval(Duration.ofSeconds(1))
            .start();
    job.send("chargebacks", new Event(START_MS), new Event(START_MS));
    while (job.clockMs() < 20_000) {
      job.send("payments", new Event(START_MS + job.clockMs())).runBatch();
    }

    assertThat(job.advance(Duration.ofSeconds(45)).take("out", Long.class)).isEmpty();
    assertThat(job.advance(Duration.ofSeconds(5)).take("out", Long.class)).containsExactly(12L);
  }
}

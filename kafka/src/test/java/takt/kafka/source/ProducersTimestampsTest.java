package takt.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.kafka.SharedBroker.newTopic;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.SharedBroker;
import takt.knownbugs.KnownBug;

/**
 * What a log with its producers' timestamps cannot tell. See journal/R4-W16-what-no-log-tells.md.
 */
@Timeout(120)
class ProducersTimestampsTest {
  private static final String SAME = "[the batches of a job that was away]";

  @Test
  @KnownBug(id = "W16", failsWith = SAME)
  void aLateRecordIsLateThoughTheJobWasAway() throws Exception {
    compareAfterStamps(-5_000);
  }

  @Test
  @KnownBug(id = "N242", failsWith = SAME)
  void aStampFromTheFutureIsIgnoredThoughTheJobWasAway() throws Exception {
    compareAfterStamps(10_000, 0);
  }

  @Test
  @KnownBug(id = "C13", failsWith = "[the later job's next batch]")
  void aLoneJobWithAFastClockHoldsNoLaterJobUp() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun fast = new ReaderRun(topic, "").ahead(Duration.ofMinutes(10))) {
      while (fast.nextBatch() < 5_000) {
        fast.step();
      }
    }
    try (ReaderRun later = new ReaderRun(topic, "")) {
      later.step();
      assertThat(later.nextBatch()).as("the later job's next batch").isLessThan(5_000);
    }
  }

  private static void compareAfterStamps(long... offMs) throws Exception {
    String topic = newTopic(1);
    SharedBroker.send(topic, 0, System.currentTimeMillis(), "first");
    try (ReaderRun away = new ReaderRun(topic, "cuts=none").until(1);
        ReaderRun calm = new ReaderRun(topic, "cuts=none")) {
      away.pause();
      while (calm.nextBatch() < away.nextBatch() + 5) {
        calm.step();
      }
      long nowMs = System.currentTimeMillis();
      for (long each : offMs) {
        SharedBroker.send(topic, 0, nowMs + each, "at " + each);
      }
      calm.until(1 + offMs.length);
      Thread.sleep(Math.max(0, offMs[0]));
      assertThat(away.recoverUntil(1 + offMs.length).records)
          .as("the batches of a job that was away")
          .isEqualTo(calm.records);
    }
  }
}

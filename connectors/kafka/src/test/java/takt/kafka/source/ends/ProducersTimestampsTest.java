package takt.kafka.source.ends;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.kafka.SharedBroker.newTopic;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.kafka.SharedBroker;
import takt.kafka.source.ReaderRun;
import takt.testsupport.KnownBug;

/**
 * What a log with its producers' timestamps cannot tell. See
 * journal/bugs/R4-W16-what-no-log-tells.md.
 */
@Timeout(120)
class ProducersTimestampsTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobThatWasAwayPutsALateRecordWhereTheFirstToCutItDid(boolean isFirst) throws Exception {
    compareAfterStamps(isFirst, -5_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void andOneThatIsStampedInTheFuture(boolean isFirst) throws Exception {
    compareAfterStamps(isFirst, 10_000, 0);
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

  /** Unless the job that was away is the first to cut the records, the other reads them live. */
  private static void compareAfterStamps(boolean isFirst, long... offMs) throws Exception {
    String topic = newTopic(1);
    SharedBroker.send(topic, 0, System.currentTimeMillis(), "first");
    int all = 1 + offMs.length;
    try (ReaderRun away = new ReaderRun(topic, "").until(1);
        ReaderRun other = new ReaderRun(topic, "")) {
      away.pause();
      while (other.nextBatch() < away.nextBatch() + 5) {
        other.step();
      }
      if (isFirst) {
        other.pause();
      }
      long nowMs = System.currentTimeMillis();
      for (long each : offMs) {
        SharedBroker.send(topic, 0, nowMs + each, "at " + each);
      }
      if (!isFirst) {
        other.until(all);
      }
      Thread.sleep(Math.max(0, offMs[0]));
      away.recoverUntil(all);

      try (ReaderRun backfill = new ReaderRun(topic, "").until(all)) {
        assertThat(away.values()).hasSize(all).doesNotHaveDuplicates();
        assertThat(away.records)
            .isEqualTo(other.recoverUntil(all).records)
            .isEqualTo(backfill.records);
      }
    }
  }
}

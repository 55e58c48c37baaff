package takt.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.send;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source whose job has cut earlier batches without it, on a topic that other jobs read. */
@Timeout(120)
class AddedSourceTest {
  @ParameterizedTest
  @CsvSource({"'', true", "end=latest, true", "end=latest, false"})
  void itsHistoryIsInItsFirstBatch(String options, boolean fromExport) throws Exception {
    String topic = newTopic(1);
    send(topic, 0, System.currentTimeMillis(), "blocked");
    try (ReaderRun audit = new ReaderRun(topic, "").until(1).untilNow().untilNow().untilNow();
        ReaderRun main = new ReaderRun(newTopic(1), "")) {
      if (fromExport) {
        main.untilNow();
      }
      audit.untilNow().untilNow().untilNow();
      try (ReaderRun added = new ReaderRun(topic, options).beside(main).until(1)) {
        assertThat(added.records).containsExactly(main.nextBatch() + " 0 blocked");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "cap_bytes=1"})
  void itMovesNoRecordThatAnotherJobHasYetToCut(String options) throws Exception {
    long pastMs = (System.currentTimeMillis() - Duration.ofDays(1).toMillis()) / 100 * 100;
    String topic = newTopic(1);
    for (int i = 0; i < 4; i++) {
      send(topic, 0, pastMs + 500L * i, "r" + i);
    }
    try (ReaderRun behind = new ReaderRun(topic, "");
        ReaderRun main = new ReaderRun(newTopic(1), "").untilNow();
        ReaderRun added = new ReaderRun(topic, options).beside(main)) {
      while (added.records.size() < 4) {
        added.step();
        added.reopen();
      }
      long step = options.isEmpty() ? 0 : 1;
      assertThat(added.records).endsWith(main.nextBatch() + 3 * step + " 0 r3");
      assertThat(behind.until(4).records)
          .isEqualTo(List.of("0 0 r0", "5 0 r1", "10 0 r2", "15 0 r3"));
    }
  }

  @Test
  void norDoesOneThatBeginsAfterThem() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun behind = new ReaderRun(topic, "");
        ReaderRun main = new ReaderRun(newTopic(1), "").untilNow()) {
      long sentMs = System.currentTimeMillis() + 3 * ReaderRun.INTERVAL_MS;
      Thread.sleep(3 * ReaderRun.INTERVAL_MS);
      send(topic, 0, sentMs, "a");
      Thread.sleep(3 * ReaderRun.INTERVAL_MS);
      try (ReaderRun added = new ReaderRun(topic, "start=latest").beside(main).untilNow()) {
        assertThat(added.records).isEmpty();
      }
      assertThat(behind.until(1).records)
          .containsExactly((sentMs - behind.originMs) / ReaderRun.INTERVAL_MS + " 0 a");
    }
  }
}

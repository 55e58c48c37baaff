package takt.kafka.source.cuts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.send;

import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.SharedBroker;
import takt.kafka.source.ReaderRun;

/** A range has all records from before its end, whatever transactions are open at its submit. */
@Timeout(120)
class RangeEndTest {
  private final long pastMs = System.currentTimeMillis() - 10_000;

  @Test
  void anOpenTransactionRefusesOnlyARangeThatItWouldShorten() throws Exception {
    String topic = newTopic(1);
    send(topic, 0, pastMs, "a");
    try (var producer = SharedBroker.producer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      // Its marker is stamped now, and so after both ends.
      producer.beginTransaction();
      producer.send(SharedBroker.record(topic, 0, pastMs + 7, "c")).get();
      producer.commitTransaction();
      producer.beginTransaction();
      producer.send(SharedBroker.record(topic, 0, pastMs + 10, "t")).get();
      send(topic, 0, pastMs + 20, "b");

      assertThatIllegalArgumentException()
          .isThrownBy(() -> new ReaderRun(topic, endAfter(30)).close())
          .withMessageContaining("a transaction is open at offset 3 of partition 0");
      try (ReaderRun earlier = new ReaderRun(topic, endAfter(5)).until(1)) {
        assertThat(earlier.values()).containsExactly("a");
      }
      producer.commitTransaction();
    }
    try (ReaderRun all = new ReaderRun(topic, endAfter(30)).until(4)) {
      assertThat(all.values()).containsExactly("a", "c", "t", "b");
    }
  }

  private String endAfter(long ms) {
    return "end=" + Instant.ofEpochMilli(pastMs + ms);
  }
}

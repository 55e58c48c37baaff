package takt.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static takt.kafka.SharedBroker.TOPICS;
import static takt.kafka.SharedBroker.consume;
import static takt.kafka.SharedBroker.newName;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.send;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.BrokerRequests;
import takt.kafka.SharedBroker;
import takt.kafka.source.ends.ClockCheck;

/** Whose timestamps an input topic has, and what its submit says of them. */
@Timeout(120)
class TimestampsTest {
  private static final long HISTORY_MS = System.currentTimeMillis() - 3_600_000;

  @Test
  void aTopicThatASubmitCreatesIsStampedByItsBrokers() throws Exception {
    String topic = newName();
    try (ReaderRun run = new ReaderRun(topic, "partitions=1")) {
      send(topic, 0, HISTORY_MS, "a");
      assertThat(consume(topic).get(0).timestamp()).isGreaterThanOrEqualTo(run.originMs);
      assertThat(run.source.notices()).isEmpty();
    }
  }

  @Test
  void oneThatIsToGetHistoryKeepsItsProducersTimes() throws Exception {
    String topic = newName();
    try (ReaderRun run = new ReaderRun(topic, "partitions=1&timestamps=producers")) {
      send(topic, 0, HISTORY_MS, "a");
      assertThat(consume(topic).get(0).timestamp()).isEqualTo(HISTORY_MS);
      assertThat(run.source.notices()).hasSize(1);
    }
  }

  @Test
  void soDoesOneThatWasThereAndTheSubmitSaysWhatThatCosts() throws Exception {
    String topic = newTopic(1);
    try (ReaderRun run = new ReaderRun(topic, "partitions=1");
        ReaderRun range = new ReaderRun(topic, "end=latest&cuts=none")) {
      assertThat(Timestamps.of(TOPICS, topic)).isEqualTo(Timestamps.PRODUCERS);
      assertThat(run.source.notices())
          .singleElement()
          .asString()
          .contains(topic, "35 s", "message.timestamp.type=LogAppendTime")
          .hasLineCount(1);
      assertThat(range.source.notices()).isEmpty();
    }
  }

  @Test
  void anOptionThatIsWrongOrThatTheTopicDoesNotMeetIsRefused() throws Exception {
    String missing = newName();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ReaderRun(missing, "partitions=1&timestamps=now").close())
        .withMessageContaining("brokers or producers");
    assertThat(TOPICS.exists(missing)).isFalse();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ReaderRun(newTopic(1), "timestamps=brokers").close())
        .withMessageContainingAll("message.timestamp.type=CreateTime", "set that to LogAppendTime");
  }

  /** The brokers may be too slow to tell their time, so it is asked until they have. */
  @Test
  void aSubmitWithAFastClockOpensSuchATopicByTheBrokers() throws Exception {
    long fastMs = System.currentTimeMillis() + 600_000;
    assertThat(ClockCheck.ofSubmit(TOPICS, Timestamps.PRODUCERS, () -> fastMs).getAsLong())
        .isEqualTo(fastMs);
    long openMs = fastMs;
    while (openMs == fastMs) {
      openMs = ClockCheck.ofSubmit(TOPICS, Timestamps.BROKERS, () -> fastMs).getAsLong();
    }
    assertThat(openMs).isLessThanOrEqualTo(System.currentTimeMillis());
  }

  @Test
  void itsFirstEntryIsStoredThoughTheBrokersAreTwoHoursBehind() throws Exception {
    var usual = Map.of("message.timestamp.after.max.ms", "3600000");
    String cuts = SharedBroker.createTopic(newName(), 1, usual);
    try (BrokerRequests wire = new BrokerRequests(TOPICS.connection(), cuts)) {
      var entry = new SimpleRecord(System.currentTimeMillis() + 7_200_000, new byte[1]);
      PlainWrites.append(wire, TOPICS.connection(), 0, entry);
    }
    assertThat(consume(cuts)).hasSize(1);
  }

  /** The readers' clock moves against the broker's, as it does when another broker leads. */
  @Test
  void jobsAgreeThoughTheBrokersClocksAreAheadAndThenBehind() throws Exception {
    String topic = newName();
    try (ReaderRun live = new ReaderRun(topic, "partitions=1");
        ReaderRun partner = new ReaderRun(topic, "")) {
      int sent = 0;
      for (long aheadMs : List.of(-500L, 0L, 500L, 0L)) {
        live.ahead(Duration.ofMillis(aheadMs));
        partner.ahead(Duration.ofMillis(aheadMs));
        for (ReaderRun first : List.of(live, partner)) {
          send(topic, 0, 0, "r" + sent++);
          first.until(sent);
        }
      }
      try (ReaderRun backfill = new ReaderRun(topic, "").until(sent)) {
        assertThat(backfill.records).isEqualTo(live.until(sent).records).isEqualTo(partner.records);
      }
    }
  }
}

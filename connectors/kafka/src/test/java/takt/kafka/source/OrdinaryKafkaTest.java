package takt.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.createTopic;
import static takt.kafka.SharedBroker.newName;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.record;
import static takt.kafka.SharedBroker.send;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.SharedBroker;

/** Open transactions, quotas and large batches stall and fail nothing. */
@Timeout(60)
class OrdinaryKafkaTest {
  private final long past = System.currentTimeMillis() - 60_000;

  @Test
  void anotherJobsSubmitDoesNotMakeTheLiveJobWaitForATransaction() throws Exception {
    String topic = newTopic(2);
    try (ReaderRun live = new ReaderRun(topic, "").untilNow();
        var producer = openTransaction(topic)) {
      live.untilNow().untilNow();
      try (ReaderRun second = new ReaderRun(topic, "start=latest").untilNow()) {
        second.untilNow();
      }
      send(topic, 1, System.currentTimeMillis(), "in the other partition");
      assertThat(live.until(1).values()).containsExactly("in the other partition");
      producer.abortTransaction();
    }
  }

  @Test
  void startLatestReadsAnOpenTransactionWhole() throws Exception {
    String topic = newTopic(1);
    try (var producer = openTransaction(topic);
        ReaderRun run = new ReaderRun(topic, "start=latest")) {
      producer.send(record(topic, 0, System.currentTimeMillis(), "credit")).get();
      producer.commitTransaction();
      assertThat(run.until(1).untilNow().values()).containsExactly("debit", "credit");
    }
  }

  @Test
  void aRangeEndsAtWhatWasCommittedAtItsSubmit() throws Exception {
    String topic = newTopic(1);
    send(topic, 0, past, "committed");
    try (var producer = openTransaction(topic);
        ReaderRun run = new ReaderRun(topic, "end=latest")) {
      assertThat(run.untilEnd().values()).containsExactly("committed");
      producer.abortTransaction();
    }
  }

  @Test
  void aConsumersQuotaOnlySlowsTheJob() throws Exception {
    String topic = newTopic(2);
    for (int i = 0; i < 6; i++) {
      send(topic, i % 2, past + i, "x".repeat(600_000));
    }
    var client = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, topic));
    var rate = new ClientQuotaAlteration.Op("consumer_byte_rate", 1024.0 * 1024);
    ADMIN.alterClientQuotas(List.of(new ClientQuotaAlteration(client, List.of(rate)))).all().get();
    try (ReaderRun run =
        new ReaderRun(
            SharedBroker.address(topic, ""),
            asOnTheUsersBrokers ->
                asOnTheUsersBrokers
                    .replaceFirst("\"own_cluster\":\"[^\"]*", "\"own_cluster\":\"")
                    .replaceFirst("\"settings\":\\{", "$0\"client.id\":\"" + topic + "\""))) {
      assertThat(run.until(6).records).hasSize(6);
    }
  }

  @Test
  void batchesOfWhichNoAnswerHoldsTwoAreRead() throws Exception {
    String topic = createTopic(newName(), 1, Map.of("max.message.bytes", "40000000"));
    Map<String, Object> large = Map.of("max.request.size", 40_000_000, "buffer.memory", 80_000_000);
    try (var producer = SharedBroker.producer(large)) {
      for (int i = 0; i < 3; i++) {
        producer.send(record(topic, 0, past + i, "x".repeat(30_000_000))).get();
      }
    }
    try (ReaderRun run = new ReaderRun(topic, "")) {
      assertThat(run.until(3).records.size()).isEqualTo(3);
    }
  }

  private static Producer<byte[], byte[]> openTransaction(String topic) throws Exception {
    var producer =
        SharedBroker.producer(Map.of("transactional.id", topic, "transaction.timeout.ms", 600_000));
    producer.initTransactions();
    producer.beginTransaction();
    producer.send(record(topic, 0, System.currentTimeMillis(), "debit")).get();
    return producer;
  }
}

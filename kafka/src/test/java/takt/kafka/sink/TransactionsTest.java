package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.metrics.Measurable;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import takt.kafka.SharedBroker;

class TransactionsTest {
  private int closedConnections;
  private boolean breaking;
  private volatile long refused = -1;
  private MockProducer<byte[], byte[]> producer;

  @Test
  void taktsOwnBrokersFenceEachTransaction() throws IOException {
    assertThat(SharedBroker.TOPICS.fencesEachTransaction()).isTrue();
    Transactions transactions = start(true);
    breaking = true;
    commitOne(transactions);
  }

  @Test
  void onOlderBrokersNoTransactionFollowsACommitThatMayHaveBeenSentTwice() throws IOException {
    Transactions transactions = start(false);
    closedConnections++;
    commitOne(transactions);

    breaking = true;
    assertThatThrownBy(() -> commitOne(transactions)).hasMessageContaining("sent twice");
  }

  @Test
  void aLongTransactionKeepsItsOrder() throws IOException {
    Transactions transactions = start(true);
    LongStream.range(0, 20_000).forEach(number -> transactions.send(record(number)));
    assertThat(transactions.commitWith(record(20_000))).isDone();
    transactions.close();

    assertThat(producer.history().stream().mapToLong(ProducerRecord::timestamp).toArray())
        .isEqualTo(LongStream.rangeClosed(0, 20_000).toArray());
  }

  @Test
  void aRecordThatFailsOnTheSecondThreadFailsTheCommit() {
    Transactions transactions = start(true);
    refused = 7;
    LongStream.range(0, 1_000).forEach(number -> transactions.send(record(number)));

    assertThatThrownBy(() -> commitOne(transactions)).hasRootCauseMessage("refused");
    transactions.close();
    assertThat(producer.commitCount()).isZero();
  }

  @Test
  void progressThatLacksAKeyIsRefused() {
    assertThatThrownBy(() -> ProgressLog.decode("{\"version\":1}".getBytes(UTF_8)))
        .isInstanceOf(IOException.class);
  }

  private static void commitOne(Transactions transactions) throws IOException {
    assertThat(transactions.commitWith(record(0))).isDone();
  }

  private static ProducerRecord<byte[], byte[]> record(long number) {
    return new ProducerRecord<>("topic", 0, number, null, new byte[100]);
  }

  private Transactions start(boolean fencedEach) {
    producer =
        new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer()) {
          @Override
          public synchronized Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record) {
            if (record.timestamp() == refused) {
              throw new KafkaException("refused");
            }
            return super.send(record);
          }

          @Override
          public void commitTransaction() {
            closedConnections += breaking ? 1 : 0;
            super.commitTransaction();
          }
        };
    try (Metrics metrics = new Metrics()) {
      var name = metrics.metricName("connection-close-total", "producer-metrics");
      metrics.addMetric(name, (Measurable) (config, nowMs) -> closedConnections);
      producer.setMockMetrics(name, metrics.metric(name));
    }
    Transactions transactions = new Transactions(producer, fencedEach);
    transactions.takeOver();
    return transactions;
  }
}

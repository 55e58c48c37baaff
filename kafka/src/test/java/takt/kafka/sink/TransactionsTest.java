package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.metrics.Measurable;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import takt.kafka.SharedBroker;

class TransactionsTest {
  private int closedConnections;
  private boolean breaking;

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

  private static void commitOne(Transactions transactions) throws IOException {
    assertThat(transactions.send(new ProducerRecord<>("topic", 0, null, new byte[1]))).isDone();
    transactions.commit();
  }

  private Transactions start(boolean fencedEach) {
    var producer =
        new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer()) {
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

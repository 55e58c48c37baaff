package takt.kafka.sink;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Metric;

/** One producer's transactions, each of which begins with its first record. For one thread. */
final class Transactions {
  private final Producer<byte[], byte[]> producer;
  private final boolean fencedEach;
  private final Metric closedConnections;
  private boolean open;

  /** See {@link takt.kafka.Topics#fencesEachTransaction}. */
  Transactions(Producer<byte[], byte[]> producer, boolean fencedEach) {
    this.producer = producer;
    this.fencedEach = fencedEach;
    closedConnections =
        producer.metrics().entrySet().stream()
            .filter(metric -> metric.getKey().name().equals("connection-close-total"))
            .map(Map.Entry::getValue)
            .findFirst()
            .orElseThrow();
  }

  /** Fences all earlier producers of the same id, and settles their last transaction. */
  void takeOver() {
    producer.initTransactions();
  }

  /** A record that fails makes the next call, or the commit, throw. */
  Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record) {
    if (!open) {
      producer.beginTransaction();
      open = true;
    }
    return producer.send(record);
  }

  /**
   * A commit is sent again when its connection closes. Older brokers cannot tell which transaction
   * it is for, so the first copy could yet arrive and commit half of the next. Only a new {@link
   * #takeOver} shuts it out.
   */
  void commit() throws IOException {
    Object closedBefore = closedConnections.metricValue();
    producer.commitTransaction();
    open = false;
    if (!fencedEach && !closedConnections.metricValue().equals(closedBefore)) {
      throw new IOException("a connection broke during a commit, which may have been sent twice");
    }
  }

  /** Waits a little, so that an open transaction is aborted and hides no later records. */
  void close() {
    producer.close(Duration.ofMillis(open ? 500 : 0));
  }
}

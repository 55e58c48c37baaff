package takt.kafka.sink;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.errors.InterruptException;
import takt.kafka.Connection;

/**
 * One producer's transactions, each of which begins with its first record. For one thread.
 *
 * <p>Kafka's producer frames and compresses a record on the thread that gives it, which takes
 * longer than making the record. So a large transaction has a second thread for that.
 */
final class Transactions {
  private static final int BUNDLE_BYTES = 64 << 10;

  /** What a record counts for beside its value. */
  private static final int RECORD_BYTES = 64;

  /** At this bound, {@link #send} waits. */
  private static final int MOST_BUNDLES = 8;

  private final Producer<byte[], byte[]> producer;
  private final boolean fencedEach;
  private final Metric closedConnections;
  private final ExecutorService sender =
      Executors.newSingleThreadExecutor(task -> Connection.daemon("kafka-send", task));
  private final Deque<Future<?>> handedOver = new ArrayDeque<>();
  private List<ProducerRecord<byte[], byte[]>> bundle = new ArrayList<>();
  private int bundleBytes;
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

  /** A record that fails makes a later call throw, the commit at the latest. */
  void send(ProducerRecord<byte[], byte[]> record) {
    begin();
    bundle.add(record);
    bundleBytes += record.value().length + RECORD_BYTES;
    if (bundleBytes >= BUNDLE_BYTES) {
      handOver();
    }
  }

  /** Sets all records so far on their way. A few are not worth the second thread. */
  void flush() {
    if (handedOver.isEmpty()) {
      give(takeBundle());
    } else if (!bundle.isEmpty()) {
      handOver();
    }
  }

  /**
   * Sends a last record, commits, and says where that record lies.
   *
   * <p>A commit is sent again when its connection closes. Older brokers cannot tell which
   * transaction it is for, so the first copy could yet arrive and commit half of the next. Only a
   * new {@link #takeOver} shuts it out.
   */
  Future<RecordMetadata> commitWith(ProducerRecord<byte[], byte[]> last) throws IOException {
    begin();
    awaitAllBut(0);
    flush();
    Future<RecordMetadata> place = producer.send(last);
    Object closedBefore = closedConnections.metricValue();
    producer.commitTransaction();
    open = false;
    if (!fencedEach && !closedConnections.metricValue().equals(closedBefore)) {
      throw new IOException("a connection broke during a commit, which may have been sent twice");
    }
    return place;
  }

  /** Waits a little, so that an open transaction is aborted and hides no later records. */
  void close() {
    sender.shutdownNow();
    producer.close(Duration.ofMillis(open ? 500 : 0));
  }

  private void begin() {
    if (!open) {
      producer.beginTransaction();
      open = true;
    }
  }

  private void handOver() {
    awaitAllBut(MOST_BUNDLES - 1);
    List<ProducerRecord<byte[], byte[]>> full = takeBundle();
    handedOver.add(sender.submit(() -> give(full)));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure fails the transaction.
  private void give(List<ProducerRecord<byte[], byte[]>> records) {
    records.forEach(producer::send);
  }

  private List<ProducerRecord<byte[], byte[]>> takeBundle() {
    List<ProducerRecord<byte[], byte[]>> taken = bundle;
    bundle = new ArrayList<>();
    bundleBytes = 0;
    return taken;
  }

  private void awaitAllBut(int bundles) {
    try {
      for (; handedOver.size() > bundles; handedOver.remove()) {
        handedOver.element().get();
      }
    } catch (ExecutionException e) {
      throw new KafkaException(e.getCause());
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }
}

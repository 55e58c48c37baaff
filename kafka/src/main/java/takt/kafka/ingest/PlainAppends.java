package takt.kafka.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import takt.kafka.Connection;
import takt.kafka.KafkaFailure;

/**
 * Appends requests that have no key. Nobody can send those again safely, so a call that has begun
 * to store records goes on, through an outage, until all are stored. Thread-safe.
 */
final class PlainAppends implements Closeable {
  /** Just under the hour after which the HTTP server hangs up. */
  private static final Duration PATIENCE = Duration.ofMinutes(55);

  /** Once a call has waited this long, later ones for its partition are not begun. */
  private static final Duration STALLED = Duration.ofSeconds(5);

  private record Call(int partition, Deadline stalls) {}

  private final Connection connection;
  private final String topic;
  private final String doing;
  private final Producer<byte[], byte[]> producer;
  private final Queue<Call> calls = new ConcurrentLinkedQueue<>();

  PlainAppends(Connection connection, String topic, int maxBatchBytes) throws IOException {
    this.connection = connection;
    this.topic = topic;
    doing = "append to topic '" + topic + "'";
    producer =
        connection.producer(
            Map.of(
                "linger.ms",
                2,
                "max.block.ms",
                5_000,
                "batch.size",
                Math.min(256 << 10, maxBatchBytes / 2),
                "max.request.size",
                Math.max(1 << 20, maxBatchBytes)),
            Map.of("delivery.timeout.ms", (int) PATIENCE.toMillis(), "retries", Integer.MAX_VALUE));
  }

  Appended append(List<byte[]> records, int partition) throws IOException {
    if (calls.stream().anyMatch(call -> call.partition == partition && call.stalls.hasPassed())) {
      throw new NotStoredException(
          "partition %d of topic '%s' has taken no records for over %d s"
              .formatted(partition, topic, STALLED.toSeconds()));
    }
    Call call = new Call(partition, Deadline.after(STALLED));
    calls.add(call);
    try {
      List<Future<RecordMetadata>> answers = sendAll(records, partition);
      long last = -1;
      for (Future<RecordMetadata> answer : answers) {
        last = connection.await(doing, answer).offset();
      }
      return new Appended(partition, connection.await(doing, answers.get(0)).offset(), last);
    } finally {
      calls.remove(call);
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  private List<Future<RecordMetadata>> sendAll(List<byte[]> records, int partition)
      throws IOException {
    Deadline deadline = Deadline.after(PATIENCE);
    List<Future<RecordMetadata>> answers = new ArrayList<>(records.size());
    while (answers.size() < records.size()) {
      try {
        answers.add(send(records.get(answers.size()), partition));
      } catch (KafkaFailure e) {
        // So early, a timeout means that the producer had no room or no metadata for the record.
        if (!e.is(TimeoutException.class) || deadline.hasPassed()) {
          throw e;
        }
        if (answers.isEmpty()) {
          throw new NotStoredException(String.valueOf(e.getMessage()));
        }
      }
    }
    return answers;
  }

  private Future<RecordMetadata> send(byte[] record, int partition) throws IOException {
    try {
      var answer = producer.send(new ProducerRecord<>(topic, partition, null, record));
      if (answer.isDone()) {
        connection.await(doing, answer);
      }
      return answer;
    } catch (KafkaException e) {
      throw connection.failure(doing, e);
    }
  }
}

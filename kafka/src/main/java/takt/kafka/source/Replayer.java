package takt.kafka.source;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import takt.api.connector.RecordSink;

/**
 * Reads past cuts again. A replay asks for many small ranges, partition by partition, so what a
 * fetch brings beyond one range is kept for the next. For one thread.
 */
final class Replayer {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** The records of a partition from one offset up to another. */
  private static final class Window {
    final Deque<ConsumerRecord<byte[], byte[]>> records = new ArrayDeque<>();
    long from = -1;
    long to = -1;
  }

  private final InputTopic topic;
  private final Map<TopicPartition, Window> windows = new HashMap<>();
  private InputTopic.@Nullable Link link;

  Replayer(InputTopic topic) {
    this.topic = topic;
  }

  void read(TopicPartition partition, long from, long to, RecordSink into) throws IOException {
    if (from >= to) {
      return;
    }
    Window window = windows.computeIfAbsent(partition, unused -> new Window());
    if (from < window.from || from > window.to) {
      window.records.clear();
      window.to = from;
    }
    window.from = to;
    while (true) {
      while (!window.records.isEmpty() && window.records.getFirst().offset() < to) {
        ConsumerRecord<byte[], byte[]> record = window.records.removeFirst();
        if (record.offset() >= from) {
          byte[] value = PartitionQueue.valueOf(record);
          into.accept(record.offset(), value, 0, value.length);
        }
      }
      if (window.to >= to) {
        return;
      }
      try {
        extend(partition, window);
      } catch (OffsetOutOfRangeException e) {
        throw topic.explain(e);
      } catch (KafkaException e) {
        throw topic.pinned.connection().failure("read " + partition + " again", e);
      }
    }
  }

  /** Hands the consumer back. */
  void close() {
    if (link != null) {
      topic.giveBack(link);
      link = null;
      windows.clear();
    }
  }

  private void extend(TopicPartition partition, Window window) throws IOException {
    if (link == null) {
      link = topic.borrow();
    }
    Consumer<byte[], byte[]> consumer = link.consumer;
    // Paused partitions keep what the consumer has fetched of them.
    if (!consumer.assignment().contains(partition)) {
      consumer.assign(List.copyOf(windows.keySet()));
    }
    consumer.pause(consumer.assignment());
    consumer.resume(List.of(partition));
    consumer.seek(partition, window.to);
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < PATIENCE.toNanos()) {
      var fetched = Fetcher.poll(consumer, POLL);
      var end = fetched.nextOffsets().get(partition);
      if (end != null) {
        topic.verify(link);
        window.records.addAll(fetched.records(partition));
        window.to = end.offset();
        return;
      }
    }
    topic.verify();
    throw new IOException(
        "no broker serves offset %d of partition %d of %s"
            .formatted(window.to, partition.partition(), topic.pinned));
  }
}

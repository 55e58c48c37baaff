package takt.kafka.sink;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import takt.kafka.KafkaConnection;

/** Looks for the last records of some kind in a topic's partition 0. Blocks. */
public final class BackwardSearch {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  public interface Reader {
    void read(ConsumerRecord<byte[], byte[]> record) throws IOException;
  }

  private BackwardSearch() {}

  /** Reads the committed records up to an offset, from ever further back, until that is enough. */
  public static void read(
      KafkaConnection connection, String topic, long end, Reader reader, BooleanSupplier enough)
      throws IOException {
    TopicPartition partition = new TopicPartition(topic, 0);
    try (var consumer = connection.consumer()) {
      consumer.assign(List.of(partition));
      long first = consumer.beginningOffsets(List.of(partition)).getOrDefault(partition, 0L);
      long startNanos = System.nanoTime();
      for (long span = 256; ; span *= 32) {
        consumer.seek(partition, Math.max(first, end - span));
        while (consumer.position(partition) < end) {
          if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
            throw new IOException("an open transaction hides the end of topic '" + topic + "'");
          }
          for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
            reader.read(record);
          }
        }
        if (end - span <= first || enough.getAsBoolean()) {
          return;
        }
      }
    } catch (KafkaException e) {
      throw connection.failure("read topic '" + topic + "'", e);
    }
  }
}

package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import takt.api.connector.ShardProgress;
import takt.connectors.Pins;

/** Reads what a job's shards have committed to the progress topic. For one thread. */
final class ProgressLog implements AutoCloseable {
  private static final int VERSION = 1;
  private static final Duration POLL = Duration.ofMillis(100);

  /** Longer than a dead writer's transaction can hide the records after its own. */
  private static final Duration PATIENCE = KafkaShardWriter.TRANSACTION_TIMEOUT.multipliedBy(2);

  private final TopicPartition partition;
  private final String keyPrefix;
  private final Consumer<byte[], byte[]> consumer;
  private final @Nullable ShardProgress[] shards;

  ProgressLog(PinnedSink pinned, long jobId) throws IOException {
    partition = new TopicPartition(pinned.progress(), 0);
    keyPrefix = jobId + "/";
    shards = new ShardProgress[pinned.shards()];
    consumer = pinned.connection().consumer();
    consumer.assign(List.of(partition));
  }

  static byte[] encode(ShardProgress progress) throws IOException {
    return Pins.write(VERSION, progress).getBytes(UTF_8);
  }

  static ShardProgress decode(byte[] value) throws IOException {
    ShardProgress progress = Pins.read(new String(value, UTF_8), VERSION, ShardProgress.class);
    // A missing key would read as batch 0, and all would be published again.
    if (!Arrays.equals(encode(progress), value)) {
      throw new IOException("a record of progress is not as Takt writes it");
    }
    return progress;
  }

  ProducerRecord<byte[], byte[]> record(int shard, ShardProgress progress) throws IOException {
    return record(keyPrefix + shard, encode(progress));
  }

  /** A record that readers pass over. Its offset is proof of how far the topic really goes. */
  ProducerRecord<byte[], byte[]> probe() {
    return record("claim", new byte[0]);
  }

  /** Reads back from an offset until every shard's last record is found, or there is no more. */
  void readUpTo(long end) throws IOException {
    long first = consumer.beginningOffsets(List.of(partition)).getOrDefault(partition, 0L);
    long startNanos = System.nanoTime();
    for (long span = 256; ; span *= 32) {
      consumer.seek(partition, Math.max(first, end - span));
      while (consumer.position(partition) < end) {
        if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
          throw new IOException("an open transaction hides the end of topic " + partition.topic());
        }
        poll(POLL);
      }
      if (end - span <= first || Arrays.stream(shards).allMatch(Objects::nonNull)) {
        return;
      }
    }
  }

  ShardProgress of(int shard) {
    ShardProgress found = shards[shard];
    return found == null ? ShardProgress.START : found;
  }

  /** See {@link takt.api.connector.ShardWriter#othersNextBatch}. */
  long othersNextBatch(int shard, long wanted) throws IOException {
    if (shards.length > 1) {
      poll(lowestBut(shard) < wanted ? POLL : Duration.ZERO);
    }
    return lowestBut(shard);
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  private long lowestBut(int shard) {
    long lowest = Long.MAX_VALUE;
    for (int other = 0; other < shards.length; other++) {
      if (other != shard) {
        lowest = Math.min(lowest, of(other).nextBatch());
      }
    }
    return lowest;
  }

  private void poll(Duration limit) throws IOException {
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(limit)) {
      String key = record.key() == null ? "" : new String(record.key(), UTF_8);
      if (key.startsWith(keyPrefix)) {
        int shard = Integer.parseInt(key.substring(keyPrefix.length()));
        // The job that this one goes on from may have had more shards.
        if (shard < shards.length) {
          shards[shard] = decode(record.value());
        }
      }
    }
  }

  private ProducerRecord<byte[], byte[]> record(String key, byte[] value) {
    return new ProducerRecord<>(partition.topic(), 0, key.getBytes(UTF_8), value);
  }
}

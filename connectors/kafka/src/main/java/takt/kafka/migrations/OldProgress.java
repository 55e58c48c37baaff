package takt.kafka.migrations;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import takt.api.connector.ShardProgress;
import takt.connectors.Pins;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;
import takt.kafka.sink.BackwardSearch;
import takt.kafka.sink.PinnedSink;

/** Finds where the transactions of a sink of version 1 have left a job. */
public final class OldProgress {
  private static final int VERSION = 1;
  private static final Map<String, Object> PATIENT = Map.of("max.block.ms", 15_000);

  private OldProgress() {}

  /**
   * Settles each shard's last transactions, shuts out their writers, and then reads the progress.
   */
  public static List<ShardProgress> takeOver(
      Topics topics, PinnedSink pinned, String progress, int shards, long jobId)
      throws IOException {
    KafkaConnection connection = pinned.connection();
    String id = topics.describe(progress).map(t -> t.topicId().toString()).orElse("");
    if (!id.equals(pinned.progressId())) {
      throw new IOException(
          "topic '%s' at %s has been deleted, so what was published is not known and nothing more will be; 'takt read' has the output"
              .formatted(progress, connection));
    }
    for (int shard = 0; shard < shards; shard++) {
      for (String turn : List.of("", "-b")) {
        String writer = "takt-" + pinned.topics().get(0) + "-" + jobId + "-" + shard + turn;
        use(
            connection,
            Map.of("transactional.id", writer),
            producer -> {
              producer.initTransactions();
              return 0;
            });
      }
    }
    // A deposed leader can report an old end, but cannot acknowledge a record.
    var probe = new ProducerRecord<>(progress, 0, "claim".getBytes(UTF_8), new byte[0]);
    long end =
        use(
            connection,
            Map.of(),
            producer ->
                connection
                    .await("write to topic '" + progress + "'", producer.send(probe))
                    .offset());
    return read(connection, progress, end, shards, jobId);
  }

  /** The last progress of each of a job's first shards, before an offset. */
  public static List<ShardProgress> read(
      KafkaConnection connection, String topic, long end, int shards, long jobId)
      throws IOException {
    ShardProgress[] found = new ShardProgress[shards];
    Arrays.fill(found, ShardProgress.START);
    List<String> keys = IntStream.range(0, shards).mapToObj(shard -> jobId + "/" + shard).toList();
    BackwardSearch.read(
        connection,
        topic,
        end,
        (ConsumerRecord<byte[], byte[]> record) -> {
          int shard = record.key() == null ? -1 : keys.indexOf(new String(record.key(), UTF_8));
          if (shard >= 0) {
            found[shard] = decode(record.value());
          }
        },
        () -> !Arrays.asList(found).contains(ShardProgress.START));
    return List.of(found);
  }

  public static ShardProgress decode(byte[] value) throws IOException {
    String text = new String(value, UTF_8);
    ShardProgress progress = Pins.read(text, VERSION, ShardProgress.class);
    // A missing key would read as batch 0, and all would be published again.
    if (!Pins.write(VERSION, progress).equals(text)) {
      throw new IOException("a record of progress is not as Takt writes it");
    }
    return progress;
  }

  private interface Use {
    long of(Producer<byte[], byte[]> producer) throws IOException;
  }

  private static long use(KafkaConnection connection, Map<String, Object> fixed, Use use)
      throws IOException {
    Producer<byte[], byte[]> producer = connection.producer(PATIENT, fixed);
    try {
      return use.of(producer);
    } catch (KafkaException e) {
      throw connection.failure("end the job's earlier transactions", e);
    } finally {
      producer.close(Duration.ZERO);
    }
  }
}

package takt.kafka.sink;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartitionInfo;
import takt.api.connector.ShardWriter;
import takt.api.connector.Sink;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkProvider;
import takt.kafka.KafkaAddress;
import takt.kafka.TopicRisks;
import takt.kafka.Topics;

/** Serves {@code kafka://HOST:PORT/TOPIC} as a sink. docs/kafka.md lists its options. */
public final class KafkaSinkProvider implements SinkProvider {
  private static final List<String> OPTIONS =
      List.of("format", "config", "accept", "shards", "partitions");

  /** Takt's brokers keep records until a job trims them, which no job does for output. */
  private static final Map<String, String> KEPT_A_WEEK =
      Map.of("retention.ms", String.valueOf(Duration.ofDays(7).toMillis()));

  private static final Map<String, String> COMPACTED =
      Map.of("cleanup.policy", "compact", "segment.bytes", String.valueOf(4 << 20));

  @Override
  public String scheme() {
    return KafkaAddress.SCHEME;
  }

  @Override
  public String pin(String text, SinkContext job) throws IOException {
    KafkaAddress address = KafkaAddress.parse(text, OPTIONS);
    String format = address.format().toString();
    int shards = (int) address.number("shards", 1, 256, 1);
    int partitions = (int) address.number("partitions", shards, 10_000, shards);
    try (Topics topics = new Topics(address.connection())) {
      Map<String, String> kept = topics.copiesIfOurs().isPresent() ? KEPT_A_WEEK : Map.of();
      List<String> names = new ArrayList<>();
      List<TopicPartitionInfo> first = List.of();
      for (SinkContext.Output output : job.outputs()) {
        String name = address.topic() + (names.isEmpty() ? "" : "." + output.name());
        TopicDescription rows = topics.createIfMissing(name, partitions, kept, first);
        prepareForRows(topics, address, rows, shards);
        first = first.isEmpty() ? rows.partitions() : first;
        names.add(name);
      }
      TopicDescription markers =
          topics.createIfMissing(address.topic() + "._batches", 1, kept, first);
      prepareForRows(topics, address, markers, 1);
      TopicDescription progress =
          topics.createIfMissing(address.topic() + "._progress", 1, COMPACTED, first);
      new TopicRisks(topics, progress).refuseUnless(address.accepted());
      if (!topics.settings(progress.name()).getOrDefault("cleanup.policy", "").equals("compact")) {
        throw new IllegalArgumentException(
            "topic '"
                + progress.name()
                + "' needs cleanup.policy=compact, or progress would expire");
      }
      return new PinnedSink(
              topics.connection(),
              names,
              markers.name(),
              progress.name(),
              progress.topicId().toString(),
              format,
              shards)
          .write();
    }
  }

  @Override
  public Sink open(String text, SinkContext job) throws IOException {
    PinnedSink pinned = PinnedSink.read(text);
    return new Sink() {
      @Override
      public int shards() {
        return pinned.shards();
      }

      @Override
      public ShardWriter claim(int shard) throws IOException {
        return KafkaShardWriter.claim(pinned, job, shard);
      }
    };
  }

  private static void prepareForRows(
      Topics topics, KafkaAddress address, TopicDescription topic, int shards) throws IOException {
    TopicRisks risks = new TopicRisks(topics, topic);
    if (risks.isCompacted()) {
      throw new IllegalArgumentException(
          "topic '%s' has cleanup.policy=compact, which needs keys, and rows have none; use delete"
              .formatted(topic.name()));
    }
    risks.refuseUnless(address.accepted());
    if (topic.partitions().size() < shards) {
      throw new IllegalArgumentException(
          "topic '%s' has %d partitions, but each of %d shards needs its own; add some"
              .formatted(topic.name(), topic.partitions().size(), shards));
    }
  }
}

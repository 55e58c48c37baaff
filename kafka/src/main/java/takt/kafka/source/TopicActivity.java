package takt.kafka.source;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import takt.kafka.Topics;

/**
 * When any partition of the input last got a record, also one that another worker reads. It asks
 * the brokers only while it is asked itself, and never waits for them. Thread-safe.
 */
final class TopicActivity {
  private static final long LOOK_EVERY_MS = 50;

  private final Links links;
  private final String topic;
  private final PartitionCount count;
  private @Nullable CompletableFuture<Map<TopicPartition, ListOffsetsResultInfo>> asked;
  private long askedAtMs;
  private long endsSum = -1;
  private long lastMs;

  TopicActivity(Links links, String topic, PartitionCount count) {
    this.links = links;
    this.topic = topic;
    this.count = count;
  }

  /** No record that it has heard of is later than this. A look that fails counts as a record. */
  synchronized long lastMs(long nowMs) throws IOException {
    if (asked != null && asked.isDone()) {
      long sum =
          asked.isCompletedExceptionally()
              ? -1
              : asked.join().values().stream().mapToLong(ListOffsetsResultInfo::offset).sum();
      lastMs = sum < 0 || sum != endsSum ? nowMs : lastMs;
      endsSum = sum;
      asked = null;
    }
    if (asked == null && Math.abs(nowMs - askedAtMs) >= LOOK_EVERY_MS) {
      Map<TopicPartition, OffsetSpec> all = new HashMap<>();
      Topics.partitions(topic, count.partitions()).forEach(at -> all.put(at, OffsetSpec.latest()));
      asked =
          links.topics().admin().listOffsets(all).all().toCompletionStage().toCompletableFuture();
      askedAtMs = nowMs;
    }
    return lastMs;
  }
}

package takt.kafka.source.ends;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import takt.kafka.Topics;
import takt.kafka.source.Links;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.cuts.PartitionCount;

/**
 * When any partition of a job's topics last got a record, also one that another worker reads. It
 * asks the brokers only while it is asked itself, and never waits for them. Thread-safe.
 */
public final class TopicActivity {
  private static final long LOOK_EVERY_MS = 50;

  /** Of the sources that are open in this process, with their jobs' ids. */
  private static final Map<TopicActivity, Long> OPEN = new ConcurrentHashMap<>();

  private final Links links;
  private final PinnedTopic topic;
  private final PartitionCount count;
  private @Nullable CompletableFuture<Map<TopicPartition, ListOffsetsResultInfo>> asked;
  private long askedAtMs;
  private long endsSum = -1;
  private long lastMs;

  public TopicActivity(Links links, PinnedTopic topic, PartitionCount count) {
    this.links = links;
    this.topic = topic;
    this.count = count;
  }

  /** Until {@link #leave}, the job's other sources look at this topic too. */
  public void join(long jobId) {
    OPEN.put(this, jobId);
  }

  public void leave() {
    OPEN.remove(this);
  }

  /** No record that it has heard of is later than this. A look that fails counts as a record. */
  long lastMs(long nowMs) {
    Long job = OPEN.get(this);
    long latestMs = ownLastMs(nowMs);
    for (var other : OPEN.entrySet()) {
      if (other.getValue().equals(job)) {
        latestMs = Math.max(latestMs, other.getKey().ownLastMs(nowMs));
      }
    }
    return latestMs;
  }

  private synchronized long ownLastMs(long nowMs) {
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
      int partitions = Math.max(topic.firstOffsets().size(), count.partitions());
      Topics.partitions(topic.topic(), partitions).forEach(at -> all.put(at, OffsetSpec.latest()));
      try {
        asked =
            links.topics().admin().listOffsets(all).all().toCompletionStage().toCompletableFuture();
      } catch (IOException e) {
        asked = CompletableFuture.failedFuture(e);
      }
      askedAtMs = nowMs;
    }
    return lastMs;
  }
}

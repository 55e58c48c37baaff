package takt.kafka.source;

import java.io.IOException;
import java.time.Instant;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.KafkaFailure;
import takt.kafka.Topics;

/**
 * Chooses when a topic's batch 0 opens: at its oldest record, or now if it is empty. The first job
 * leaves its choice in a consumer group, so that later jobs number their batches the same way.
 */
final class Origins {
  static final String GROUP_PREFIX = "takt-origin-";

  private static final Logger LOG = LoggerFactory.getLogger(Origins.class);

  /** No Kafka record is really older; such a time is a zero, or seconds taken for milliseconds. */
  private static final long OLDEST_MS = Instant.parse("2010-01-01T00:00:00Z").toEpochMilli();

  private Origins() {}

  static long choose(Topics topics, TopicDescription topic, long intervalMs, long nowMs)
      throws IOException {
    LongSummaryStatistics firstTimes =
        topics
            .offsets(topic.name(), topic.partitions().size(), OffsetSpec.forTimestamp(OLDEST_MS))
            .stream()
            .filter(first -> first.offset() >= 0 && first.timeMs() <= nowMs)
            .mapToLong(Topics.Offset::timeMs)
            .summaryStatistics();
    long originMs = Math.min(nowMs, firstTimes.getMin());
    try {
      OptionalLong earlier = recall(topics, topic);
      // One stray old record must not renumber the batches, but history loaded since must.
      if (earlier.isPresent()
          && (firstTimes.getCount() == 0 || firstTimes.getMax() >= earlier.getAsLong())) {
        originMs = earlier.getAsLong();
      }
      remember(topics, topic, originMs - originMs % intervalMs);
    } catch (KafkaFailure e) {
      if (!e.is(AuthorizationException.class)) {
        throw e;
      }
      LOG.warn("Other jobs on this topic may number its batches differently: {}", e.getMessage());
    }
    return originMs - originMs % intervalMs;
  }

  private static OptionalLong recall(Topics topics, TopicDescription topic) throws IOException {
    OffsetAndMetadata note =
        Groups.offsets(topics, group(topic)).get(new TopicPartition(topic.name(), 0));
    return note == null ? OptionalLong.empty() : Groups.number(note, 0);
  }

  private static void remember(Topics topics, TopicDescription topic, long originMs)
      throws IOException {
    Groups.commit(
        topics,
        group(topic),
        Map.of(new TopicPartition(topic.name(), 0), Groups.noted(0, originMs)));
  }

  private static String group(TopicDescription topic) {
    return GROUP_PREFIX + topic.topicId();
  }
}

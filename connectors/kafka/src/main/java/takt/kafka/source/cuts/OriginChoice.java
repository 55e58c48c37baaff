package takt.kafka.source.cuts;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import takt.kafka.KafkaFailure;
import takt.kafka.Topics;
import takt.kafka.source.fetch.TimeSearch;
import takt.kafka.source.retention.Groups;

/**
 * Chooses when a topic's batch 0 opens: at its oldest record, or now if it is empty. Once a job has
 * cut the topic, its choice stands, so that later jobs number their batches the same way.
 */
public final class OriginChoice {
  /** Where jobs whose source is stored in version 1 left their choice. */
  public static final String GROUP_PREFIX = "takt-origin-";

  /** No Kafka record is really older; such a time is a zero, or seconds taken for milliseconds. */
  private static final long OLDEST_MS = Instant.parse("2010-01-01T00:00:00Z").toEpochMilli();

  private final Topics topics;
  private final TopicDescription topic;
  private final long nowMs;
  private final LongSummaryStatistics firstTimes;

  public OriginChoice(Topics topics, TopicDescription topic, boolean gaps, long nowMs)
      throws IOException {
    this.topics = topics;
    this.topic = topic;
    this.nowMs = nowMs;
    firstTimes =
        TimeSearch.firstFrom(topics, topic.name(), topic.partitions().size(), gaps, OLDEST_MS)
            .stream()
            .filter(first -> first.offset() >= 0 && first.timeMs() <= nowMs)
            .mapToLong(Topics.Offset::timeMs)
            .summaryStatistics();
  }

  /** The choice that the records alone give. */
  public TopicOrigin ofRecords() {
    return new TopicOrigin(Math.min(nowMs, firstTimes.getMin()), nowMs);
  }

  /** The choice, given the first entries in the topic of cuts. */
  TopicOrigin choose(List<CutEntry> entries) throws IOException {
    Optional<CutEntry> cut = entries.stream().filter(entry -> !entry.isOffer()).findFirst();
    if (cut.isPresent()) {
      TopicOrigin origin = cut.get().origin();
      return origin.firstSubmitMs() == TopicOrigin.UNKNOWN
          ? new TopicOrigin(origin.openMs(), cut.get().untilMs())
          : origin;
    }
    Stream<TopicOrigin> noted =
        noteInGroup().stream().mapToObj(openMs -> new TopicOrigin(openMs, nowMs));
    // An offer is dropped only if every partition now starts before it, as when history has been
    // loaded. One stray old record must not renumber the batches.
    return Stream.concat(entries.stream().map(CutEntry::origin), noted)
        .filter(offered -> firstTimes.getCount() == 0 || firstTimes.getMax() >= offered.openMs())
        .findFirst()
        .orElse(ofRecords());
  }

  private OptionalLong noteInGroup() throws IOException {
    try {
      OffsetAndMetadata note =
          Groups.offsets(topics, GROUP_PREFIX + topic.topicId())
              .get(new TopicPartition(topic.name(), 0));
      return note == null ? OptionalLong.empty() : Groups.number(note, 0);
    } catch (KafkaFailure e) {
      if (!e.is(AuthorizationException.class)) {
        throw e;
      }
      return OptionalLong.empty();
    }
  }
}

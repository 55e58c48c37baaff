package takt.kafka.source;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;
import takt.kafka.KafkaFailure;
import takt.kafka.Topics;

/**
 * The unsafe settings that a job's submit has accepted. A source before version 5 does not store
 * them. Then those count that its topics had when any process first looked, and a consumer group
 * keeps them for all others. Thread-safe.
 */
final class AcceptedRisks {
  /** A note has a bit for each, lowest first. */
  private static final List<String> SETTINGS =
      List.of(
          "replication.factor",
          "min.insync.replicas",
          "flush.messages",
          "unclean.leader.election.enable",
          "cleanup.policy",
          "retention.bytes",
          "retention.ms");

  /** Brokers drop a group that nobody writes, by default after a week. */
  private static final Duration RENEW_EVERY = Duration.ofSeconds(30);

  interface FirstLook {
    Set<String> risks() throws IOException;
  }

  private final InputTopic topic;
  private final FirstLook firstLook;
  private final String group;
  private final long jobId;
  private volatile @Nullable Collection<String> known;

  private volatile long renewAtNanos = System.nanoTime();

  AcceptedRisks(InputTopic topic, String jobName, long jobId, FirstLook firstLook) {
    this.firstLook = firstLook;
    this.topic = topic;
    this.jobId = jobId;
    group = JobProgress.ownGroup(jobName, jobId) + ".risks";
    known = topic.pinned.accepted();
  }

  /** None while they are unknown. */
  Collection<String> names() {
    return Objects.requireNonNullElse(known, List.of());
  }

  /** Blocks until they are known, or are found to be unknowable. */
  void learn() throws IOException {
    if (known == null) {
      keep();
    }
  }

  /** Reads or renews the note, if that is due. To be called now and then. */
  synchronized void keep() throws IOException {
    if (topic.pinned.accepted() != null
        || (known != null && System.nanoTime() - renewAtNanos < 0)) {
      return;
    }
    var place = new TopicPartition(topic.pinned.topic(), 0);
    Topics topics = topic.topics().tryingOnce();
    try {
      OffsetAndMetadata note = Groups.offsets(topics, group).get(place);
      Collection<String> own = known;
      long bits =
          note == null
              ? bitsOf(own == null ? firstLook.risks() : own)
              : Groups.number(note, 2).orElse(0);
      Groups.commit(topics, group, Map.of(place, Groups.noted(0, jobId, 0, bits)));
      known = SETTINGS.stream().filter(name -> (bits & bitsOf(List.of(name))) != 0).toList();
      renewAtNanos = System.nanoTime() + RENEW_EVERY.toNanos();
    } catch (KafkaFailure e) {
      Groups.passIfNotAllowed(e);
      if (known == null && !topics.lacking(place.topic(), Set.of(AclOperation.WRITE)).isEmpty()) {
        known = firstLook.risks(); // A login that may only read acknowledges no input.
      }
    }
  }

  private static long bitsOf(Collection<String> names) {
    return names.stream().mapToLong(name -> 1L << SETTINGS.indexOf(name)).sum();
  }
}

package takt.kafka.source;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import takt.api.connector.Position;
import takt.kafka.Topics;

/**
 * Keeps a job's input from being trimmed, on brokers that Takt runs. It is a consumer group whose
 * offsets follow the job's checkpoints after a delay. Records are deleted only once every consumer
 * group on the topic is past them.
 *
 * <p>The delay runs from when the job released the records, and not from their timestamps, so
 * history that was loaded a moment ago stays for a backfill. Each committed offset carries a note
 * with the next offset and the time at which that was released.
 */
final class InputHold {
  static final String PREFIX = "takt-hold-";
  private static final Duration TRIAL = Duration.ofHours(1);

  private final Topics topics;
  private final PinnedTopic pinned;
  private final String group;

  InputHold(Topics topics, PinnedTopic pinned, String jobName, long jobId) {
    this.topics = topics;
    this.pinned = pinned;
    group = PREFIX + jobName + "-" + jobId;
  }

  /** Holds all that the job will read, for a while: its submit may yet be refused. */
  void takeOnTrial(long nowMs) throws IOException {
    holdAll(offset -> Groups.noted(offset, offset, 0, nowMs + TRIAL.toMillis()));
  }

  /** Makes the hold last, before the job's first batch. */
  void confirm() throws IOException {
    holdAll(OffsetAndMetadata::new);
  }

  private void holdAll(LongFunction<OffsetAndMetadata> hold) throws IOException {
    if (pinned.ours()) {
      Map<TopicPartition, OffsetAndMetadata> start = new HashMap<>();
      for (TopicPartition each : Topics.partitions(pinned.topic(), pinned.firstOffsets().size())) {
        start.put(each, hold.apply(pinned.firstOffset(each.partition())));
      }
      Groups.commit(topics, group, start);
    }
  }

  void giveUp() throws IOException {
    if (pinned.ours()) {
      Groups.delete(topics, group);
    }
  }

  /**
   * Hears that the job no longer needs what lies before these positions, and trims what it may.
   *
   * @return whether it was time to trim
   */
  boolean release(List<Position> positions, long nowMs) throws IOException {
    if (!pinned.ours()) {
      return false;
    }
    var held = Groups.offsets(topics, group);
    Map<TopicPartition, OffsetAndMetadata> moved = new HashMap<>();
    for (Position released : positions) {
      TopicPartition partition = new TopicPartition(pinned.topic(), released.partition());
      OffsetAndMetadata hold = held.getOrDefault(partition, new OffsetAndMetadata(0));
      if (nowMs - Groups.number(hold, 1).orElse(0) >= pinned.keepMs()) {
        long next =
            pinned.keepMs() == 0 ? released.offset() : Groups.number(hold, 0).orElse(hold.offset());
        moved.put(partition, Groups.noted(next, released.offset(), nowMs));
      }
    }
    if (!moved.isEmpty()) {
      Groups.commit(topics, group, moved);
      trim(moved, nowMs);
    }
    return !moved.isEmpty();
  }

  private void trim(Map<TopicPartition, OffsetAndMetadata> ours, long nowMs) throws IOException {
    Map<TopicPartition, Long> floors = new HashMap<>();
    ours.forEach((partition, hold) -> floors.put(partition, hold.offset()));
    for (String other : new ConsumerGroupList(topics).groups()) {
      if (other.startsWith(OriginChoice.GROUP_PREFIX)) {
        continue;
      }
      var offsets = Groups.offsets(topics, other);
      if (other.startsWith(PREFIX) && hasLapsed(offsets.values(), nowMs)) {
        Groups.delete(topics, other);
      } else if (offsets.keySet().stream().anyMatch(each -> each.topic().equals(pinned.topic()))) {
        // A reader that has not come to a partition yet needs all of it.
        floors.replaceAll(
            (partition, floor) ->
                Math.min(
                    floor, offsets.getOrDefault(partition, new OffsetAndMetadata(0)).offset()));
      }
    }
    Map<TopicPartition, RecordsToDelete> spent = new HashMap<>();
    floors.forEach((partition, floor) -> spent.put(partition, RecordsToDelete.beforeOffset(floor)));
    topics.connection().await("trim " + pinned, topics.admin().deleteRecords(spent).all());
  }

  private static boolean hasLapsed(Collection<OffsetAndMetadata> holds, long nowMs)
      throws IOException {
    return !holds.isEmpty() && Groups.number(holds.iterator().next(), 2).orElse(nowMs) < nowMs;
  }
}

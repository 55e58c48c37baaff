package takt.kafka.source.cuts;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaAddress;
import takt.kafka.Topics;
import takt.kafka.source.Pause;
import takt.kafka.source.PlainWrites;
import takt.kafka.source.fetch.LatestTimes;

/**
 * Sees to it that all records of a new range are sealed, so that every job puts them in the same
 * batches. Where no job has cut them, it stores one seal at the range's end, with the time of the
 * last record. Blocks.
 */
public record RangeEndSeal(
    KafkaAddress address,
    Topics inputs,
    TopicDescription input,
    OriginChoice origins,
    LatestTimes times,
    long rereadMs) {
  /** How long a login that may only read waits for a running job. A whole submit has 20 s. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private static final Seal NONE = new Seal(0, 0);

  /**
   * Gives the cuts that the range is to follow.
   *
   * @param firstOffsets 0 for the partitions that it lacks
   */
  public CutTopicSetup.Found store(
      TopicRange range, List<Long> firstOffsets, CutTopicSetup.Found first) throws IOException {
    Map<Integer, Long> ends = new HashMap<>();
    for (int partition = 0; partition < range.endOffsets().size(); partition++) {
      long from = partition < firstOffsets.size() ? firstOffsets.get(partition) : 0;
      if (from < range.endFrom(partition, from)) {
        ends.put(partition, range.endFrom(partition, from));
      }
    }
    long startNanos = System.nanoTime();
    CutTopicSetup.Found found = first;
    long leadMs = 0;
    for (boolean isSetUp = false; ; found = look()) {
      long roundNanos = System.nanoTime();
      Map<Integer, Seal> last = lastSeals(found, range.endOffsets().size());
      Map<Integer, Long> uncut = new HashMap<>(ends);
      uncut.entrySet().removeIf(end -> offsetIn(last, end.getKey()) >= end.getValue());
      if (uncut.isEmpty()) {
        return found;
      }
      if (roundNanos - startNanos > 3 * PATIENCE.toNanos()) {
        throw new IOException("the range's end is not sealed yet in " + found.pin().topic());
      }
      if (isSetUp && found.stored() != null) {
        // A seal is void if a job stores a later one first, as one does for each batch while it
        // holds a record back. The next seal then gets ahead of those.
        append(found, range, last, uncut, leadMs);
        leadMs = 2 * (leadMs + (System.nanoTime() - roundNanos) / 1_000_000);
      } else if (mayOnlyRead(found) && System.nanoTime() - startNanos < PATIENCE.toNanos()) {
        Pause.briefly("the range's last records were cut");
      } else {
        var unused = CutTopicSetup.pin(address, inputs, input, origins, rereadMs);
        isSetUp = true;
      }
    }
  }

  private CutTopicSetup.Found look() throws IOException {
    return requireNonNull(CutTopicSetup.find(address, input, origins));
  }

  private static long offsetIn(Map<Integer, Seal> last, int partition) {
    return last.getOrDefault(partition, NONE).offset();
  }

  private static boolean mayOnlyRead(CutTopicSetup.Found found) throws IOException {
    try (Topics topics = new Topics(found.pin().connection())) {
      return found.stored() != null
          && !topics.lacking(found.pin().topic(), Set.of(AclOperation.WRITE)).isEmpty();
    }
  }

  /**
   * It repeats the other partitions' last seals, so that the next range finds all at the logs' end.
   * Log 0 always gets an entry, since that one fixes the topic's origin.
   */
  private void append(
      CutTopicSetup.Found found,
      TopicRange range,
      Map<Integer, Seal> last,
      Map<Integer, Long> uncut,
      long leadMs)
      throws IOException {
    TopicRange.Cuts stored = requireNonNull(found.stored());
    Map<Integer, Seal> seals = new HashMap<>(last);
    times
        .before(uncut, partition -> offsetIn(last, partition), range)
        .forEach(
            (partition, timeMs) ->
                seals.put(
                    partition,
                    new Seal(
                        requireNonNull(uncut.get(partition)),
                        Math.max(timeMs, last.getOrDefault(partition, NONE).timeMs() + leadMs))));
    CutTopic.Pin pin = found.pin();
    int logs = stored.endOffsets().size();
    try (BrokerRequests wire = new BrokerRequests(pin.connection(), pin.topic())) {
      for (int log = 0; log < logs; log++) {
        int number = log;
        Map<Integer, Seal> its = new HashMap<>(seals);
        its.keySet().removeIf(partition -> partition % logs != number);
        if (log == 0 || !its.isEmpty()) {
          CutEntry entry = CutEntry.ofRange(pin.origin(), logs, range.endOffsets().size(), its);
          PlainWrites.appendTo(
              Uuid.fromString(stored.topicId()),
              wire,
              pin.connection(),
              log,
              entry.toRecord(System.currentTimeMillis()));
        }
      }
    }
  }

  /** By partition, how far the stored seals have come, for those that have any. */
  private static Map<Integer, Seal> lastSeals(CutTopicSetup.Found found, int partitions)
      throws IOException {
    Map<Integer, Seal> last = new HashMap<>();
    TopicRange.Cuts stored = found.stored();
    if (stored == null) {
      return last;
    }
    try (CutTopic topic = new CutTopic(found.pin())) {
      long fromMs = topic.lastSealedMs(stored.endOffsets()) - PartitionSealer.LOOK_BACK_MS;
      List<Integer> all = IntStream.range(0, partitions).boxed().toList();
      var seals = new RangeSeals(topic, stored, all, Math.max(0, fromMs));
      for (int partition : all) {
        for (var more = seals.next(partition); !more.isEmpty(); more = seals.next(partition)) {
          more.forEach(seal -> last.merge(partition, seal, RangeEndSeal::followedBy));
        }
        seals.forget(partition);
      }
    }
    return last;
  }

  /** As a {@link PartitionSealer} takes them. */
  private static Seal followedBy(Seal last, Seal next) {
    return next.timeMs() < last.timeMs()
        ? last
        : new Seal(Math.max(last.offset(), next.offset()), next.timeMs());
  }
}

package takt.kafka.sink;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import takt.api.connector.SinkContext;
import takt.kafka.TopicEnds;

/**
 * Keeps each key in its partition when a job goes on from an export. A key's partition depends on
 * how many there are, so those that were added under the exported job stay unused.
 */
final class KeyedPartitions {
  /** The highest partitions with records tell the most. */
  private static final int MOST_SAMPLED = 8;

  /** A key's hash, as Kafka's producer takes it, and where it was found. */
  private record Placed(int hash, int partition) {}

  private KeyedPartitions() {}

  /**
   * How many of a topic's partitions the job fills. Blocks.
   *
   * @param present how many it has now
   */
  static int of(PinnedSink pinned, SinkContext job, String topic, long identity, int present)
      throws IOException {
    int output = pinned.topics().indexOf(topic);
    boolean hasKeys =
        output >= 0
            && (job.outputs().get(output).hasKeys()
                || job.outputs().get(output).columns().stream()
                    .anyMatch(column -> column.name().equals(pinned.key())));
    if (!hasKeys) {
      return present;
    }
    List<EarlierJob> own = pinned.earlierJobs();
    OptionalInt filled = byNewest(own == null ? List.of() : own, topic, identity);
    EarlierPage page = pinned.earlierPage();
    while (filled.isEmpty() && page != null && page.isAbout(topic, identity)) {
      // The gap watch reports a page that is lost.
      EarlierPage.Content content = page.read(pinned.connection(), pinned.pages()).orElse(null);
      filled = content == null ? filled : byNewest(content.jobs(), topic, identity);
      page = content == null ? null : content.before();
    }
    if (filled.isPresent()) {
      return Math.min(present, filled.getAsInt());
    }
    OptionalInt original = ofNamesake(pinned, topic);
    return pinned.inherits() != null || original.isPresent()
        ? byKeys(pinned, topic, present, original)
        : present;
  }

  /**
   * For a mirror, or an export that does not say. The count is the first that gives some of each
   * partition's keys their place: that of the original topic, the present one, or else the least.
   * If none does, or if the topic is new, all partitions are used.
   */
  private static int byKeys(PinnedSink pinned, String topic, int present, OptionalInt original)
      throws IOException {
    List<Long> ends = TopicEnds.of(pinned.connection(), topic, present);
    Map<Integer, Long> from = new TreeMap<>();
    for (int partition = present - 1; partition >= 0 && from.size() < MOST_SAMPLED; partition--) {
      if (ends.get(partition) > 0) {
        from.put(partition, 0L);
      }
    }
    List<Placed> keys =
        Samples.from(pinned.connection(), topic, from, KeyedPartitions::keysOf).stream()
            .flatMap(List::stream)
            .distinct()
            .toList();
    if (keys.isEmpty() && pinned.inherits() == null) {
      return present;
    }
    IntStream likely = IntStream.concat(original.stream(), IntStream.of(present));
    return IntStream.concat(likely, IntStream.range(1, present))
        .filter(count -> count <= present)
        .filter(count -> keys.stream().allMatch(key -> key.hash() % count == key.partition()))
        .findFirst()
        .orElse(present);
  }

  private static List<Placed> keysOf(int partition, RecordBatch batch) {
    List<Placed> keys = new ArrayList<>();
    for (var record : batch) {
      if (record.hasKey() && !batch.isControlBatch()) {
        keys.add(
            new Placed(Utils.toPositive(Utils.murmur2(Utils.toArray(record.key()))), partition));
      }
    }
    return keys;
  }

  /** How many partitions the exported job filled in a topic of this name, wherever that was. */
  private static OptionalInt ofNamesake(PinnedSink pinned, String topic) throws IOException {
    List<EarlierJob> jobs = Objects.requireNonNullElse(pinned.earlierJobs(), List.of());
    EarlierPage page = pinned.earlierPage();
    if (jobs.isEmpty() && page != null) {
      jobs =
          page.read(pinned.connection(), pinned.pages())
              .map(EarlierPage.Content::jobs)
              .orElse(jobs);
    }
    return jobs.stream()
        .map(job -> job.topics().get(topic))
        .filter(Objects::nonNull)
        .mapToInt(tips -> tips.entries().size())
        .findFirst();
  }

  private static OptionalInt byNewest(List<EarlierJob> jobs, String topic, long identity) {
    return jobs.stream()
        .map(job -> job.tipsOf(topic, identity))
        .filter(Objects::nonNull)
        .mapToInt(tips -> tips.entries().size())
        .findFirst();
  }
}

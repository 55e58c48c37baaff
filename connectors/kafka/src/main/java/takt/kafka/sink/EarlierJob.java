package takt.kafka.sink;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs.Tip;
import takt.connectors.Pins;

/**
 * What an exported job has written to a sink, so that the jobs which go on there notice its loss.
 *
 * @param producerIds by era
 * @param gapsBeforeMs see {@link Accepted}
 * @param topics by name. If one was made anew, some tips may still be of the old one, and nothing
 *     says which is which. Each further one is then under its {@link #keyOf}.
 */
record EarlierJob(List<Long> producerIds, long gapsBeforeMs, Map<String, Tips> topics) {
  /** A topic's {@link Tip}s, by partition. */
  record Tips(
      long identity,
      PackedNumbers entries,
      PackedNumbers expired,
      PackedNumbers lastEnds,
      PackedNumbers eras) {
    /** Those of another topic of the same name count as none. */
    static Tips of(List<Tip> tips, long identity) {
      return new Tips(
          identity,
          column(tips, tip -> tip.identity() == identity ? tip.entries() : 0),
          column(tips, Tip::expired),
          column(tips, Tip::lastEnd),
          column(tips, Tip::era));
    }

    private static PackedNumbers column(List<Tip> tips, ToLongFunction<Tip> part) {
      return new PackedNumbers(tips.stream().map(part::applyAsLong).toList());
    }
  }

  /** The job with this sink, and then those that its pin lists. */
  static List<EarlierJob> line(PinnedSink pinned, SinkPlan plan, List<Tip> tips) {
    Map<String, Tips> topics = new TreeMap<>();
    int first = 0;
    for (SinkPlan.Topic topic : plan.topics()) {
      List<Tip> its = tips.subList(first, first + topic.partitions());
      for (long identity : its.stream().mapToLong(Tip::identity).distinct().toArray()) {
        String key =
            topics.containsKey(topic.name()) ? keyOf(topic.name(), identity) : topic.name();
        topics.put(key, Tips.of(its, identity));
      }
      first += topic.partitions();
    }
    long gapsBeforeMs = pinned.acceptedOrNothing().gapsBeforeMs();
    List<EarlierJob> line = new ArrayList<>();
    line.add(new EarlierJob(pinned.producerIds(plan), gapsBeforeMs, topics));
    line.addAll(pinned.watchedJobs());
    return line;
  }

  /** No topic has such a name. */
  static String keyOf(String topic, long identity) {
    return topic + "/" + identity;
  }

  /** Null unless it has known this very topic. */
  @Nullable Tips tipsOf(String topic, long identity) {
    Tips tips = topics.get(topic);
    return tips != null && tips.identity == identity ? tips : topics.get(keyOf(topic, identity));
  }

  /** Null unless it has written to this partition of this very topic. */
  @Nullable Tip tipOf(String topic, int partition, long identity) {
    Tips tips = tipsOf(topic, identity);
    if (tips == null
        || partition >= tips.entries.size()
        || tips.entries.get(partition) <= tips.expired.get(partition)) {
      return null;
    }
    long lastEnd = tips.lastEnds.get(partition);
    return new Tip(
        tips.entries.get(partition),
        lastEnd,
        identity,
        tips.expired.get(partition),
        lastEnd,
        (int) tips.eras.get(partition));
  }

  /** The offset of its last row in one of a topic's partitions, by that; empty if none is known. */
  Map<Integer, Long> someLastRowIn(String topic) {
    Tips tips = topics.get(topic);
    for (int partition = 0; tips != null && partition < tips.lastEnds.size(); partition++) {
      if (tips.lastEnds.get(partition) > 0) {
        return Map.of(partition, tips.lastEnds.get(partition) - 1);
      }
    }
    return Map.of();
  }

  int sizeBytes() throws IOException {
    return Pins.write(1, this).length();
  }
}

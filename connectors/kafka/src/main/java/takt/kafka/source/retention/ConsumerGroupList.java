package takt.kafka.source.retention;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import takt.kafka.Topics;

/**
 * Lists every consumer group, or fails. Kafka keeps consumer groups in the partitions of one topic,
 * and its own list silently leaves out those of a partition that is moving to another broker. So a
 * list counts only if it has a consumer group from each partition. A partition that has none is
 * given a dummy.
 */
final class ConsumerGroupList {
  /** One try at the list. */
  interface Listing {
    Set<String> take() throws IOException;
  }

  static final String OFFSETS = "__consumer_offsets";

  /**
   * One list may lack the dummies, the next what a broker kept as it failed, and then as it came
   * back.
   */
  private static final int TRIES = 4;

  private final Topics topics;
  private final int partitions;

  ConsumerGroupList(Topics topics) throws IOException {
    this.topics = topics;
    partitions =
        topics
            .describe(OFFSETS)
            .orElseThrow(() -> new IOException(topics.missing(OFFSETS)))
            .partitions()
            .size();
  }

  Set<String> groups() throws IOException {
    return complete(() -> list(topics));
  }

  Set<String> complete(Listing listing) throws IOException {
    Set<String> groups = listing.take();
    for (int tries = 1; !unheardOf(groups).isEmpty(); tries++) {
      if (tries == TRIES) {
        throw new IOException(
            "some consumer groups at " + topics.connection() + " are out of reach");
      }
      // A commit also waits until the partition has a broker again.
      for (int partition : unheardOf(groups)) {
        Groups.commit(
            topics, groupIn(partition), Map.of(new TopicPartition(OFFSETS, 0), Groups.noted(0)));
      }
      groups = listing.take();
    }
    return groups;
  }

  /** The groups that commit offsets, which those of Kafka Streams do too. */
  static Set<String> list(Topics topics) throws IOException {
    return list(topics, new HashMap<>());
  }

  /** The same, and notes every group by its name, with the share groups. */
  static Set<String> list(Topics topics, Map<String, GroupListing> every) throws IOException {
    Set<String> committing = new HashSet<>();
    for (GroupListing group : topics.groups()) {
      every.put(group.groupId(), group);
      if (!isShared(group)) {
        committing.add(group.groupId());
      }
    }
    return committing;
  }

  /** Whether it is a share group, which keeps its offsets otherwise. */
  static boolean isShared(GroupListing group) {
    return group.type().equals(Optional.of(GroupType.SHARE));
  }

  int partitionOf(String group) {
    return Utils.abs(group.hashCode()) % partitions;
  }

  private List<Integer> unheardOf(Set<String> groups) {
    Set<Integer> heard = groups.stream().map(this::partitionOf).collect(toSet());
    return IntStream.range(0, partitions).filter(each -> !heard.contains(each)).boxed().toList();
  }

  private String groupIn(int partition) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "takt-census-" + number)
        .filter(group -> partitionOf(group) == partition)
        .findFirst()
        .orElseThrow();
  }
}

package takt.kafka.source.retention;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsResult;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListShareGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.GroupSubscribedToTopicException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.KafkaFailure;
import takt.kafka.Topics;
import takt.kafka.source.retention.GroupSubscriptions.Interest;

/** Consumer groups without members, used to keep an offset and a few numbers for each partition. */
public final class Groups {
  /** What starts the name of every group that Takt makes. It only reads any other. */
  public static final String PREFIX = "takt-";

  private static final Logger LOG = LoggerFactory.getLogger(Groups.class);
  private static final String VERSION = "takt1";

  private Groups() {}

  static boolean hasOurPrefix(String group) {
    return group.startsWith(PREFIX);
  }

  /** Whether something else than Takt has committed any of these offsets. */
  static boolean haveStranger(Map<TopicPartition, OffsetAndMetadata> offsets) throws IOException {
    for (OffsetAndMetadata at : offsets.values()) {
      if (numbers(at).length == 0) {
        return true;
      }
    }
    return false;
  }

  /** Whether the brokers remember that a group has had a member, which Takt's own never have. */
  static boolean wasJoined(Topics topics, String group) throws IOException {
    try {
      return !topics
          .askAnyBroker(
              "describe group '" + group + "'",
              any ->
                  any.describeConsumerGroups(List.of(group)).all().thenApply(all -> all.get(group)))
          .isSimpleConsumerGroup();
    } catch (KafkaFailure e) {
      if (e.is(GroupIdNotFoundException.class)) {
        return false;
      }
      throw e;
    }
  }

  public static OffsetAndMetadata noted(long offset, long... numbers) {
    return new OffsetAndMetadata(offset, note(numbers));
  }

  static String note(long... numbers) {
    return LongStream.of(numbers).mapToObj(Long::toString).collect(joining(" ", VERSION + " ", ""));
  }

  /** One of the {@link #numbers}, if there are that many. */
  public static OptionalLong number(OffsetAndMetadata committed, int index) throws IOException {
    return LongStream.of(numbers(committed)).skip(index).findFirst();
  }

  /**
   * The numbers of {@link #noted}; none if something else committed the offset.
   *
   * @throws IOException if a later release did, since its numbers may mean anything
   */
  static long[] numbers(OffsetAndMetadata committed) throws IOException {
    return numbers(committed.metadata());
  }

  static long[] numbers(String note) throws IOException {
    String[] words = note.split(" ");
    if (words.length == 0 || !words[0].matches("takt\\d+")) {
      return new long[0];
    }
    if (!words[0].equals(VERSION)) {
      throw new IOException(
          "a consumer group has a note of format %s, and this release reads %s; run a later one"
              .formatted(words[0], VERSION));
    }
    try {
      return Stream.of(words).skip(1).mapToLong(Long::parseLong).toArray();
    } catch (NumberFormatException notOurs) {
      return new long[0];
    }
  }

  public static Map<TopicPartition, OffsetAndMetadata> offsets(Topics topics, String group)
      throws IOException {
    return present(
        topics.askAnyBroker(
            "read group '" + group + "'",
            any -> any.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata(group)));
  }

  /** The offsets of every group that Takt may read, by the group's name. */
  public static Map<String, Map<TopicPartition, OffsetAndMetadata>> all(Topics topics)
      throws IOException {
    Set<String> groups =
        topics.copiesIfOurs().isPresent()
            ? new ConsumerGroupList(topics).groups()
            : ConsumerGroupList.list(topics);
    return offsets(topics, groups);
  }

  private static Map<String, Map<TopicPartition, OffsetAndMetadata>> offsets(
      Topics topics, Set<String> groups) throws IOException {
    var asked =
        groups.stream().collect(toMap(name -> name, name -> new ListConsumerGroupOffsetsSpec()));
    return topics.askAnyBroker(
        "read the groups", any -> allowed(groups, any.listConsumerGroupOffsets(asked)));
  }

  /** Leaves out the groups that the login may not read, and those that have gone. */
  private static CompletableFuture<Map<String, Map<TopicPartition, OffsetAndMetadata>>> allowed(
      Set<String> groups, ListConsumerGroupOffsetsResult answers) {
    Map<String, Map<TopicPartition, OffsetAndMetadata>> all = new ConcurrentSkipListMap<>();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (String group : groups) {
      reads.add(
          answers
              .partitionsToOffsetAndMetadata(group)
              .toCompletionStage()
              .toCompletableFuture()
              .handle(
                  (offsets, error) -> {
                    if (error == null) {
                      all.put(group, present(offsets));
                    } else if (!isUnreadable(error)) {
                      throw new CompletionException(error);
                    }
                    return group;
                  }));
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> all);
  }

  private static boolean isUnreadable(Throwable error) {
    return error instanceof AuthorizationException
        || error instanceof GroupIdNotFoundException
        || (error.getCause() != null && isUnreadable(error.getCause()));
  }

  /**
   * The offsets of every group that reads a topic. Those of a share group say before which it needs
   * nothing. A group that has subscribed, and has committed nothing for the topic, has none there.
   *
   * @return empty if the brokers do not say just now whether some group has subscribed
   */
  static Optional<Map<String, Map<TopicPartition, OffsetAndMetadata>>> reading(
      Topics topics, String topic) throws IOException {
    ConsumerGroupList list = new ConsumerGroupList(topics);
    Map<String, GroupListing> every = new HashMap<>();
    Set<String> committing = list.complete(() -> ConsumerGroupList.list(topics, every));
    // Members are asked for before offsets, so that one which commits and leaves shows in either.
    Map<String, Interest> interests = new HashMap<>();
    try (GroupSubscriptions subscriptions = new GroupSubscriptions(topics, list, topic)) {
      for (GroupListing group : every.values()) {
        interests.put(group.groupId(), subscriptions.of(group));
      }
    }
    var all = offsets(topics, committing);
    for (GroupListing group : every.values()) {
      if (ConsumerGroupList.isShared(group)) {
        all.put(group.groupId(), shareStarts(topics, group.groupId()));
      }
    }
    Map<String, Map<TopicPartition, OffsetAndMetadata>> reading = new TreeMap<>();
    for (var group : all.entrySet()) {
      Interest interest = interests.get(group.getKey());
      if (interest == Interest.SOME
          || group.getValue().keySet().stream().anyMatch(each -> each.topic().equals(topic))) {
        reading.put(group.getKey(), group.getValue());
      } else if (interest == Interest.UNKNOWN) {
        LOG.info("Topic '{}' is not trimmed until group '{}' has settled", topic, group.getKey());
        return Optional.empty();
      }
    }
    return Optional.of(reading);
  }

  private static Map<TopicPartition, OffsetAndMetadata> shareStarts(Topics topics, String group)
      throws IOException {
    var asked = Map.of(group, new ListShareGroupOffsetsSpec());
    Map<TopicPartition, OffsetAndMetadata> starts = new HashMap<>();
    topics
        .askAnyBroker(
            "read group '" + group + "'",
            any -> any.listShareGroupOffsets(asked).partitionsToOffsetInfo(group))
        .forEach(
            (partition, info) ->
                starts.put(
                    partition,
                    new OffsetAndMetadata(info == null ? 0 : Math.max(0, info.startOffset()))));
    return starts;
  }

  private static Map<TopicPartition, OffsetAndMetadata> present(
      Map<TopicPartition, OffsetAndMetadata> answer) {
    var offsets = new HashMap<>(answer);
    offsets.values().removeIf(Objects::isNull);
    return offsets;
  }

  public static void commit(
      Topics topics, String group, Map<TopicPartition, OffsetAndMetadata> offsets)
      throws IOException {
    topics.askAnyBroker(
        "commit to group '" + group + "'",
        any -> any.alterConsumerGroupOffsets(group, offsets).all());
  }

  /** For Takt's own groups, which a login may lack the ACL for. */
  static Map<TopicPartition, OffsetAndMetadata> offsetsIfAllowed(Topics topics, String group)
      throws IOException {
    try {
      return offsets(topics, group);
    } catch (KafkaFailure e) {
      passIfNotAllowed(e);
      return Map.of();
    }
  }

  static void commitIfAllowed(
      Topics topics, String group, Map<TopicPartition, OffsetAndMetadata> offsets)
      throws IOException {
    try {
      commit(topics, group, offsets);
    } catch (KafkaFailure e) {
      passIfNotAllowed(e);
    }
  }

  public static void passIfNotAllowed(KafkaFailure failure) throws KafkaFailure {
    if (!failure.is(AuthorizationException.class)) {
      throw failure;
    }
  }

  /** Removes some of a group's offsets, and the group too if it has no others and no members. */
  static void deleteOffsets(Topics topics, String group, Set<TopicPartition> partitions)
      throws IOException {
    if (partitions.isEmpty()) {
      return;
    }
    try {
      topics.askAnyBroker(
          "remove offsets from group '" + group + "'",
          any -> any.deleteConsumerGroupOffsets(group, partitions).all());
      if (offsets(topics, group).isEmpty()) {
        delete(topics, group);
      }
    } catch (KafkaFailure e) {
      // A group with members has passed to somebody else, whose offsets these are by now.
      if (!e.is(GroupSubscribedToTopicException.class)
          && !e.is(GroupNotEmptyException.class)
          && !e.is(GroupIdNotFoundException.class)) {
        passIfNotAllowed(e);
      }
    }
  }

  public static void delete(Topics topics, String group) throws IOException {
    try {
      topics.askAnyBroker(
          "delete group '" + group + "'", any -> any.deleteConsumerGroups(List.of(group)).all());
    } catch (KafkaFailure e) {
      if (!e.is(GroupIdNotFoundException.class)) {
        throw e;
      }
    }
  }
}

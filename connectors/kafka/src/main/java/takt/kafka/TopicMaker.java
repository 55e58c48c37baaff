package takt.kafka;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicExistsException;

/** Creates one topic, as safe as the brokers allow. */
final class TopicMaker {
  private static final int COPIES = 3;

  private final Topics topics;
  private final String topic;
  private final int partitions;
  private final Map<String, String> settings;
  private int copies = COPIES;

  TopicMaker(Topics topics, String topic, int partitions, Map<String, String> more) {
    this.topics = topics;
    this.topic = topic;
    this.partitions = partitions;
    settings = new TreeMap<>(more);
    settings.putIfAbsent("flush.messages", "1");
    settings.put("min.insync.replicas", "2");
    settings.put("unclean.leader.election.enable", "false");
  }

  void make() throws IOException {
    OptionalInt ours = topics.copiesIfOurs();
    if (ours.isPresent()) {
      // Kafka's default. Each fetch reads the head of every batch since the index's last entry.
      settings.putIfAbsent("index.interval.bytes", "4096");
    }
    while (true) {
      NewTopic wanted = new NewTopic(topic, partitions, (short) copies).configs(settings);
      try {
        topics.askAnyBroker(
            "create topic '" + topic + "'", any -> any.createTopics(List.of(wanted)).all());
        return;
      } catch (KafkaFailure e) {
        if (e.is(TopicExistsException.class)) {
          return;
        }
        if (e.is(InvalidReplicationFactorException.class) && copies > ours.orElse(1)) {
          requireSmallCluster(e);
          setCopies(copies - 1);
        } else if (!leaveOutRefused(e)) {
          throw e;
        }
      }
    }
  }

  private void setCopies(int count) {
    copies = count;
    settings.replace("min.insync.replicas", String.valueOf(Math.min(2, count)));
  }

  /**
   * KRaft counts all registered brokers, also those that are down. With ZooKeeper only the live
   * ones count, and two copies would then stall the topic whenever either is away.
   */
  private void requireSmallCluster(KafkaFailure refusal) throws IOException {
    int live = topics.brokers().size();
    if (live > 1 && !String.valueOf(refusal.getMessage()).contains("registered")) {
      throw new IllegalArgumentException(
          "topic '%s' needs %d copies, and only %d brokers are up at %s; start the others, or create the topic yourself"
              .formatted(topic, COPIES, live, topics.connection()));
    }
  }

  /** Drops the settings that a refusal names, or if it names none, all that can be done without. */
  private boolean leaveOutRefused(KafkaFailure refusal) {
    if (!refusal.is(PolicyViolationException.class)
        && !refusal.is(InvalidConfigurationException.class)
        && !refusal.is(InvalidRequestException.class)) {
      return false;
    }
    String message = String.valueOf(refusal.getMessage());
    List<String> optional =
        settings.keySet().stream()
            .filter(name -> !name.equals("cleanup.policy") && !name.startsWith("retention."))
            .toList();
    List<String> named = optional.stream().filter(message::contains).toList();
    return settings.keySet().removeAll(Set.copyOf(named.isEmpty() ? optional : named));
  }
}

package takt.kafka.sink;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.TimeoutException;
import takt.kafka.KafkaFailure;
import takt.kafka.Topics;

/**
 * Reads the settings of the brokers that a sink will write to, once for each. Only a broker itself
 * tells them. A leader that is silent will lose its lead, so the other copies are asked in its
 * place. Blocks.
 */
final class LeaderSettings {
  private final Topics topics;
  private final Map<Integer, Map<String, String>> answers = new HashMap<>();
  private final Map<Integer, KafkaFailure> silences = new HashMap<>();

  LeaderSettings(Topics topics) {
    this.topics = topics;
  }

  /** Fails if no copy of some partition answers. */
  List<Map<String, String>> of(TopicDescription topic) throws IOException {
    return of(topic, true);
  }

  /** Passes over a partition of which no copy answers, so that it holds up no other. */
  List<Map<String, String>> ofThoseThatAnswer(TopicDescription topic) throws IOException {
    return of(topic, false);
  }

  private List<Map<String, String>> of(TopicDescription topic, boolean needsAll)
      throws IOException {
    Map<Integer, Map<String, String>> found = new HashMap<>();
    for (TopicPartitionInfo partition : topic.partitions()) {
      Node leader = partition.leader();
      if (leader == null || leader.isEmpty()) {
        continue;
      }
      List<Node> asked = answers(leader) ? List.of(leader) : partition.replicas();
      boolean isAnswered = false;
      for (Node copy : asked) {
        if (!copy.isEmpty() && answers(copy)) {
          found.put(copy.id(), Objects.requireNonNull(answers.get(copy.id())));
          isAnswered = true;
        }
      }
      if (!isAnswered && needsAll) {
        throw Objects.requireNonNull(silences.get(leader.id()));
      }
    }
    return List.copyOf(found.values());
  }

  private boolean answers(Node broker) throws IOException {
    if (!answers.containsKey(broker.id()) && !silences.containsKey(broker.id())) {
      try {
        answers.put(broker.id(), topics.brokerSettings(broker.id()));
      } catch (KafkaFailure e) {
        if (!e.is(TimeoutException.class)) {
          throw e;
        }
        silences.put(broker.id(), e);
      }
    }
    return answers.containsKey(broker.id());
  }
}

package takt.kafka.sink;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.TopicDescription;
import takt.kafka.GateWire;
import takt.kafka.KafkaConnection;
import takt.kafka.TopicEnds;
import takt.kafka.Topics;

/** The rows that Takt's brokers hold back in a topic, for those who do not publish. Blocks. */
public final class HeldRows {
  private HeldRows() {}

  /** The producers that hold rows, by partition. */
  static Map<Integer, Long> holders(Topics topics, String topic) throws IOException {
    TopicDescription found = topics.describe(topic).orElse(null);
    if (found == null || topics.copiesIfOurs().isEmpty()) {
      return Map.of();
    }
    int partitions = found.partitions().size();
    KafkaConnection connection = topics.connection();
    try (TopicGate gate = new TopicGate(connection, SinkHome.ANY, topic, partitions, List.of())) {
      return connection.await(
          "ask for held rows in topic '" + topic + "'",
          Tries.of(() -> gate.holders(0, partitions)));
    }
  }

  /**
   * Opens all held rows for good, though earlier batches may be missing.
   *
   * @return how many partitions held some
   */
  public static int releaseAll(KafkaConnection connection, String topic) throws IOException {
    return release(connection, topic, (partition, producer) -> true);
  }

  interface Choice {
    boolean has(int partition, long producer);
  }

  static int release(KafkaConnection connection, String topic, Choice chosen) throws IOException {
    try (Topics topics = new Topics(connection)) {
      TopicDescription found = KafkaSink.describe(topics, topic);
      Map<Integer, Long> holders = new TreeMap<>(holders(topics, topic));
      holders.entrySet().removeIf(each -> !chosen.has(each.getKey(), each.getValue()));
      if (!holders.isEmpty()) {
        List<Long> ends = TopicEnds.of(connection, topic, found.partitions().size());
        for (var each : holders.entrySet()) {
          int partition = each.getKey();
          connection.await(
              "release the held rows of topic '" + topic + "'",
              GateWire.release(
                  topics.admin(),
                  found.topicId(),
                  partition,
                  each.getValue(),
                  ends.get(partition)));
        }
      }
      return holders.size();
    }
  }
}

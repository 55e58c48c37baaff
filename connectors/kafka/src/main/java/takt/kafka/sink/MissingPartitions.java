package takt.kafka.sink;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.LogException;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;

/**
 * Gives a topic that was made anew the partitions that a job fills, since each row's partition is
 * fixed for the job's life. For the thread of the topic's link.
 */
final class MissingPartitions {
  private static final Logger LOG = LoggerFactory.getLogger(MissingPartitions.class);
  private static final Duration PAUSE = Duration.ofSeconds(10);

  private final KafkaConnection connection;
  private final String topic;
  private final int wanted;
  private long triedNanos = System.nanoTime() - PAUSE.toNanos();
  private volatile String refusal = "";

  MissingPartitions(KafkaConnection connection, String topic, int wanted) {
    this.connection = connection;
    this.topic = topic;
    this.wanted = wanted;
  }

  /** Has them added unless that was tried just now, and says what is waited for meanwhile. */
  LogException add(int present) {
    if (System.nanoTime() - triedNanos >= PAUSE.toNanos()) {
      triedNanos = System.nanoTime();
      KafkaConnection.daemon("kafka-partitions-" + topic, this::ask).start();
    }
    return new LogException(
        LogException.Kind.REFUSED,
        "the sink's topic '%s', which has %d partitions where the job fills %d%s"
            .formatted(topic, present, wanted, refusal),
        "Add the partitions, or allow Takt to alter the topic.");
  }

  private void ask() {
    try (Topics topics = new Topics(connection)) {
      var more = Map.of(topic, NewPartitions.increaseTo(wanted));
      topics.askAnyBroker("add partitions", any -> any.createPartitions(more).all());
      refusal = "";
      LOG.warn("Topic '{}' had too few partitions for its sink, and now has {}", topic, wanted);
    } catch (IOException e) {
      refusal = " (" + e.getMessage() + ")";
    }
  }
}

package takt.kafka.sink;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import takt.kafka.Topics;

/** Gives the topics that Takt makes room for a sink's largest rows. */
final class TopicRoom {
  static final String SETTING = "max.message.bytes";

  /** Twice the limit on a record, since a row's text is longer than the record. */
  static final int BYTES = 16 << 20;

  /** Kafka's. */
  static final int DEFAULT_BYTES = (1 << 20) + 12;

  private static final Duration SPREAD = Duration.ofSeconds(3);
  private static final Duration LOOK_EVERY = Duration.ofMillis(20);

  private TopicRoom() {}

  /**
   * Raises the limit of a topic that Takt made on its own brokers without that room: for a source,
   * or in an earlier release. Only such a topic has this index's interval. Blocks.
   */
  static void raiseIfOurs(Topics topics, String name) throws IOException {
    if (topics.copiesIfOurs().isEmpty()) {
      return;
    }
    Map<String, String> settings = topics.settings(name);
    if (!"4096".equals(settings.get("index.interval.bytes"))
        || !String.valueOf(DEFAULT_BYTES).equals(settings.get(SETTING))) {
      return;
    }
    var raise = new AlterConfigOp(new ConfigEntry(SETTING, "" + BYTES), AlterConfigOp.OpType.SET);
    Map<ConfigResource, Collection<AlterConfigOp>> change =
        Map.of(new ConfigResource(ConfigResource.Type.TOPIC, name), List.of(raise));
    topics.askAnyBroker(
        "raise the limit of topic '" + name + "'",
        any -> any.incrementalAlterConfigs(change).all());
    long startNanos = System.nanoTime();
    while (topics.maxBatchBytes(name) < BYTES
        && System.nanoTime() - startNanos < SPREAD.toNanos()) {
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    }
  }
}

package takt.kafka.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;

/** The topic of one partition that holds the {@link Claim}s for an input topic. Thread-safe. */
final class ClaimTopic implements Closeable {
  /** Claims age by the broker's clock too, since a writer's may be wrong. */
  private static final ConfigEntry BROKERS_TIME =
      new ConfigEntry("message.timestamp.type", "LogAppendTime");

  /** More than all that {@link Claims} remembers. */
  private static final ConfigEntry KEPT_BYTES = new ConfigEntry("retention.bytes", "512000000");

  /** A broker with a wrong clock would delete by age too soon, so only the topic's size counts. */
  private static final List<ConfigEntry> KEPT_BY_SIZE =
      List.of(
          new ConfigEntry("segment.bytes", "" + (64 << 20)),
          new ConfigEntry("retention.ms", "-1"),
          KEPT_BYTES);

  private static final Logger LOG = LoggerFactory.getLogger(ClaimLog.class);

  private static final Map<String, String> SETTINGS =
      Map.of(
          BROKERS_TIME.name(),
          BROKERS_TIME.value(),
          "cleanup.policy",
          "delete",
          "retention.ms",
          String.valueOf(2 * Claims.KEPT.toMillis()),
          KEPT_BYTES.name(),
          KEPT_BYTES.value());

  private static final int FETCH_WAIT_MS = 500;

  /**
   * An entry of the log.
   *
   * @param timeMs by the broker's clock, unless the topic is not set to that
   */
  record Read(long offset, ClaimEntry entry, long timeMs) {}

  final String name;
  private final PieceSender sender;
  private final AtomicBoolean doubtsLeader = new AtomicBoolean();

  /** Whichever topic has the name. */
  ClaimTopic(KafkaConnection connection, String inputTopicId) {
    this(connection, inputTopicId, Uuid.ZERO_UUID);
  }

  /** Only the topic with this id. Does not wait for the network. */
  ClaimTopic(KafkaConnection connection, String inputTopicId, Uuid id) {
    name = nameFor(inputTopicId);
    sender = new PieceSender(connection, name, id.toString());
  }

  long end(Deadline deadline) throws IOException {
    return sender.end(0, deadline);
  }

  /** The first offset that may still count, in a log with this end. */
  long firstRemembered(long end, Deadline deadline) throws IOException {
    return Math.max(sender.start(0, deadline), end - Claims.MAX_ENTRIES - 1);
  }

  /** Gives the first one's offset once they are durable. They are never written twice. */
  long write(List<ClaimEntry> entries, Deadline deadline) throws IOException {
    return sender.write(0, entries.stream().map(ClaimEntry::encode).toList(), deadline);
  }

  /** Gives some entries from an offset on, or none if the log gets none within a moment. */
  List<Read> read(long from, Deadline deadline) throws IOException {
    var records = sender.fetch(0, from, FETCH_WAIT_MS, doubtsLeader.getAndSet(false), deadline);
    List<Read> all = new ArrayList<>();
    long offset = from;
    try {
      for (var record : records.records()) {
        offset = record.offset();
        if (offset >= from) {
          ByteBuffer value = Objects.requireNonNullElse(record.value(), ByteBuffer.allocate(0));
          for (ClaimEntry entry : ClaimEntry.decode(value)) {
            all.add(new Read(offset, entry, record.timestamp()));
          }
        }
      }
    } catch (IOException | KafkaException e) {
      throw new IOException(
          "cannot read offset %d of topic '%s': %s; run the version of Takt that wrote it"
              .formatted(offset, name, e.getMessage()),
          e);
    }
    return all;
  }

  /** Hears that a read has missed entries which are there. */
  void doubtLeader() {
    doubtsLeader.set(true);
  }

  @Override
  public void close() {
    sender.close();
  }

  /** Whether a broker has last said that the topic is missing, or is another. */
  boolean seemsGone() {
    return sender.missesTopic();
  }

  /** Returns its id. */
  static Uuid createIfMissing(Topics topics, String inputTopicId) throws IOException {
    Uuid id = topics.createIfMissing(nameFor(inputTopicId), 1, SETTINGS).topicId();
    setIfAllowed(topics, nameFor(inputTopicId), List.of(BROKERS_TIME));
    setIfAllowed(topics, nameFor(inputTopicId), KEPT_BY_SIZE);
    return id;
  }

  /** Earlier releases made the topic without these settings, and a service may refuse them. */
  private static void setIfAllowed(Topics topics, String topic, List<ConfigEntry> wanted) {
    ConfigResource its = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try {
      Config now =
          topics.askAnyBroker(
              "read the settings of '" + topic + "'",
              any -> Objects.requireNonNull(any.describeConfigs(List.of(its)).values().get(its)));
      List<AlterConfigOp> change =
          wanted.stream()
              .filter(
                  each ->
                      now.get(each.name()) == null
                          || !each.value().equals(now.get(each.name()).value()))
              .map(each -> new AlterConfigOp(each, AlterConfigOp.OpType.SET))
              .toList();
      if (!change.isEmpty()) {
        topics.askAnyBroker(
            "change a setting of '" + topic + "'",
            any -> any.incrementalAlterConfigs(Map.of(its, change)).all());
      }
    } catch (IOException e) {
      LOG.warn(
          "One wrong clock can have keys forgotten until {} has {}: {}",
          topic,
          wanted.stream().map(each -> each.name() + "=" + each.value()).toList(),
          e.getMessage());
    }
  }

  static String nameFor(String inputTopicId) {
    return "takt-requests-" + inputTopicId;
  }
}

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
  /** Where the brokers delete by age, a writer's clock is to have no say in that. */
  private static final ConfigEntry BROKERS_TIME =
      new ConfigEntry("message.timestamp.type", "LogAppendTime");

  private static final Logger LOG = LoggerFactory.getLogger(ClaimLog.class);

  /** They stay if {@link KeyRoom} may not change them. A limit of age would hide a purge. */
  private static final Map<String, String> SETTINGS =
      Map.of(
          BROKERS_TIME.name(),
          BROKERS_TIME.value(),
          "cleanup.policy",
          "delete",
          "retention.ms",
          "-1",
          "retention.bytes",
          "-1");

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

  long start(Deadline deadline) throws IOException {
    return sender.start(0, deadline);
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

  /** The first entries from an offset on, which lies before the end. */
  List<Read> readSome(long from, Deadline deadline) throws IOException {
    List<Read> entries = read(from, deadline);
    if (entries.isEmpty()) {
      throw new IOException("the brokers hold back offset " + from);
    }
    return entries;
  }

  /**
   * Whether the entries before its start were old when they went, as the first that is left shows.
   * The topic's settings show nothing, since they may have been others for a moment.
   */
  boolean hasAgedOut(long start, long end, Deadline deadline) throws IOException {
    return start < end
        && System.currentTimeMillis() - readSome(start, deadline).get(0).timeMs
            > ClaimAges.KEPT.toMillis();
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
    String topic = nameFor(inputTopicId);
    Uuid id = topics.createIfMissing(topic, 1, SETTINGS).topicId();
    try {
      // Earlier releases made the topic without this setting.
      if (!BROKERS_TIME.value().equals(topics.settings(topic).get(BROKERS_TIME.name()))) {
        set(topics, topic, List.of(BROKERS_TIME));
      }
    } catch (IOException e) {
      LOG.warn("{} lacks the timestamps of {}: {}", topic, BROKERS_TIME.value(), e.getMessage());
    }
    return id;
  }

  static void set(Topics topics, String topic, List<ConfigEntry> wanted) throws IOException {
    ConfigResource its = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    List<AlterConfigOp> change =
        wanted.stream().map(each -> new AlterConfigOp(each, AlterConfigOp.OpType.SET)).toList();
    topics.askAnyBroker(
        "change a setting of '" + topic + "'",
        any -> any.incrementalAlterConfigs(Map.of(its, change)).all());
  }

  static String nameFor(String inputTopicId) {
    return "takt-requests-" + inputTopicId;
  }
}

package takt.kafka.source;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.Connection;
import takt.kafka.KafkaFailure;
import takt.kafka.Topics;
import takt.kafka.Wire;

/**
 * The topic in which all jobs on an input keep its {@link Seal seals}, partition for partition.
 * Thread-safe.
 */
final class CutTopic implements Closeable {
  /** How much longer seals are kept than the records that they are about. */
  static final Duration MARGIN = Duration.ofDays(1);

  private static final Logger LOG = LoggerFactory.getLogger(CutTopic.class);
  private static final int FETCH_BYTES = 256 << 10;

  /**
   * What a job stores of it.
   *
   * @param settings with which it is made, or made again
   */
  record Pin(Connection connection, String topic, Map<String, String> settings, Origin origin) {}

  /** The topic as a wire first finds it. Offsets mean nothing in a later one of the same name. */
  static final class Incarnation implements Fetches.Subject {
    private final Wire wire;
    private @Nullable Uuid id;

    Incarnation(Wire wire) {
      this.wire = wire;
    }

    @Override
    public Uuid id() {
      if (id == null && wire.knowsTopic()) {
        id = wire.topicId();
      }
      return id == null ? Uuid.ZERO_UUID : id;
    }

    /** Throws an error after which a new reader can go on, if the topic is another by now. */
    @Override
    public void doubted() throws IOException {
      if (wire.knowsTopic() && !wire.topicId().equals(id())) {
        throw new IOException(wire + " has been made anew");
      }
    }

    @Override
    public IOException unreadable(int partition, long offset, String flaws) {
      return new IOException(
          ("cannot read the cuts in partition %d of %s: %s. If this lasts, delete that topic; jobs"
                  + " then go on, but a backfill may cut earlier input differently")
              .formatted(partition, wire, flaws));
    }
  }

  final Links links;
  private final Pin pin;

  CutTopic(Pin pin) {
    this.pin = pin;
    links = new Links(pin.connection(), pin.topic());
  }

  static Cursor cursor(int partition, long offset) {
    return new Cursor(partition, offset, false, FETCH_BYTES);
  }

  Origin origin() {
    return pin.origin();
  }

  /** Makes sure that it exists, with a partition for each of the input's. */
  void provideFor(int partitions) throws IOException {
    Topics topics = links.topics();
    TopicDescription found = topics.describe(pin.topic()).orElse(null);
    if (found == null) {
      LOG.warn("Making '{}' anew: a backfill may cut earlier input differently", pin.topic());
      found = topics.createIfMissing(pin.topic(), partitions, pin.settings());
    }
    grow(topics, found, partitions);
  }

  static void grow(Topics topics, TopicDescription cuts, int partitions) throws IOException {
    if (cuts.partitions().size() < partitions) {
      var more = Map.of(cuts.name(), NewPartitions.increaseTo(partitions));
      try {
        topics
            .connection()
            .await(
                "add partitions to topic '" + cuts.name() + "'",
                topics.admin().createPartitions(more).all());
      } catch (KafkaFailure e) {
        if (!e.is(InvalidPartitionsException.class)) { // Another job has just added them.
          throw e;
        }
      }
    }
  }

  /**
   * Deletes the seals that were written well before the input's oldest records.
   *
   * @param oldest the first record that is left of each partition
   * @param keptFromMs later seals stay in any case
   */
  void trim(List<Topics.Offset> oldest, long keptFromMs) throws IOException {
    Map<TopicPartition, OffsetSpec> firstKept = new HashMap<>();
    for (int partition = 0; partition < oldest.size(); partition++) {
      Topics.Offset first = oldest.get(partition);
      long neededMs = first.offset() < 0 ? keptFromMs : Math.min(keptFromMs, first.timeMs());
      firstKept.put(
          new TopicPartition(pin.topic(), partition),
          OffsetSpec.forTimestamp(Math.max(0, neededMs - MARGIN.toMillis())));
    }
    var admin = links.topics().admin();
    String doing = "trim topic '" + pin.topic() + "'";
    Map<TopicPartition, RecordsToDelete> spent = new HashMap<>();
    pin.connection()
        .await(doing, admin.listOffsets(firstKept).all())
        .forEach(
            (partition, found) -> {
              if (found.offset() > 0) {
                spent.put(partition, RecordsToDelete.beforeOffset(found.offset()));
              }
            });
    pin.connection().await(doing, admin.deleteRecords(spent).all());
  }

  @Override
  public void close() {
    links.close();
  }
}

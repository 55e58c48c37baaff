package takt.broker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RegisterBrokerRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.metadata.PartitionRegistration;

/** What a copy of the metadata says of each partition. */
final class PartitionStates {
  /** One partition, with its leader, epoch and replicas. */
  record Partition(String topicName, Uuid topicId, PartitionRegistration state) {
    /** Whether Kafka takes a broker to hold every acknowledged record. */
    boolean hasInSync(int broker) {
      // With neither, as after a crash of 0.1.0, Kafka falls back on the last leader.
      int[] eligible = state.isr.length + state.elr.length == 0 ? state.lastKnownElr : state.elr;
      return IntStream.concat(IntStream.of(state.isr), IntStream.of(eligible))
          .anyMatch(each -> each == broker);
    }

    boolean isOn(int broker) {
      return IntStream.of(state.replicas).anyMatch(each -> each == broker);
    }
  }

  private final Map<Uuid, String> names = new HashMap<>();
  private final Map<String, Partition> byLog = new TreeMap<>();
  private final Set<String> compacted = new HashSet<>();
  private final Set<String> compactedNow = new HashSet<>();
  private final Map<Integer, Long> registrations = new HashMap<>();
  private final Map<Integer, String> addresses = new HashMap<>();
  private final Set<Uuid> deleted = new HashSet<>();
  private boolean compactedByDefault;

  /** The text of the file in which Kafka notes a log's topic. */
  static String idFile(Uuid topic) {
    return "version: 0\ntopic_id: " + topic;
  }

  /** By the name of the log's folder. */
  Map<String, Partition> byLog() {
    return byLog;
  }

  Set<Uuid> topics() {
    return Set.copyOf(names.keySet());
  }

  /** Of the deleted ones, only those since the snapshot are known. */
  Set<Uuid> topicsAliveOrDeleted() {
    Set<Uuid> all = new HashSet<>(names.keySet());
    all.addAll(deleted);
    return all;
  }

  /** The epoch under which a broker last registered; -1 if it never has. */
  long registration(int broker) {
    return registrations.getOrDefault(broker, -1L);
  }

  /** Where a broker last served clients. */
  Optional<String> address(int broker) {
    return Optional.ofNullable(addresses.get(broker));
  }

  /**
   * Whether a record says that a topic was deleted, or that this log of it lies on other brokers.
   * Kafka's snapshots forget a deletion.
   */
  boolean hasTakenFrom(int broker, String log, Uuid topic) {
    Partition now = byLog.get(log);
    return deleted.contains(topic)
        || (now != null && now.topicId.equals(topic) && !now.isOn(broker));
  }

  boolean mayBeThinned(Partition partition) {
    return compactedByDefault || compacted.contains(partition.topicName);
  }

  /** Whether a key's record gives up its earlier ones, by the topic's own setting of today. */
  boolean isCompacted(Partition partition) {
    return compactedNow.contains(partition.topicName);
  }

  void replay(byte[] batches) throws IOException {
    try {
      for (RecordBatch batch : MemoryRecords.readableRecords(ByteBuffer.wrap(batches)).batches()) {
        if (!batch.isControlBatch()) {
          batch.forEach(this::replay);
        }
      }
    } catch (RuntimeException e) {
      throw new IOException("cannot read the metadata: " + e.getMessage(), e);
    }
  }

  private void replay(Record record) {
    ByteBuffer value = record.value();
    ApiMessage message =
        MetadataRecordSerde.INSTANCE
            .read(new ByteBufferAccessor(value), value.remaining())
            .message();
    if (message instanceof TopicRecord topic) {
      names.put(topic.topicId(), topic.name());
    } else if (message instanceof RegisterBrokerRecord broker) {
      registrations.put(broker.brokerId(), broker.brokerEpoch());
      broker
          .endPoints()
          .forEach(at -> addresses.put(broker.brokerId(), at.host() + ":" + at.port()));
    } else if (message instanceof RemoveTopicRecord removed) {
      byLog.values().removeIf(each -> each.topicId.equals(removed.topicId()));
      deleted.add(removed.topicId());
      compactedNow.remove(names.get(removed.topicId()));
      compacted.remove(names.remove(removed.topicId()));
    } else if (message instanceof PartitionRecord made) {
      String name = names.getOrDefault(made.topicId(), "");
      byLog.put(
          name + "-" + made.partitionId(),
          new Partition(name, made.topicId(), new PartitionRegistration(made)));
    } else if (message instanceof PartitionChangeRecord change) {
      byLog.computeIfPresent(
          names.get(change.topicId()) + "-" + change.partitionId(),
          (log, old) -> new Partition(old.topicName, old.topicId, old.state.merge(change)));
    } else if (message instanceof ConfigRecord setting
        && setting.name().endsWith("cleanup.policy")) {
      if (String.valueOf(setting.value()).contains("compact")) {
        compacted.add(setting.resourceName());
        compactedNow.add(setting.resourceName());
        compactedByDefault |= setting.name().startsWith("log.");
      } else {
        compactedNow.remove(setting.resourceName());
      }
    }
  }
}

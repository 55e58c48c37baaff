package takt.broker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.server.common.serialization.MetadataParseException;

/** The topics in a broker's copy of the metadata, as far as that goes back. */
final class KnownTopics {
  private record Replica(Uuid topic, int partition, int broker) {}

  private final Set<Replica> replicas = new HashSet<>();
  private final Map<String, Set<Uuid>> ids = new HashMap<>();
  private final Set<String> compacted = new HashSet<>();
  private boolean compactedByDefault;

  KnownTopics(LogFolder folder) throws IOException {
    if (folder.logs().contains(LogFolder.METADATA_LOG)) {
      for (String part : folder.parts(LogFolder.METADATA_LOG)) {
        if (part.endsWith(Segment.SUFFIX) || part.endsWith(".checkpoint")) {
          read(folder.part(LogFolder.METADATA_LOG, part));
        }
      }
    }
  }

  /** Whether Kafka may have compacted a log. True also for a topic that is not known yet. */
  boolean mayHaveThinned(String log) {
    return ids(log).isEmpty() || compacted.contains(topicOf(log)) || compactedByDefault;
  }

  /** More than one if the log's topic was deleted and made again. */
  Set<Uuid> ids(String log) {
    return ids.getOrDefault(topicOf(log), Set.of());
  }

  boolean wasGivenTo(String log, int broker) {
    int partition = Integer.parseInt(log.substring(topicOf(log).length() + 1));
    return ids(log).stream().anyMatch(id -> replicas.contains(new Replica(id, partition, broker)));
  }

  private static String topicOf(String log) {
    return log.substring(0, log.lastIndexOf('-'));
  }

  private void read(Path file) throws IOException {
    try (FileRecords records = FileRecords.open(file.toFile(), false)) {
      for (RecordBatch batch : records.batches()) {
        if (!batch.isControlBatch()) {
          batch.forEach(this::note);
        }
      }
    } catch (KafkaException | MetadataParseException e) {
      throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  private void note(Record record) {
    ByteBuffer value = record.value();
    ApiMessage message =
        MetadataRecordSerde.INSTANCE
            .read(new ByteBufferAccessor(value), value.remaining())
            .message();
    if (message instanceof TopicRecord topic) {
      ids.computeIfAbsent(topic.name(), unused -> new HashSet<>()).add(topic.topicId());
    } else if (message instanceof PartitionRecord made) {
      made.replicas()
          .forEach(on -> replicas.add(new Replica(made.topicId(), made.partitionId(), on)));
    } else if (message instanceof PartitionChangeRecord moved && moved.replicas() != null) {
      moved
          .replicas()
          .forEach(on -> replicas.add(new Replica(moved.topicId(), moved.partitionId(), on)));
    } else if (message instanceof ConfigRecord setting
        && setting.name().endsWith("cleanup.policy")
        && String.valueOf(setting.value()).contains("compact")) {
      compacted.add(setting.resourceName());
      compactedByDefault |= setting.name().startsWith("log.");
    }
  }
}

package takt.broker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.server.common.serialization.MetadataParseException;

/** Which topics Kafka may have compacted, as far as a broker's copy of the metadata goes back. */
final class Compaction {
  private final Set<String> known = new HashSet<>();
  private final Set<String> compacted = new HashSet<>();
  private boolean compactedByDefault;

  Compaction(LogFolder folder) throws IOException {
    if (folder.logs().contains(LogFolder.METADATA_LOG)) {
      for (String part : folder.parts(LogFolder.METADATA_LOG)) {
        if (part.endsWith(Segment.SUFFIX) || part.endsWith(".checkpoint")) {
          read(folder.part(LogFolder.METADATA_LOG, part));
        }
      }
    }
  }

  /** True also for a topic that the metadata does not know yet. */
  boolean mayHaveThinned(String log) {
    String topic = log.substring(0, log.lastIndexOf('-'));
    return !known.contains(topic) || compacted.contains(topic) || compactedByDefault;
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
      known.add(topic.name());
    } else if (message instanceof ConfigRecord setting
        && setting.name().endsWith("cleanup.policy")
        && String.valueOf(setting.value()).contains("compact")) {
      compacted.add(setting.resourceName());
      compactedByDefault |= setting.name().startsWith("log.");
    }
  }
}

package takt.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.SnapshotFooterRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/** Makes brokers' folders of Kafka's own batches, without Kafka running. */
final class Folders {
  static final String LOG = "input-0";
  static final Uuid TOPIC = new Uuid(7, 7);

  private Folders() {}

  /** Writes a batch of two records for each digit, which is its epoch. */
  static Path log(LogFolder folder, int batchesAFile, String epochs) throws IOException {
    Utils.delete(folder.path(LOG).toFile());
    Path log = Files.createDirectories(folder.path(LOG));
    Files.writeString(log.resolve(FolderSurvey.TOPIC_ID), PartitionStates.idFile(TOPIC));
    List<Span> spans = new ArrayList<>();
    for (int index = 0; index < epochs.length(); index++) {
      int epoch = epochs.charAt(index) - '0';
      Path segment = KafkaSegment.path(log, 2L * (index - index % batchesAFile));
      append(segment, batch(2L * index, epoch));
      Files.write(KafkaSegment.beside(segment, Indexes.OFFSETS), new byte[0]);
      spans.add(new Span(2L * index, 2L * index + 2, epoch));
    }
    Epochs.write(log, 0, spans);
    return log;
  }

  static MemoryRecords batch(long offset, int epoch) {
    var record = new SimpleRecord(1, "%5d%5d".formatted(offset, epoch).getBytes(UTF_8));
    return MemoryRecords.withRecords(offset, Compression.NONE, epoch, record, record);
  }

  static void addMetadata(LogFolder folder, long offset, ApiMessage... message) throws IOException {
    append(
        KafkaSegment.path(Files.createDirectories(folder.path(MetadataCopy.LOG)), offset),
        metadataBatch(offset, message));
  }

  /** Replaces all metadata by a snapshot of these records, which is committed up to an offset. */
  static void snapshot(LogFolder folder, long end, ApiMessage... messages) throws IOException {
    Utils.delete(folder.path(MetadataCopy.LOG).toFile());
    Path file =
        Files.createDirectories(folder.path(MetadataCopy.LOG))
            .resolve("%020d-%010d.checkpoint".formatted(end, 1));
    for (int offset = 0; offset < messages.length; offset++) {
      append(file, metadataBatch(offset, messages[offset]));
    }
    append(
        file,
        MemoryRecords.withSnapshotFooterRecord(
            messages.length, 0, 1, ByteBuffer.allocate(256), new SnapshotFooterRecord()));
    var reach = new RecordedLogEnd(Uuid.METADATA_TOPIC_ID, 0, end, 1, end, -1);
    folder.ledger().change(MetadataCopy.LOG, old -> reach);
  }

  private static MemoryRecords metadataBatch(long offset, ApiMessage... messages) {
    var records = Arrays.stream(messages).map(Folders::metadataRecord);
    return MemoryRecords.withRecords(
        offset, Compression.NONE, 1, records.toArray(SimpleRecord[]::new));
  }

  private static SimpleRecord metadataRecord(ApiMessage message) {
    var record = new ApiMessageAndVersion(message, message.highestSupportedVersion());
    var cache = new ObjectSerializationCache();
    var value = ByteBuffer.allocate(MetadataRecordSerde.INSTANCE.recordSize(record, cache));
    MetadataRecordSerde.INSTANCE.write(record, cache, new ByteBufferAccessor(value));
    return new SimpleRecord(value.array());
  }

  static void append(Path segment, MemoryRecords batch) throws IOException {
    Files.write(segment, Utils.toArray(batch.buffer()), CREATE, APPEND);
  }

  /** All of a log's segments, one after the other. */
  static byte[] bytes(Path log) throws IOException {
    var all = new ByteArrayOutputStream();
    for (Path segment : KafkaSegment.list(log)) {
      Files.copy(segment, all);
    }
    return all.toByteArray();
  }
}

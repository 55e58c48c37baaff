package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs.Chunk;
import takt.api.connector.Logs.Entry;

/**
 * Compresses one topic's entries into record batches, whose place and time come later. Thread-safe.
 */
final class Packer {
  private static final short EPOCH = 0;
  private static final String BATCH_HEADER = "batch";

  /** About what a record takes beside its key and value. */
  private static final int FRAME_BYTES = 32;

  private static final int MOST_RAW_BYTES = 8 << 20;

  /** One record batch. */
  record Packed(int count, MemoryRecords records) implements Chunk {
    @Override
    public long sizeBytes() {
      return records.buffer().capacity();
    }

    List<Entry> entries() {
      List<Entry> entries = new ArrayList<>();
      for (var record : records.records()) {
        Header[] headers = record.headers();
        long batch =
            headers.length > 0 && headers[0].key().equals(BATCH_HEADER)
                ? Long.parseLong(new String(headers[0].value(), UTF_8))
                : -1;
        entries.add(
            new Entry(Utils.toNullableArray(record.key()), Utils.toArray(record.value()), batch));
      }
      return entries;
    }
  }

  private final int maxBatchBytes;
  private final Compression compression;
  private final Header[] plainHeaders;

  /** How many bytes are expected to fit a record batch once they are compressed. */
  private volatile long rawBytes;

  /** The header is for each record that names no batch. */
  Packer(Plan.Topic topic, @Nullable Header header) {
    maxBatchBytes = topic.maxBatchBytes();
    compression =
        topic.compression().equals("zstd")
            ? Compression.zstd().level(1).build()
            : Compression.of(topic.compression()).build();
    plainHeaders = header == null ? new Header[0] : new Header[] {header};
    rawBytes = maxBatchBytes;
  }

  /** Packs as many of the entries as fit one record batch, and at least one. */
  Packed packFirst(List<Entry> entries) {
    for (long limitBytes = rawBytes; ; ) {
      MemoryRecordsBuilder builder =
          MemoryRecords.builder(
              ByteBuffer.allocate((int) Math.min(maxBatchBytes, 1024L + 32L * entries.size())),
              compression,
              TimestampType.CREATE_TIME,
              0);
      Header[] ofBatch = plainHeaders;
      long batch = -1;
      long bytes = 0;
      int count = 0;
      for (Entry entry : entries) {
        if (count > 0 && bytes + sizeOf(entry) > limitBytes) {
          break;
        }
        if (entry.batch() >= 0 && entry.batch() != batch) {
          batch = entry.batch();
          ofBatch =
              new Header[] {new RecordHeader(BATCH_HEADER, Long.toString(batch).getBytes(UTF_8))};
        }
        builder.append(0, entry.key(), entry.value(), entry.batch() < 0 ? plainHeaders : ofBatch);
        bytes += sizeOf(entry);
        count++;
      }
      MemoryRecords records = builder.build();
      boolean fits = records.sizeInBytes() <= maxBatchBytes;
      if (!fits || count < entries.size()) {
        limitBytes =
            Math.min(MOST_RAW_BYTES, bytes * maxBatchBytes / records.sizeInBytes() * 9 / 10);
        rawBytes = limitBytes;
      }
      if (fits || count == 1) {
        return new Packed(count, records);
      }
    }
  }

  /** A copy, since an earlier try may still be on its way. */
  MemoryRecords stamp(Packed packed, long producerId, int sequence, long timeMs) {
    ByteBuffer bytes = ByteBuffer.wrap(Utils.toArray(packed.records().buffer()));
    DefaultRecordBatch.writeHeader(
        bytes.duplicate(),
        0,
        packed.count() - 1,
        bytes.limit(),
        RecordBatch.CURRENT_MAGIC_VALUE,
        compression.type(),
        TimestampType.CREATE_TIME,
        timeMs,
        timeMs,
        producerId,
        EPOCH,
        sequence,
        false,
        false,
        false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        packed.count());
    return MemoryRecords.readableRecords(bytes);
  }

  private static long sizeOf(Entry entry) {
    byte[] key = entry.key();
    return (long) FRAME_BYTES + entry.value().length + (key == null ? 0 : key.length);
  }
}

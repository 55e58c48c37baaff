package takt.kafka.sink;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import takt.api.Headers;
import takt.api.connector.Logs.Chunk;
import takt.api.connector.Logs.Entry;

/**
 * Compresses one topic's entries into record batches. Their producer id, sequence and time are
 * added later, by {@link #stamp}. Thread-safe.
 */
final class RecordBatchPacker {
  private static final short EPOCH = 0;
  private static final int MOST_RAW_BYTES = 8 << 20;

  /** One record batch. */
  record Packed(int count, MemoryRecords records) implements Chunk {
    CompressionType compression() {
      return records.firstBatch().compressionType();
    }

    @Override
    public long sizeBytes() {
      return records.buffer().capacity();
    }

    /** Packing them gives the same records. A batch's number is among their headers. */
    List<Entry> entries() {
      List<Entry> entries = new ArrayList<>();
      for (var record : records.records()) {
        Headers headers =
            Headers.of(
                Stream.of(record.headers())
                    .map(its -> new Headers.Header(its.key(), its.value()))
                    .toList());
        entries.add(
            new Entry(
                Utils.toNullableArray(record.key()), Utils.toArray(record.value()), -1, headers));
      }
      return entries;
    }
  }

  /** For a row that is too large otherwise. Every consumer reads it. */
  private static final Compression TIGHT = Compression.gzip().level(9).build();

  private final Compression compression;
  private final byte[] plainHeaders;

  /** Falls if the brokers turn out to take less than when the job began. */
  private volatile int maxBatchBytes;

  /** How many bytes are expected to fit a record batch once they are compressed. */
  private volatile long rawBytes;

  /** The header is for each record that names no batch. */
  RecordBatchPacker(SinkPlan.Topic topic, @Nullable Header header) {
    maxBatchBytes = topic.maxBatchBytes();
    compression =
        topic.compression().equals("zstd")
            ? Compression.zstd().level(1).build()
            : Compression.of(topic.compression()).build();
    plainHeaders = RecordBatchWriter.spell(header);
    rawBytes = usualBytes();
  }

  /**
   * A topic's {@link TopicRoom} is for single large rows, so that it does not raise what brokers
   * and consumers hold for each partition.
   */
  private int usualBytes() {
    return maxBatchBytes == TopicRoom.BYTES ? TopicRoom.DEFAULT_BYTES : maxBatchBytes;
  }

  boolean fits(Packed packed) {
    return packed.records().sizeInBytes() <= maxBatchBytes;
  }

  /**
   * A broker measures a record batch again if it gives it the topic's own compression. That may
   * have changed since the plan was made, so this is enough for any.
   */
  int limitFor(Packed packed) {
    List<Entry> entries = packed.entries();
    return Stream.of(CompressionType.values())
        .mapToInt(type -> compress(entries, Compression.of(type).build()).sizeInBytes())
        .max()
        .orElseThrow();
  }

  /** Notes that the brokers have refused a record batch as too large. */
  void refused(int sizeBytes) {
    maxBatchBytes = Math.min(maxBatchBytes, (int) rounded(sizeBytes * 3L / 4));
  }

  /** Packs as many of the entries as fit one record batch, and at least one. */
  Packed packFirst(List<Entry> entries) {
    long mostBytes = maxBatchBytes;
    for (long limitBytes = rawBytes; ; ) {
      long bytes = 0;
      int count = 0;
      while (count < entries.size()
          && (count == 0 || bytes + sizeOf(entries.get(count)) <= limitBytes)) {
        bytes += sizeOf(entries.get(count++));
      }
      MemoryRecords records = compress(entries.subList(0, count), compression);
      boolean fits = records.sizeInBytes() <= mostBytes;
      if (!fits || count < entries.size()) {
        limitBytes = learn(bytes, records);
      }
      if (fits || count == 1) {
        return fits ? new Packed(count, records) : tightest(entries.get(0), records);
      }
    }
  }

  List<Chunk> pack(List<Entry> entries) {
    List<Chunk> chunks = new ArrayList<>();
    for (int from = 0; from < entries.size(); from += chunks.get(chunks.size() - 1).count()) {
      chunks.add(packFirst(entries.subList(from, entries.size())));
    }
    return chunks;
  }

  /** Packs records as they come, and ends each record batch where {@link #pack} would. */
  final class Run {
    private final List<Chunk> chunks = new ArrayList<>();
    private RecordBatchWriter writer = new RecordBatchWriter(compression, plainHeaders);
    private long limitBytes = rawBytes;
    private long bytes;

    /** See {@link Entry}. The caller keeps the buffers. */
    void add(@Nullable ByteBuffer key, ByteBuffer value, long batch, Headers headers) {
      int size =
          RecordBatchWriter.FRAME_BYTES
              + value.remaining()
              + headers.toString().length()
              + (key == null ? 0 : key.remaining());
      if (bytes > 0 && bytes + size > limitBytes) {
        endBatch(true);
        writer = new RecordBatchWriter(compression, plainHeaders);
        limitBytes = rawBytes;
        bytes = 0;
      }
      writer.add(key, value, batch, headers);
      bytes += size;
    }

    List<Chunk> finish() {
      if (bytes > 0) {
        endBatch(false);
      }
      return chunks;
    }

    private void endBatch(boolean isFull) {
      Packed packed = new Packed(writer.count(), writer.finish());
      if (isFull || !fits(packed)) {
        learn(bytes, packed.records());
      }
      chunks.addAll(fits(packed) ? List.of(packed) : pack(packed.entries()));
    }
  }

  /** Returns how many bytes are now expected to fit, after so many have become these records. */
  private long learn(long bytes, MemoryRecords records) {
    long expected =
        rounded(Math.min(MOST_RAW_BYTES, bytes * usualBytes() / records.sizeInBytes() * 9 / 10));
    rawBytes = expected;
    return expected;
  }

  private Packed tightest(Entry entry, MemoryRecords usual) {
    MemoryRecords tight = compress(List.of(entry), TIGHT);
    return new Packed(1, tight.sizeInBytes() < usual.sizeInBytes() ? tight : usual);
  }

  /** Fills in the header of a copy, since an earlier try may still be on its way. */
  MemoryRecords stamp(Packed packed, long producerId, int sequence, long timeMs) {
    ByteBuffer bytes = ByteBuffer.wrap(Utils.toArray(packed.records().buffer()));
    return withHeader(bytes, packed.compression(), packed.count(), producerId, sequence, timeMs);
  }

  private MemoryRecords compress(List<Entry> entries, Compression with) {
    RecordBatchWriter writer = new RecordBatchWriter(with, plainHeaders);
    entries.forEach(writer::add);
    return writer.finish();
  }

  static MemoryRecords withHeader(
      ByteBuffer bytes,
      CompressionType compression,
      int count,
      long producerId,
      int sequence,
      long timeMs) {
    DefaultRecordBatch.writeHeader(
        bytes.duplicate(),
        0,
        count - 1,
        bytes.limit(),
        RecordBatch.CURRENT_MAGIC_VALUE,
        compression,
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
        count);
    return MemoryRecords.readableRecords(bytes);
  }

  /**
   * Rounds down to the two highest bits. Publishers that race then mostly split their entries
   * alike, and a broker accepts the later write as a repeat, where it would refuse a different one.
   */
  private static long rounded(long bytes) {
    long top = Long.highestOneBit(bytes);
    return bytes & (top | top >> 1);
  }

  private static long sizeOf(Entry entry) {
    byte[] key = entry.key();
    return (long) RecordBatchWriter.FRAME_BYTES
        + entry.value().length
        + entry.headers().toString().length()
        + (key == null ? 0 : key.length);
  }
}

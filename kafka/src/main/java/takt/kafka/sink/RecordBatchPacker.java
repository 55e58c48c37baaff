package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.utils.internals.ByteUtils.sizeOfVarint;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs.Chunk;
import takt.api.connector.Logs.Entry;

/**
 * Compresses one topic's entries into record batches. Their producer id, sequence and time are
 * added later, by {@link #stamp}. Thread-safe.
 */
final class RecordBatchPacker {
  private static final short EPOCH = 0;
  private static final String BATCH_HEADER = "batch";

  /** About what a record takes beside its key and value. */
  private static final int FRAME_BYTES = 32;

  private static final int MOST_RAW_BYTES = 8 << 20;

  /** Records are put together here on their way to the codec, unless one is larger. */
  private static final ThreadLocal<byte[]> RAW = ThreadLocal.withInitial(() -> new byte[16 << 10]);

  /** One record batch. */
  record Packed(int count, MemoryRecords records) implements Chunk {
    CompressionType compression() {
      return records.firstBatch().compressionType();
    }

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
    plainHeaders = spell(header);
    rawBytes = maxBatchBytes;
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
        limitBytes =
            rounded(Math.min(MOST_RAW_BYTES, bytes * mostBytes / records.sizeInBytes() * 9 / 10));
        rawBytes = limitBytes;
      }
      if (fits || count == 1) {
        return fits ? new Packed(count, records) : tightest(entries.get(0), records);
      }
    }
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

  /**
   * Writes the records itself, since Kafka's own builder passes each number through several
   * streams, byte by byte.
   */
  private MemoryRecords compress(List<Entry> entries, Compression compression) {
    var out = new ByteBufferOutputStream(Math.min(MOST_RAW_BYTES, 1024 + 32 * entries.size()));
    out.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    byte[] raw = RAW.get();
    int used = 0;
    try (OutputStream stream =
        compression.type() == CompressionType.LZ4
            ? new Lz4Frame(out)
            : compression.wrapForOutput(out, RecordBatch.CURRENT_MAGIC_VALUE)) {
      byte[] headers = plainHeaders;
      long batch = -1;
      for (int index = 0; index < entries.size(); index++) {
        Entry entry = entries.get(index);
        if (entry.batch() != batch) {
          batch = entry.batch();
          headers =
              batch < 0
                  ? plainHeaders
                  : spell(new RecordHeader(BATCH_HEADER, Long.toString(batch).getBytes(UTF_8)));
        }
        int mostBytes = (int) sizeOf(entry) + headers.length;
        if (raw.length - used < mostBytes) {
          stream.write(raw, 0, used);
          used = 0;
          raw = raw.length < mostBytes ? new byte[mostBytes] : raw;
        }
        used = putRecord(raw, used, index, entry, headers);
      }
      stream.write(raw, 0, used);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return withHeader(
        out.buffer().flip(), compression.type(), entries.size(), RecordBatch.NO_PRODUCER_ID, 0, 0);
  }

  /** Returns the position after the record, as the methods below do. */
  private static int putRecord(byte[] to, int start, int index, Entry entry, byte[] headers) {
    int bodyBytes = 2 + sizeOfVarint(index) + sizeOf(entry.key()) + sizeOf(entry.value());
    int at = putVarint(to, start, bodyBytes + headers.length);
    to[at++] = 0; // Its attributes.
    to[at++] = 0; // Its time less the batch's.
    at = putVarint(to, at, index);
    at = put(to, at, entry.key());
    at = put(to, at, entry.value());
    for (byte next : headers) {
      to[at++] = next;
    }
    return at;
  }

  /** Encodes a record's list of headers, which is this one alone or empty. */
  private static byte[] spell(@Nullable Header header) {
    if (header == null) {
      return new byte[] {0};
    }
    byte[] name = header.key().getBytes(UTF_8);
    byte[] bytes = new byte[1 + sizeOf(name) + sizeOf(header.value())];
    int at = putVarint(bytes, 0, 1);
    at = put(bytes, at, name);
    put(bytes, at, header.value());
    return bytes;
  }

  private static int put(byte[] to, int start, byte @Nullable [] bytes) {
    if (bytes == null) {
      return putVarint(to, start, -1);
    }
    int at = putVarint(to, start, bytes.length);
    System.arraycopy(bytes, 0, to, at, bytes.length);
    return at + bytes.length;
  }

  private static int putVarint(byte[] to, int start, int value) {
    int at = start;
    int rest = (value << 1) ^ (value >> 31);
    for (; (rest & ~0x7F) != 0; rest >>>= 7) {
      to[at++] = (byte) (rest | 0x80);
    }
    to[at] = (byte) rest;
    return at + 1;
  }

  private static int sizeOf(byte @Nullable [] bytes) {
    return bytes == null ? 1 : sizeOfVarint(bytes.length) + bytes.length;
  }

  private static MemoryRecords withHeader(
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
    return (long) FRAME_BYTES + entry.value().length + (key == null ? 0 : key.length);
  }
}

package takt.kafka.source;

import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Turns Kafka's record batches into {@link TopicRecord}s, which share one array for each batch.
 * Kafka's own iterator makes five objects for each record, which would lengthen a worker's garbage
 * collections. For one thread.
 */
final class Unpacker {
  private static final int USUAL_BYTES = 64 << 10;

  /** A buffer that had to grow beyond this is not kept. */
  private static final int KEPT_BYTES = 4 << 20;

  private final BufferSupplier buffers = BufferSupplier.create();
  private byte[] buffer = new byte[USUAL_BYTES];

  /**
   * Adds a batch's records from an offset on.
   *
   * @return their size in bytes
   * @throws KafkaException if the batch is malformed
   */
  long unpack(RecordBatch batch, long from, List<TopicRecord> into) {
    try {
      return batch instanceof DefaultRecordBatch current
          ? parse(current, inflate(current), from, into)
          : unpackOldFormat(batch, from, into);
    } catch (IOException | BufferUnderflowException e) {
      throw new InvalidRecordException("its records cannot be unpacked", e);
    }
  }

  private byte[] inflate(DefaultRecordBatch batch) throws IOException {
    byte[] bytes = buffer;
    int length = 0;
    try (InputStream in = batch.recordInputStream(buffers)) {
      while (true) {
        length += in.readNBytes(bytes, length, bytes.length - length);
        if (length < bytes.length) {
          buffer = bytes.length <= KEPT_BYTES ? bytes : buffer;
          return Arrays.copyOf(bytes, length);
        }
        bytes = Arrays.copyOf(bytes, (int) Math.min(Integer.MAX_VALUE, 2L * length));
      }
    }
  }

  /**
   * A record is its length, a byte of flags, two differences, the key, the value and the headers.
   */
  private static long parse(
      DefaultRecordBatch batch, byte[] bytes, long from, List<TopicRecord> into) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    boolean brokersTime = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
    long baseTimeMs = brokersTime ? batch.maxTimestamp() : batch.baseTimestamp();
    long baseOffset = batch.baseOffset();
    long lastOffset = batch.lastOffset();
    long nextOffset = baseOffset;
    long sizeBytes = 0;
    for (int left = batch.countOrNull(); left > 0; left--) {
      int length = ByteUtils.readVarint(in);
      int end = in.position() + length;
      in.limit(end).get();
      long laterMs = ByteUtils.readVarlong(in);
      long offset = baseOffset + ByteUtils.readVarint(in);
      if (offset < nextOffset || offset > lastOffset) {
        throw new InvalidRecordException("a record's offset is out of order");
      }
      nextOffset = offset + 1;
      skipText(in);
      int valueBytes = skipText(in);
      if (offset >= from) {
        long timeMs = baseTimeMs + (brokersTime ? 0 : laterMs);
        into.add(new TopicRecord(offset, timeMs, bytes, in.position() - valueBytes, valueBytes));
        sizeBytes += length;
      }
      in.limit(bytes.length).position(end);
    }
    if (in.hasRemaining()) {
      throw new InvalidRecordException("it has more records than it says");
    }
    return sizeBytes;
  }

  /** Returns its length, which is 0 for a null. */
  private static int skipText(ByteBuffer in) {
    int length = Math.max(0, ByteUtils.readVarint(in));
    in.position(in.position() + length);
    return length;
  }

  /** Brokers before 4.0 can still hold records in the formats from before 0.11. */
  private long unpackOldFormat(RecordBatch batch, long from, List<TopicRecord> into) {
    long sizeBytes = 0;
    try (var records = batch.streamingIterator(buffers)) {
      while (records.hasNext()) {
        Record record = records.next();
        if (record.offset() >= from) {
          byte[] value = record.hasValue() ? Utils.toArray(record.value()) : new byte[0];
          into.add(new TopicRecord(record.offset(), record.timestamp(), value, 0, value.length));
          sizeBytes += record.sizeInBytes();
        }
      }
    }
    return sizeBytes;
  }
}

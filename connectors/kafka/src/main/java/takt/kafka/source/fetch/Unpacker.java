package takt.kafka.source.fetch;

import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;
import takt.kafka.source.cuts.CutRules;

/**
 * Turns Kafka's record batches into {@link TopicRecord}s, a part at a time, since a small batch can
 * unpack to gigabytes. Unless a job reads more, only values and tombstones' keys are kept, and
 * neighbours share an array. Kafka's own iterator makes five objects for each record, which would
 * lengthen a worker's garbage collections. For one thread.
 */
public final class Unpacker implements AutoCloseable {
  /**
   * A part has at most one record for so many bytes of its limit, or else {@link #PART_RECORDS}.
   */
  private static final int LEAST_WEIGHT_BYTES = 128;

  private static final int PART_RECORDS = 4_096;

  private static final int WINDOW_BYTES = 32 << 10;
  private static final int SHARED_BYTES = 128 << 10;
  private static final int SHARED_RECORDS = 2_048;

  /** The most that a record has before its key. */
  private static final int HEAD_BYTES = 26;

  static final byte[] NO_HEADERS = {0};

  private final BooleanSupplier keepsMetadata;
  private final BufferSupplier buffers = BufferSupplier.create();
  private final Set<Batch> open = new HashSet<>();

  // The records that will share the next array.
  private final byte[] values = new byte[SHARED_BYTES];
  private final long[] offsets = new long[SHARED_RECORDS];
  private final long[] timesMs = new long[SHARED_RECORDS];
  private final int[] ends = new int[SHARED_RECORDS];
  private int count;
  private int usedBytes;

  public Unpacker() {
    this(() -> false);
  }

  Unpacker(BooleanSupplier keepsMetadata) {
    this.keepsMetadata = keepsMetadata;
  }

  Batch open(RecordBatch batch) {
    return new Batch(batch);
  }

  /** Frees what the batches hold that were not read to their end. Codecs keep native memory. */
  @Override
  public void close() {
    List.copyOf(open).forEach(Batch::close);
  }

  private void share(List<TopicRecord> into) {
    if (count == 0) {
      return;
    }
    byte[] bytes = Arrays.copyOf(values, usedBytes);
    for (int i = 0, start = 0; i < count; start = ends[i++]) {
      into.add(new TopicRecord(offsets[i], timesMs[i], bytes, start, ends[i] - start));
    }
    count = 0;
    usedBytes = 0;
  }

  /** A varint of up to three bytes, for {@link #valueOf} and {@link #sizeOf}; else negative. */
  private static int smallAt(byte[] bytes, int at) {
    int first = bytes[at];
    if (first >= 0) {
      return (first << 2) | 1;
    }
    int second = bytes[at + 1];
    if (second >= 0) {
      return (((first & 0x7F) | (second << 7)) << 2) | 2;
    }
    return (((first & 0x7F) | ((second & 0x7F) << 7) | (bytes[at + 2] << 14)) << 2) | 3;
  }

  private static int sizeOf(int small) {
    return small & 3;
  }

  private static int valueOf(int small) {
    return (small >> 3) ^ -((small >> 2) & 1);
  }

  /** One batch, as far as it has been read. */
  final class Batch implements AutoCloseable {
    private final RecordBatch batch;
    private InputStream stream = InputStream.nullInputStream();
    private @Nullable ByteBuffer window;

    /** How many bytes of the stream lie before the window. */
    private long passedBytes;

    private int left = -1;
    private long nextOffset;

    private Batch(RecordBatch batch) {
      this.batch = batch;
      nextOffset = batch.baseOffset();
    }

    boolean hasEnded() {
      return left == 0;
    }

    /** The first offset that has not been read. */
    long nextOffset() {
      return hasEnded() ? batch.nextOffset() : nextOffset;
    }

    /**
     * Adds its next records from an offset on, until their {@link CutRules#weight} reaches a limit.
     * Tiny records count for more, since each takes memory of its own.
     *
     * @return that weight
     * @throws KafkaException if the batch is malformed
     */
    long read(long from, long limitBytes, List<TopicRecord> into) {
      try {
        return batch instanceof DefaultRecordBatch current
            ? parse(current, from, limitBytes, into)
            : readOldFormat(from, into);
      } catch (IOException | BufferUnderflowException e) {
        throw new InvalidRecordException("its records cannot be unpacked", e);
      }
    }

    @Override
    public void close() {
      if (open.remove(this)) {
        Utils.closeQuietly(stream, "a record batch");
        buffers.release(window);
      }
    }

    /**
     * A record is its length, a byte of flags, two differences, the key, the value and the headers.
     */
    private long parse(DefaultRecordBatch current, long from, long limit, List<TopicRecord> into)
        throws IOException {
      if (window == null) {
        left = Math.max(0, current.countOrNull());
        window = buffers.get(WINDOW_BYTES).limit(0);
        open.add(this);
        stream = current.recordInputStream(buffers);
      }
      ByteBuffer in = window;
      boolean brokersTime = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
      long baseTimeMs = brokersTime ? batch.maxTimestamp() : current.baseTimestamp();
      long baseOffset = batch.baseOffset();
      long lastOffset = batch.lastOffset();
      boolean keepsAll = keepsMetadata.getAsBoolean();
      long leastBytes = Math.min(LEAST_WEIGHT_BYTES, limit / PART_RECORDS);
      long weightBytes = 0;
      count = 0;
      usedBytes = 0;
      for (; left > 0 && weightBytes < limit; left--) {
        if (!keepsAll && nextOffset >= from) {
          weightBytes += keepUsual(in, baseTimeMs, !brokersTime, leastBytes, limit - weightBytes);
          if (left == 0 || weightBytes >= limit) {
            break;
          }
        }
        int length = ByteUtils.readVarint(fill(in, HEAD_BYTES));
        long end = passedBytes + in.position() + length;
        in.get();
        long laterMs = ByteUtils.readVarlong(in);
        long offset = baseOffset + ByteUtils.readVarint(in);
        if (offset < nextOffset || offset > lastOffset) {
          throw new InvalidRecordException("a record's offset is out of order");
        }
        nextOffset = offset + 1;
        int keyBytes = ByteUtils.readVarint(in);
        // Only the value's length tells whether the key is needed, so the key stays in the window.
        byte[] longKey = keyBytes > WINDOW_BYTES - HEAD_BYTES ? takeAlone(in, keyBytes) : null;
        int inWindow = longKey == null ? Math.max(0, keyBytes) : 0;
        int keyAt = in.arrayOffset() + fill(in, inWindow + HEAD_BYTES).position();
        take(in, inWindow, null, 0);
        int valueBytes = ByteUtils.readVarint(in);
        boolean isTombstone = valueBytes < 0;
        valueBytes = Math.max(0, valueBytes);
        if (valueBytes > end - passedBytes - in.position()) {
          throw new InvalidRecordException("a record is longer than it says");
        }
        if (offset >= from) {
          long timeMs = baseTimeMs + (brokersTime ? 0 : laterMs);
          if ((keepsAll || isTombstone) && valueBytes <= OversizeValue.MAX_BYTES) {
            share(into);
            byte[] key =
                longKey != null || keyBytes < 0
                    ? longKey
                    : Arrays.copyOfRange(in.array(), keyAt, keyAt + keyBytes);
            byte[] value = isTombstone ? null : takeAlone(in, valueBytes);
            byte[] headers = takeAlone(in, (int) (end - passedBytes - in.position()));
            into.add(new TopicRecord.Whole(offset, timeMs, key, value, headers));
            weightBytes += length - valueBytes;
          } else {
            keep(in, offset, timeMs, valueBytes, into);
          }
          weightBytes += Math.max(leastBytes, (long) valueBytes + CutRules.RECORD_OVERHEAD_BYTES);
        }
        take(in, (int) (end - passedBytes - in.position()), null, 0);
      }
      share(into);
      if (left == 0 && fill(in, 1).hasRemaining()) {
        throw new InvalidRecordException("it has more records than it says");
      }
      return weightBytes;
    }

    /**
     * Keeps the next records while they are sound, have a value, lie in the window and fit in the
     * shared array. It does what {@link #parse} does, with its place in a register.
     *
     * @return their weight, which ends at the record that reaches the limit
     */
    private long keepUsual(
        ByteBuffer in, long baseTimeMs, boolean addsTime, long leastBytes, long limit) {
      byte[] bytes = in.array();
      int at = in.arrayOffset() + in.position();
      int stop = in.arrayOffset() + in.limit() - HEAD_BYTES;
      long baseOffset = batch.baseOffset();
      long lastOffset = batch.lastOffset();
      long next = nextOffset;
      int index = count;
      int lastIndex = (int) Math.min(SHARED_RECORDS, (long) index + left);
      int used = usedBytes;
      long weightBytes = 0;
      while (index < lastIndex && weightBytes < limit && at < stop) {
        int length = smallAt(bytes, at);
        int place = at + sizeOf(length);
        int end = place + valueOf(length);
        int laterMs = smallAt(bytes, place + 1);
        place += 1 + sizeOf(laterMs);
        int later = smallAt(bytes, place);
        place += sizeOf(later);
        int key = smallAt(bytes, place);
        place += sizeOf(key) + Math.max(0, valueOf(key));
        if ((length | laterMs | later | key) < 0 || end > stop || place >= end) {
          break;
        }
        int value = smallAt(bytes, place);
        place += sizeOf(value);
        int valueBytes = valueOf(value);
        long offset = baseOffset + valueOf(later);
        if ((value | valueBytes) < 0
            || valueBytes > Math.min(end - place, SHARED_BYTES - used)
            || offset < next
            || offset > lastOffset) {
          break;
        }
        System.arraycopy(bytes, place, values, used, valueBytes);
        used += valueBytes;
        offsets[index] = offset;
        timesMs[index] = addsTime ? baseTimeMs + valueOf(laterMs) : baseTimeMs;
        ends[index++] = used;
        weightBytes += Math.max(leastBytes, (long) valueBytes + CutRules.RECORD_OVERHEAD_BYTES);
        next = offset + 1;
        at = end;
      }
      left -= index - count;
      count = index;
      usedBytes = used;
      nextOffset = next;
      in.position(at - in.arrayOffset());
      return weightBytes;
    }

    private void keep(ByteBuffer in, long offset, long timeMs, int length, List<TopicRecord> into)
        throws IOException {
      if (count == SHARED_RECORDS || length > SHARED_BYTES - usedBytes) {
        share(into);
      }
      if (length > OversizeValue.MAX_BYTES) {
        into.add(OversizeValue.at(offset, timeMs));
      } else if (length > SHARED_BYTES) {
        into.add(new TopicRecord(offset, timeMs, takeAlone(in, length), 0, length));
      } else {
        take(in, length, values, usedBytes);
        usedBytes += length;
        offsets[count] = offset;
        timesMs[count] = timeMs;
        ends[count++] = usedBytes;
      }
    }

    /** The array grows with what is there, since a malformed batch may claim any length. */
    private byte[] takeAlone(ByteBuffer in, int length) throws IOException {
      byte[] own = new byte[Math.min(length, 8 * SHARED_BYTES)];
      take(in, own.length, own, 0);
      for (int had = own.length; had < length; had = own.length) {
        own = Arrays.copyOf(own, (int) Math.min(length, 8L * had));
        take(in, own.length - had, own, had);
      }
      return own;
    }

    /** Moves over some bytes, and copies them if there is a place for them. */
    private void take(ByteBuffer in, int length, byte @Nullable [] to, int start)
        throws IOException {
      for (int done = 0; done < length; ) {
        int part = Math.min(length - done, fill(in, 1).remaining());
        if (part == 0) {
          throw new BufferUnderflowException();
        }
        if (to == null) {
          in.position(in.position() + part);
        } else {
          in.get(to, start + done, part);
        }
        done += part;
      }
    }

    /** Makes the window hold at least so many bytes, or all that are left. */
    private ByteBuffer fill(ByteBuffer in, int bytes) throws IOException {
      if (in.remaining() < bytes) {
        passedBytes += in.position();
        int kept = in.compact().position();
        int read = stream.readNBytes(in.array(), in.arrayOffset() + kept, in.remaining());
        in.position(0).limit(kept + read);
      }
      return in;
    }

    /** Brokers before 4.0 can still hold records in the formats from before 0.11. */
    private long readOldFormat(long from, List<TopicRecord> into) {
      long weightBytes = 0;
      try (var records = batch.streamingIterator(buffers)) {
        while (records.hasNext()) {
          Record record = records.next();
          if (record.offset() >= from) {
            byte[] key = Utils.toNullableArray(record.key());
            byte[] value = Utils.toNullableArray(record.value());
            into.add(
                new TopicRecord.Whole(record.offset(), record.timestamp(), key, value, NO_HEADERS));
            weightBytes += CutRules.weight(into.get(into.size() - 1));
          }
        }
      }
      left = 0;
      return weightBytes;
    }
  }
}

package takt.kafka.practice;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** The last few megabytes of one partition. Its owner locks it. */
final class PracticeLog {
  private static final int KEPT_BYTES = 4 << 20;

  /** Kafka takes this many of a producer's last writes for repeats. */
  private static final int REMEMBERED_WRITES = 5;

  private final boolean stampsTime;

  /** By last offset. */
  private final NavigableMap<Long, ByteBuffer> batches = new TreeMap<>();

  private final Deque<RecordBatch> lastWrites = new ArrayDeque<>();
  private long start;
  private long end;
  private long bytes;

  PracticeLog(boolean stampsTime) {
    this.stampsTime = stampsTime;
  }

  long start() {
    return start;
  }

  long end() {
    return end;
  }

  /** Only the last producer with an id is remembered. */
  @Nullable RecordBatch lastWrite() {
    return lastWrites.peekLast();
  }

  /** Copies one record batch, and gives its offset, or -1 if its sequence is out of order. */
  long append(MemoryRecords records) {
    ByteBuffer copy = ByteBuffer.allocate(records.sizeInBytes()).put(records.buffer()).flip();
    MutableRecordBatch batch = MemoryRecords.readableRecords(copy).batchIterator().next();
    RecordBatch last = lastWrites.peekLast();
    if (last != null
        && last.producerId() == batch.producerId()
        && batch.baseSequence() != last.lastSequence() + 1) {
      return offsetOfRepeat(batch);
    }
    batch.setLastOffset(end + batch.lastOffset() - batch.baseOffset());
    batch.setPartitionLeaderEpoch(0);
    if (stampsTime) {
      batch.setMaxTimestamp(TimestampType.LOG_APPEND_TIME, System.currentTimeMillis());
    }
    if (batch.hasProducerId()) {
      lastWrites.add(batch);
      if (lastWrites.size() > REMEMBERED_WRITES) {
        lastWrites.removeFirst();
      }
    }
    while (bytes > KEPT_BYTES) {
      Map.Entry<Long, ByteBuffer> oldest = batches.pollFirstEntry();
      bytes -= oldest.getValue().remaining();
      start = oldest.getKey() + 1;
    }
    batches.put(batch.lastOffset(), copy);
    bytes += copy.remaining();
    end = batch.nextOffset();
    return batch.baseOffset();
  }

  /** Whole batches from the one that holds an offset. The first comes whatever its size. */
  MemoryRecords read(long offset, int mostBytes) {
    List<ByteBuffer> taken = new ArrayList<>();
    int size = 0;
    for (ByteBuffer batch : batches.tailMap(offset, true).values()) {
      if (size > 0 && size + batch.remaining() > mostBytes) {
        break;
      }
      taken.add(batch);
      size += batch.remaining();
    }
    ByteBuffer all = ByteBuffer.allocate(size);
    taken.forEach(batch -> all.put(batch.duplicate()));
    return MemoryRecords.readableRecords(all.flip());
  }

  private long offsetOfRepeat(RecordBatch batch) {
    for (RecordBatch earlier : lastWrites) {
      if (earlier.baseSequence() == batch.baseSequence()
          && earlier.lastSequence() == batch.lastSequence()) {
        return earlier.baseOffset();
      }
    }
    return -1;
  }
}

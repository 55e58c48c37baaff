package takt.broker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Compares a closed segment's indexes with the heads of its batches, since they may have been
 * damaged in the days that it was open. It may reject good ones: an abort of an empty transaction
 * has no entry, and what came before the segment is not known here.
 */
final class IndexCheck {
  private static final int ABORT_BYTES = 34;

  private final ByteBuffer aborts;
  private final long baseOffset;

  /** The first offset here of each open transaction, by producer. */
  private final Map<Long, Long> open = new HashMap<>();

  /** The producers that have ended a transaction here, so that no earlier one is open. */
  private final Set<Long> ended = new HashSet<>();

  private IndexCheck(Path segment) throws IOException {
    aborts = Indexes.read(segment, Indexes.ABORTS);
    baseOffset = KafkaSegment.baseOffset(segment);
  }

  static boolean passes(Path segment) throws IOException {
    try (FileRecords records = FileRecords.open(segment.toFile(), false)) {
      return new IndexCheck(segment).passes(segment, records);
    } catch (RuntimeException damaged) {
      return false;
    }
  }

  private boolean passes(Path segment, FileRecords records) throws IOException {
    ByteBuffer offsets = Indexes.read(segment, Indexes.OFFSETS);
    long position = 0;
    long latestMs = 0;
    for (RecordBatch batch : records.batches()) {
      long entry = ((batch.lastOffset() - baseOffset) << Integer.SIZE) | position;
      if (offsets.remaining() >= Long.BYTES && offsets.getLong(offsets.position()) == entry) {
        offsets.getLong();
      }
      if (batch.isControlBatch()) {
        if (!end(batch)) {
          return false;
        }
      } else if (batch.isTransactional()) {
        open.putIfAbsent(batch.producerId(), batch.baseOffset());
      }
      position += batch.sizeInBytes();
      latestMs = Math.max(latestMs, batch.maxTimestamp());
    }
    return !offsets.hasRemaining()
        && !aborts.hasRemaining()
        && Indexes.latestMs(segment) == latestMs;
  }

  private boolean end(RecordBatch marker) {
    long producer = marker.producerId();
    Long first = open.remove(producer);
    boolean beganHere = !ended.add(producer);
    if (!isAbort(marker) || (beganHere && first == null)) {
      return true;
    }
    if (aborts.remaining() < ABORT_BYTES
        || aborts.getShort() != 0
        || aborts.getLong() != producer) {
      return false;
    }
    long noted = aborts.getLong();
    long last = aborts.getLong();
    long stable = aborts.getLong();
    return ((first != null && noted == first) || (!beganHere && noted < baseOffset))
        && last == marker.lastOffset()
        && stable <= open.values().stream().reduce(last + 1, Math::min);
  }

  private static boolean isAbort(RecordBatch marker) {
    Iterator<Record> records = marker.iterator();
    return records.hasNext()
        && ControlRecordType.parse(records.next().key()) == ControlRecordType.ABORT;
  }
}

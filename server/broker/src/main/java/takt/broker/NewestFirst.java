package takt.broker;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link LogRange} backward. A transaction's marker then comes before its records, and a
 * key's last value before the others. Damage throws a {@code KafkaException}. For one thread.
 */
final class NewestFirst implements Closeable {
  enum Fate {
    COMMITTED,
    ABORTED,
    OPEN,
    MARKER
  }

  /**
   * @param isSure false if a foreign gap lies between the record and the marker that gave its fate,
   *     since its own marker may have been there
   */
  record Entry(Record record, Fate fate, boolean isSure) {
    boolean hasRecordOf(Entry other) {
      return record.offset() == other.record.offset()
          && record.timestamp() == other.record.timestamp()
          && Objects.equals(record.key(), other.record.key())
          && Objects.equals(record.value(), other.record.value())
          && Arrays.equals(record.headers(), other.record.headers());
    }
  }

  private record Marker(Fate says, long gapsAfter) {}

  private final Deque<LogRange.Part> parts;
  private final Deque<Record> ready = new ArrayDeque<>();

  /** Of the records that are ready. */
  private @Nullable RecordBatch readyBatch;

  /** By producer, its last marker that was read. */
  private final Map<Long, Marker> markers = new HashMap<>();

  private final long foreignFrom;
  private long lastOffset;
  private long gapsPassed;

  /** The last of the parts, once it is open. */
  private @Nullable FileRecords file;

  private int[] positions = {};
  private int unread;

  NewestFirst(LogRange logRange) {
    this(logRange, 0);
  }

  /**
   * @param foreignFrom from where on another copy's cleaner may have made the gaps. A copy's own
   *     keeps a marker for as long as any of its transaction's records.
   */
  NewestFirst(LogRange logRange, long foreignFrom) {
    this.foreignFrom = foreignFrom;
    parts = new ArrayDeque<>(logRange.parts());
  }

  /** Null after the oldest record. */
  @Nullable Entry next() throws IOException {
    while (ready.isEmpty() && !parts.isEmpty()) {
      if (file == null) {
        file = FileRecords.open(parts.getLast().file().toFile(), false);
        IntStream.Builder found = IntStream.builder();
        file.batches().forEach(batch -> found.add(batch.position()));
        positions = found.build().toArray();
        unread = positions.length;
      } else if (unread > 0) {
        take(file.batchesFrom(positions[--unread]).iterator().next(), parts.getLast());
      } else {
        close();
        parts.removeLast();
      }
    }
    return ready.isEmpty() ? null : judge(Objects.requireNonNull(readyBatch), ready.removeLast());
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      // Its own close would write to the file.
      file.channel().close();
      file = null;
    }
  }

  private void take(RecordBatch batch, LogRange.Part part) {
    batch.ensureValid();
    readyBatch = batch;
    for (Record record : batch) {
      if (part.holds(record.offset())) {
        ready.add(record);
      }
    }
  }

  private Entry judge(RecordBatch batch, Record record) {
    gapsPassed += Math.max(record.offset() + 1, foreignFrom) < lastOffset ? 1 : 0;
    lastOffset = record.offset();
    if (batch.isControlBatch()) {
      boolean aborts = ControlRecordType.parse(record.key()) == ControlRecordType.ABORT;
      markers.put(
          batch.producerId(), new Marker(aborts ? Fate.ABORTED : Fate.COMMITTED, gapsPassed));
      return new Entry(record, Fate.MARKER, true);
    }
    if (!batch.isTransactional()) {
      return new Entry(record, Fate.COMMITTED, true);
    }
    Marker marker = markers.get(batch.producerId());
    return marker == null
        ? new Entry(record, Fate.OPEN, true)
        : new Entry(record, marker.says, marker.gapsAfter == gapsPassed);
  }
}

package takt.broker;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link Stretch} backward. A transaction's marker then comes before its records, and a
 * key's last value before the others. Damage throws a {@code KafkaException}. For one thread.
 */
final class NewestFirst implements Closeable {
  enum Fate {
    COMMITTED,
    ABORTED,
    OPEN,
    MARKER
  }

  record Entry(Record record, Fate fate) {}

  private final Deque<Stretch.Part> parts;
  private final Deque<Entry> ready = new ArrayDeque<>();

  /** By producer, what its last marker that was read says of the records before. */
  private final Map<Long, Fate> fates = new HashMap<>();

  /** The last of the parts, once it is open. */
  private @Nullable FileRecords file;

  private int[] positions = {};
  private int unread;

  NewestFirst(Stretch stretch) {
    parts = new ArrayDeque<>(stretch.parts());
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
    return ready.pollLast();
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      // Its own close would write to the file.
      file.channel().close();
      file = null;
    }
  }

  private void take(RecordBatch batch, Stretch.Part part) {
    batch.ensureValid();
    for (Record record : batch) {
      if (part.from() <= record.offset() && record.offset() < part.to()) {
        ready.add(new Entry(record, fateOf(batch, record)));
      }
    }
  }

  private Fate fateOf(RecordBatch batch, Record record) {
    if (batch.isControlBatch()) {
      boolean aborts = ControlRecordType.parse(record.key()) == ControlRecordType.ABORT;
      fates.put(batch.producerId(), aborts ? Fate.ABORTED : Fate.COMMITTED);
      return Fate.MARKER;
    }
    return batch.isTransactional()
        ? fates.getOrDefault(batch.producerId(), Fate.OPEN)
        : Fate.COMMITTED;
  }
}

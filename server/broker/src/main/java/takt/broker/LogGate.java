package takt.broker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * One log's {@link Gate}. It reads the marks from the log's end when it is first asked, and then
 * follows the appends. So it needs no file, and is the same on a leader, on a follower and after a
 * start, but for the openings. Thread-safe; the log's lock comes before its own.
 */
final class LogGate {
  /** With a topic's id, a partition and a producer's id, the name of a stored opening. */
  private static final String RELEASED = "takt.released.%s.%s.%s";

  /** Beyond this the oldest producer's opening is dropped, and it has to repeat it. */
  private static final int MOST_OPENERS = 16;

  private static final int READ_BYTES = 1 << 20;

  /** A producer's rows from an offset on. */
  record Held(long producerId, long from) {}

  private final UnifiedLog log;

  /** By producer, the offset before which its rows are open. */
  private final Map<Long, Long> openings = new LinkedHashMap<>();

  /** Null until the log has been read. */
  private @Nullable HeldRows rows;

  private volatile LogOffsetMetadata lastLimit = LogOffsetMetadata.UNKNOWN_OFFSET_METADATA;

  LogGate(UnifiedLog log) {
    this.log = log;
  }

  /**
   * @throws KafkaStorageException if the log's end is damaged, so that this cannot be told
   */
  @Nullable Held held() {
    if (log.topicPartition().topic().equals(Topic.CLUSTER_METADATA_TOPIC_NAME)) {
      return null;
    }
    synchronized (this) {
      if (rows != null) {
        return afterOpenings(rows);
      }
    }
    synchronized (RunningKafka.lockOf(log)) {
      synchronized (this) {
        if (rows == null) {
          rows = read();
        }
        return afterOpenings(rows);
      }
    }
  }

  /** What a new leader would hold, which knows of no opening. Reads the log's end. */
  @Nullable Held heldByMarks() {
    synchronized (RunningKafka.lockOf(log)) {
      return after(read(), 0);
    }
  }

  /** The first offset that consumers may not have, or {@link HeldRows#NONE}. */
  long heldFrom() {
    Held held = held();
    return held == null ? HeldRows.NONE : held.from;
  }

  /** How far consumers may read, of what is durable. That must have been looked up first. */
  LogOffsetMetadata limit(LogOffsetMetadata durable) throws IOException {
    long from = heldFrom();
    if (from >= durable.messageOffset) {
      return durable;
    }
    LogOffsetMetadata limit = lastLimit;
    if (limit.messageOffset != from) {
      limit = log.maybeConvertToOffsetMetadata(from);
      lastLimit = limit;
    }
    return limit;
  }

  /** The offset may lie beyond the log's end. */
  synchronized void open(long producerId, long before) {
    if (before > 0) {
      openings.merge(producerId, before, Math::max);
    }
    if (openings.size() > MOST_OPENERS) {
      openings.remove(openings.keySet().iterator().next());
    }
  }

  /**
   * Gives a batch its mark as the leader stores it. Kafka has dropped the one that was sent, if it
   * has stamped or packed the batch anew.
   */
  void stamp(MemoryRecords records, int sent) {
    RecordBatch batch = records.firstBatch();
    if (sent == Marks.BEHIND
        || (sent != Marks.OPEN && (!batch.hasProducerId() || batch.isTransactional()))) {
      throw new InvalidRecordException(
          "Bits 10 to 15 of a record batch's attributes are for Takt's sinks; leave them 0");
    }
    Held held = held();
    boolean waits = held != null && held.producerId != batch.producerId();
    if (held != null && waits && sent != Marks.OPEN) {
      throw new PolicyViolationException(
          "The producer %d holds the rows of %s from offset %d on. Let its job publish them, or release them"
              .formatted(held.producerId, log.topicPartition(), held.from));
    }
    Marks.set(records, waits ? Marks.BEHIND : sent);
  }

  /** Called under the log's lock, before the records can be read. */
  synchronized void noteAppend(MemoryRecords records) {
    if (rows != null) {
      Marks.forEach(records, rows::add);
    }
  }

  /** For when the log has been cut. What a publisher has opened stays true. */
  synchronized void forgetMarks() {
    rows = null;
    lastLimit = LogOffsetMetadata.UNKNOWN_OFFSET_METADATA;
  }

  private @Nullable Held afterOpenings(HeldRows known) {
    return after(known, openings.getOrDefault(known.holder(), 0L));
  }

  private @Nullable Held after(HeldRows known, long opening) {
    if (known.from() != HeldRows.NONE) {
      long opened = Math.max(opening, released(known.holder()));
      known.openBefore(Math.max(opened, log.logStartOffset()));
    }
    return known.from() == HeldRows.NONE ? null : new Held(known.holder(), known.from());
  }

  private long released(long producerId) {
    Uuid topic = log.topicId().orElse(Uuid.ZERO_UUID);
    String name = RELEASED.formatted(topic, log.topicPartition().partition(), producerId);
    return ClusterFacts.of(log.parentDir()).number(name).orElse(0);
  }

  /** Goes back until it meets an open batch, which is the last one unless rows are held. */
  private HeldRows read() {
    long start = log.logStartOffset();
    long end = log.logEndOffset();
    for (long distance = 1; ; distance *= 4) {
      long from = Math.max(start, end - distance);
      HeldRows found = replay(from, end);
      if (found.hasOpened() || from == start) {
        return found;
      }
    }
  }

  private HeldRows replay(long from, long end) {
    HeldRows found = new HeldRows();
    try {
      for (long next = from; next < end; ) {
        if (!(log.read(next, READ_BYTES, FetchIsolation.LOG_END, true).records
            instanceof FileRecords stored)) {
          break;
        }
        ByteBuffer bytes = ByteBuffer.allocate(stored.sizeInBytes());
        stored.readInto(bytes, 0);
        MemoryRecords records = MemoryRecords.readableRecords(bytes);
        Marks.forEach(records, found::add);
        next = records.lastBatch().map(RecordBatch::nextOffset).orElse(end);
      }
    } catch (IOException e) {
      throw new KafkaStorageException("cannot read " + log.dir(), e);
    }
    return found;
  }
}

package takt.broker;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.OffsetMap;
import org.apache.kafka.storage.internals.log.SkimpyOffsetMap;
import takt.broker.NewestFirst.Entry;
import takt.broker.NewestFirst.Fate;

/**
 * The records of a compacted log that the copy in its place neither has nor has replaced. Most were
 * deleted by tombstones that are gone. But the others may have lost them, so they are kept for an
 * operator. Damage throws a {@code KafkaException}.
 */
final class Remainder {
  /** Twice what an entry takes, so that the map is at most half full. */
  private static final int MAP_BYTES_A_KEY = 48;

  private final LogRange old;

  /** By a record's place in the old copy, counted from the newest. */
  private final BitSet kept = new BitSet();

  private int records;

  private Remainder(LogRange old) {
    this.old = old;
  }

  /**
   * @param agreedTo where the old copy leaves the new one's branch. Nothing replaces later records.
   */
  static Remainder of(LogRange old, long agreedTo, LogRange made) throws IOException {
    var remainder = new Remainder(old);
    long mapBytes = MAP_BYTES_A_KEY * (made.countRecords() + 1);
    try (var olds = new NewestFirst(old);
        var news = new NewestFirst(made)) {
      OffsetMap replaced =
          new SkimpyOffsetMap((int) Math.min(mapBytes, SameContent.MOST_MAP_BYTES));
      Entry next = news.next();
      for (Entry entry = olds.next(); entry != null; entry = olds.next()) {
        Record record = entry.record();
        for (; next != null && next.record().offset() > record.offset(); next = news.next()) {
          // The records of keys that find no room are kept.
          if (next.fate() == Fate.COMMITTED
              && next.record().hasKey()
              && replaced.utilization() < 0.75) {
            replaced.put(next.record().key(), 1);
          }
        }
        boolean isSpare =
            (next != null && next.hasRecordOf(entry))
                || entry.fate() == Fate.MARKER
                || (entry.fate() == Fate.ABORTED && entry.isSure())
                || (record.hasKey() && replaced.get(record.key()) > 0);
        remainder.kept.set(remainder.records, !isSpare || record.offset() >= agreedTo);
        if (++remainder.records == Integer.MAX_VALUE) {
          throw new IOException("the log has too many records");
        }
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot hash keys", e);
    }
    return remainder;
  }

  boolean isEmpty() {
    return kept.isEmpty();
  }

  /** Writes a new segment, in which the records have their old offsets. */
  void write(Path segment) throws IOException {
    int place = records;
    try (FileChannel out = FileChannel.open(segment, CREATE_NEW, WRITE)) {
      for (LogRange.Part part : old.parts()) {
        FileRecords file = FileRecords.open(part.file().toFile(), false);
        try {
          for (RecordBatch batch : file.batches()) {
            batch.ensureValid();
            List<Record> chosen = new ArrayList<>();
            for (Record record : batch) {
              if (part.holds(record.offset()) && kept.get(--place)) {
                chosen.add(record);
              }
            }
            if (!chosen.isEmpty()) {
              thin(batch, chosen).writeFullyTo(out);
            }
          }
        } finally {
          // Its own close would write to the file.
          file.channel().close();
        }
      }
      out.force(true);
    }
  }

  private static MemoryRecords thin(RecordBatch batch, List<Record> chosen) {
    try (MemoryRecordsBuilder thinned =
        MemoryRecords.builder(
            ByteBuffer.allocate(batch.sizeInBytes()),
            batch.magic(),
            Compression.of(batch.compressionType()).build(),
            batch.timestampType(),
            batch.baseOffset(),
            batch.maxTimestamp(),
            batch.producerId(),
            batch.producerEpoch(),
            batch.baseSequence(),
            batch.isTransactional(),
            batch.isControlBatch(),
            batch.partitionLeaderEpoch())) {
      chosen.forEach(thinned::append);
      return thinned.build();
    }
  }
}

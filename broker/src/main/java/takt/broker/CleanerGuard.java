package takt.broker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.LogToClean;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Keeps Kafka's cleaner from compacting damage, to which it would give a new checksum. A {@link
 * CorruptRecordException} makes it leave that log alone until the restart that mends it. After a
 * storage error it would try the same log again at once, and no other.
 */
public final class CleanerGuard {
  private CleanerGuard() {}

  /** Called before a cleaning. Kafka does not cut or drop the log until that has ended. */
  public static void check(LogToClean work) {
    UnifiedLog log = work.log();
    Guards.Owner owner = Guards.OWNERS.get(log.parentDir());
    if (owner == null) {
      return;
    }
    for (LogSegment segment : log.logSegments(0, work.firstUncleanableOffset())) {
      if (!isWhole(log, segment)) {
        owner.scrubber().suspect(Guards.pathOf(segment));
        throw new CorruptRecordException(Guards.pathOf(segment) + " is damaged");
      }
    }
  }

  /** Replaces {@link FileRecords#readInto}, since a cleaning may go on long after its check. */
  public static void readInto(FileRecords records, ByteBuffer buffer, int position)
      throws IOException {
    records.readInto(buffer, position);
    try {
      MemoryRecords.readableRecords(buffer).batches().forEach(RecordBatch::ensureValid);
    } catch (CorruptRecordException e) {
      Path segment = records.file().toPath();
      Guards.Owner owner = Guards.OWNERS.get(records.file().getParentFile().getParent());
      if (owner != null) {
        owner.scrubber().suspect(segment);
      }
      throw e;
    }
  }

  private static boolean isWhole(UnifiedLog log, LogSegment segment) {
    try {
      return Guards.open(segment, segment.size())
          .scan(Guards.endOffset(log, segment), new Epochs(log.dir().toPath()))
          .whole();
    } catch (IOException unreadable) {
      return false;
    }
  }
}

package takt.broker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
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
  /** The gaps of the segments that are being made. */
  private static final Map<LogSegment, GapWriter> DRAFTS =
      Collections.synchronizedMap(new WeakHashMap<>());

  private CleanerGuard() {}

  /** Called before a cleaning. Kafka does not cut or drop the log until that has ended. */
  public static void check(LogToClean work) {
    checkRange(work.log(), 0, work.firstUncleanableOffset());
  }

  /** Called again once the keys are mapped, since their offsets may have gone bad meanwhile. */
  public static void checkRange(UnifiedLog log, long from, long to) {
    requireWhole(log, log.logSegments(from, to));
  }

  /** Replaces {@link LogSegment#append}. */
  public static void append(
      LogSegment made,
      long lastOffset,
      MemoryRecords records,
      TopicPartition partition,
      Consumer<TopicPartition> checkDone)
      throws IOException {
    CleanerRoom.ofThread()
        .await(
            made.log().file().getParentFile(),
            made.size(),
            records.sizeInBytes(),
            () -> checkDone.accept(partition));
    made.append(lastOffset, records);
    draft(made).add(records);
  }

  private static GapWriter draft(LogSegment made) throws IOException {
    GapWriter draft = DRAFTS.get(made);
    if (draft == null) {
      draft = GapWriter.draft(Guards.pathOf(made), "made");
      DRAFTS.put(made, draft);
    }
    return draft;
  }

  /**
   * Replaces {@link UnifiedLog#replaceSegments}, after which the old ones cannot be checked. The
   * cleaner makes one of them all.
   */
  public static void replaceSegments(UnifiedLog log, List<LogSegment> made, List<LogSegment> old)
      throws IOException {
    requireWhole(log, old);
    // The cleaner has made known only those indexes that it wrote to.
    made.forEach(segment -> AbortedTransactions.of(segment.txnIndex()));
    GapWriter gaps = draft(made.get(0));
    DRAFTS.remove(made.get(0));
    gaps.endAt(Guards.endOffset(log, old.get(old.size() - 1)));
    synchronized (RunningKafka.lockOf(log)) {
      // The new list would condemn the old segment, so it comes once that is gone for good.
      log.replaceSegments(made, old);
      gaps.install();
      for (LogSegment merged : old.subList(1, old.size())) {
        GapList.delete(Guards.pathOf(merged));
      }
    }
    CleanerRoom.ofThread().noteReplaced(old.get(0), made.get(0));
  }

  private static void requireWhole(UnifiedLog log, List<LogSegment> segments) {
    Guards.Owner owner = Guards.OWNERS.get(log.parentDir());
    if (owner == null) {
      return;
    }
    for (LogSegment segment : segments) {
      if (!isWhole(log, segment)) {
        owner.scrubber().suspect(Guards.pathOf(segment));
        throw new CorruptRecordException(Guards.pathOf(segment) + " is damaged");
      }
    }
  }

  /** Replaces {@link FileRecords#readInto}, since one read may give other bytes than the next. */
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
    try (GapList gaps = GapList.of(segment)) {
      return Guards.open(segment, segment.size())
          .scan(Guards.endOffset(log, segment), new Epochs(log.dir().toPath()), gaps)
          .whole();
    } catch (IOException unreadable) {
      return false;
    }
  }
}

package takt.broker;

import java.io.IOException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** A prototype. Notes a batch's arrival in its highest timestamp, which followers copy. */
public final class ArrivalNotes {
  private static final ThreadLocal<Boolean> NOTES = ThreadLocal.withInitial(() -> false);

  private ArrivalNotes() {}

  public static void enter(UnifiedLog log, AppendOrigin origin) {
    String topic = log.topicPartition().topic();
    NOTES.set(
        origin == AppendOrigin.CLIENT && !topic.startsWith("takt-") && !topic.startsWith("__"));
  }

  public static void append(LocalLog log, long lastOffset, MemoryRecords records)
      throws IOException {
    if (NOTES.get()) {
      for (var batch : records.batches()) {
        if (batch.timestampType() == TimestampType.CREATE_TIME) {
          long noteMs = Math.max(batch.maxTimestamp(), System.currentTimeMillis());
          batch.setMaxTimestamp(TimestampType.CREATE_TIME, noteMs);
        }
      }
    }
    log.append(lastOffset, records);
  }
}

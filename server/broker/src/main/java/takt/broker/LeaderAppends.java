package takt.broker;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import kafka.cluster.Partition;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.server.common.RequestLocal;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogAppendInfo;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import org.jspecify.annotations.Nullable;

/**
 * How a leader stores a write; see {@link FlowPatches}. Its batches keep their {@link Marks}. An
 * idempotent producer may send several for a partition, which then share one {@link LogSync}.
 */
public final class LeaderAppends {
  /** The batch that a thread appends as a leader. */
  private record Current(int mark, boolean syncsLater) {}

  private static final int ALL_COPIES = -1;
  private static final ThreadLocal<@Nullable Current> CURRENT = new ThreadLocal<>();

  private LeaderAppends() {}

  /** Replaces {@link ProduceRequest#validateRecords}, which allows one batch. */
  public static void validateRecords(short version, BaseRecords records) {
    List<MemoryRecords> batches = records instanceof MemoryRecords all ? split(all) : List.of();
    long producerId =
        batches.size() > 1 ? batches.get(0).firstBatch().producerId() : RecordBatch.NO_PRODUCER_ID;
    boolean isOneStream =
        producerId != RecordBatch.NO_PRODUCER_ID
            && batches.stream()
                .map(MemoryRecords::firstBatch)
                .allMatch(each -> each.producerId() == producerId && !each.isTransactional());
    if (isOneStream) {
      batches.forEach(batch -> ProduceRequest.validateRecords(version, batch));
    } else {
      ProduceRequest.validateRecords(version, records);
    }
  }

  /**
   * Replaces {@link UnifiedLog#appendAsLeader}. If one of several batches is refused, those before
   * it stay. The first offset of the result and the count of rows give the last batch's end.
   */
  public static LogAppendInfo appendAsLeader(
      UnifiedLog log,
      MemoryRecords records,
      int epoch,
      AppendOrigin origin,
      RequestLocal local,
      VerificationGuard guard,
      short version,
      Partition partition,
      int acks)
      throws IOException {
    List<MemoryRecords> batches = split(records);
    boolean isClients = origin == AppendOrigin.CLIENT && records.sizeInBytes() > 0;
    // Any other write is answered as this returns, and not by the high watermark.
    boolean syncsLater = isClients && acks == ALL_COPIES && log.config().flushInterval == 1;
    LogAppendInfo last = LogAppendInfo.UNKNOWN_LOG_APPEND_INFO;
    long rows = 0;
    try {
      for (MemoryRecords batch : batches) {
        CURRENT.set(new Current(isClients ? Marks.of(batch) : Marks.OPEN, syncsLater));
        last = log.appendAsLeader(batch, epoch, origin, local, guard, version);
        rows += last.numMessages();
      }
    } finally {
      CURRENT.remove();
      LogState.of(log).sync.start(partition);
    }
    if (batches.size() > 1) {
      last.setFirstOffset(last.lastOffset() + 1 - rows);
    }
    return last;
  }

  /** Replaces {@link LocalLog#append}, for followers too. */
  public static void append(LocalLog local, long lastOffset, MemoryRecords records, UnifiedLog log)
      throws IOException {
    LogState state = LogState.of(log);
    Current current = CURRENT.get();
    if (current != null) {
      state.gate.stamp(records, current.mark);
      if (current.syncsLater) {
        state.sync.owe();
      }
    }
    state.gate.noteAppend(records);
    GapWriter.append(local, lastOffset, records);
  }

  /** Replaces {@link LocalLog#unflushedMessages}, by which an append decides to sync. */
  public static long unflushedMessages(LocalLog log) {
    Current current = CURRENT.get();
    return current != null && current.syncsLater ? 0 : log.unflushedMessages();
  }

  private static List<MemoryRecords> split(MemoryRecords records) {
    List<MemoryRecords> batches = new ArrayList<>(1);
    int position = 0;
    for (RecordBatch batch : records.batches()) {
      batches.add(records.slice(position, batch.sizeInBytes()));
      position += batch.sizeInBytes();
    }
    return batches.size() > 1 ? batches : List.of(records);
  }
}

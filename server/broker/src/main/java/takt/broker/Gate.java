package takt.broker;

import java.io.IOException;
import kafka.cluster.Partition;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogOffsetSnapshot;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Serves consumers only the rows that are <em>open</em>. So a sink can have a whole backlog
 * replicated at once, and still make it visible batch by batch. Rows are held by their {@link
 * Marks}, and opened by later marks or by {@link Openings}.
 *
 * <p>The high watermark and the end offsets count held rows, and a fetch of them waits. A consumer
 * is thus never told that they are absent. Neither retention nor compaction takes them. These are
 * the calls that Kafka makes; see {@link FlowPatches}.
 */
public final class Gate {
  /** The rack of a fetch that gets held rows. That breaks no order but the reader's own. */
  private static final String PASSING_RACK = "takt-passes-gate";

  private static final ThreadLocal<Boolean> PASSES = ThreadLocal.withInitial(() -> false);

  private Gate() {}

  /** Called before each read of a partition for a fetch. */
  public static void fetching(FetchParams fetch) {
    PASSES.set(passes(fetch));
  }

  /** Called with the end of what a read for a consumer may have. */
  public static LogOffsetMetadata limit(LogOffsetMetadata durable, UnifiedLog log)
      throws IOException {
    if (PASSES.get()) {
      PASSES.set(false);
      return durable;
    }
    return LogState.of(log).gate.limit(durable);
  }

  /**
   * Called with the ends by which a waiting fetch sees whether it has enough. None goes below the
   * fetch's own offset, or Kafka would answer at once, and the consumer would spin.
   */
  public static LogOffsetSnapshot forWaiting(
      LogOffsetSnapshot ends, Partition partition, LogOffsetMetadata wanted, FetchParams fetch)
      throws IOException {
    if (fetch.isolation == FetchIsolation.LOG_END || passes(fetch)) {
      return ends;
    }
    LogGate gate = LogState.of(partition.localLogOrException()).gate;
    return new LogOffsetSnapshot(
        ends.logStartOffset(),
        ends.logEndOffset(),
        limitFor(wanted, ends.highWatermark(), gate),
        limitFor(wanted, ends.lastStableOffset(), gate));
  }

  /** The same for a share group. */
  public static LogOffsetSnapshot forSharing(LogOffsetSnapshot ends, Partition partition)
      throws IOException {
    LogGate gate = LogState.of(partition.localLogOrException()).gate;
    return new LogOffsetSnapshot(
        ends.logStartOffset(),
        ends.logEndOffset(),
        gate.limit(ends.highWatermark()),
        gate.limit(ends.lastStableOffset()));
  }

  /** Called with the offset up to which retention or compaction may take records. */
  public static long dropsBefore(long durable, UnifiedLog log) {
    try {
      return Math.min(durable, LogState.of(log).gate.heldFrom());
    } catch (KafkaStorageException damaged) {
      return log.logStartOffset(); // The read has asked for a repair.
    }
  }

  /** Called once a log has been cut. */
  public static void cut(UnifiedLog log) {
    LogState.of(log).gate.forgetMarks();
  }

  private static LogOffsetMetadata limitFor(
      LogOffsetMetadata wanted, LogOffsetMetadata durable, LogGate gate) throws IOException {
    LogOffsetMetadata limit = gate.limit(durable);
    return limit.messageOffset < wanted.messageOffset
            && wanted.messageOffset <= durable.messageOffset
        ? wanted
        : limit;
  }

  private static boolean passes(FetchParams fetch) {
    return fetch.isolation != FetchIsolation.LOG_END
        && fetch.clientMetadata.isPresent()
        && PASSING_RACK.equals(fetch.clientMetadata.get().rackId());
  }
}

package takt.broker;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.kafka.common.record.internal.FileRecords.TimestampAndOffset;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.storage.internals.log.OffsetResultHolder;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Makes a log's end cover every record that was stamped before the question, so that a reader may
 * close a batch by it. Kafka stamps records first, and then unpacks, checks and writes them, which
 * can take any time. See {@link Patches}.
 *
 * <p>The answer has a <i>tick</i> as its timestamp: a time before which this broker stamps no
 * record beyond that end. So the reader need not trust that their clocks agree.
 */
public final class StampedAppends {
  /** Where each log ended when its leader last began an append. */
  private static final Map<UnifiedLog, Long> BEGUN_AT =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** Of the look-up that a thread is in. */
  private static final ThreadLocal<Long> TICK_MS = new ThreadLocal<>();

  private StampedAppends() {}

  /** Called under the log's lock, before the clock is read. */
  public static void begin(UnifiedLog log) {
    BEGUN_AT.put(log, log.logEndOffset());
  }

  /**
   * Replaces {@link UnifiedLog#logEndOffset} in a look-up. It does not wait for an append that has
   * moved the end and is only being synced.
   */
  public static long logEndOffset(UnifiedLog log) {
    TICK_MS.set(StampClock.nowMs());
    Long begunAt = BEGUN_AT.get(log);
    long end = log.logEndOffset();
    if (begunAt == null || begunAt != end) {
      return end;
    }
    synchronized (RunningKafka.lockOf(log)) {
      return log.logEndOffset();
    }
  }

  /** Called with the result of each look-up. Those of consumers stay as Kafka has them. */
  public static OffsetResultHolder withTick(
      OffsetResultHolder result, boolean ofWholeLog, long soughtMs) {
    if (!ofWholeLog || soughtMs != ListOffsetsRequest.LATEST_TIMESTAMP) {
      return result;
    }
    TimestampAndOffset end = result.timestampAndOffsetOpt().orElseThrow();
    return new OffsetResultHolder(
        new TimestampAndOffset(TICK_MS.get(), end.offset, end.leaderEpoch));
  }
}

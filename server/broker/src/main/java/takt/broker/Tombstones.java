package takt.broker;

import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.LogToClean;

/**
 * Makes Kafka's cleaner keep tombstones and transactions' markers until every replica has them. One
 * that missed them would keep deleted keys and aborted records for good. See {@link Patches}.
 */
public final class Tombstones {
  /** Of the cleaning that this thread is at. */
  private static final ThreadLocal<Boolean> ARE_KEPT = ThreadLocal.withInitial(() -> false);

  /** A cleaner goes by its own clock, so it keeps them while that is ahead of the agreed one. */
  private static final long MOST_AHEAD_MS = 30_000;

  private Tombstones() {}

  /** Called before a cleaning, which covers only what was committed before. */
  public static void decide(LogToClean work) {
    Guards.Owner owner = Guards.OWNERS.get(work.log().parentDir());
    long ownMs = System.currentTimeMillis();
    ARE_KEPT.set(
        owner != null
            && (!owner.isOnAllReplicas().test(work.log().topicPartition())
                || ownMs - owner.clock().cap(ownMs) > MOST_AHEAD_MS));
  }

  /** Replaces {@link Record#hasValue}, by which a key's last record outlasts any cleaning. */
  public static boolean hasValue(Record record) {
    return record.hasValue() || ARE_KEPT.get();
  }

  /** Has the last word on whether a batch is no longer needed. */
  public static boolean mayDiscard(boolean byKafka, RecordBatch batch) {
    return byKafka && !(batch.isControlBatch() && ARE_KEPT.get());
  }
}

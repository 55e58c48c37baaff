package takt.broker;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import kafka.cluster.Partition;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Syncs a leader's log and its ledger while the followers fetch the same records. Writes that come
 * meanwhile share the next sync. The high watermark stays before all that is not synced here, so
 * nothing is acknowledged or served any sooner than it is on every disk. See
 * journal/decisions/leaders-sync-beside-followers.md.
 *
 * <p>Thread-safe. Its own lock comes before the log's.
 */
public final class LogSync {
  private static final Logger LOG = LoggerFactory.getLogger(LogSync.class);

  /** As many as can wait in requests. The queue has at most one task for each log. */
  private static final Executor THREADS =
      Executors.newFixedThreadPool(BrokerSettings.IO_THREADS, task -> Daemons.of("log-sync", task));

  private final UnifiedLog log;
  private final AtomicBoolean isQueued = new AtomicBoolean();

  /** Null unless a sync is owed. It changes under the log's lock. */
  private volatile @Nullable LogOffsetMetadata unsyncedFrom;

  LogSync(UnifiedLog log) {
    this.log = log;
  }

  /** Called with the log's end, just looked up, where Kafka works out the high watermark. */
  public static LogOffsetMetadata syncedEnd(LogOffsetMetadata end, UnifiedLog log) {
    LogOffsetMetadata unsynced = LogState.of(log).sync.unsyncedFrom;
    return unsynced == null ? end : unsynced;
  }

  /** Called once a broker follows, since its fetches will say that it has all up to its end. */
  public static void stopLeading(Partition partition) {
    if (partition.log().isDefined()) {
      finish(partition.log().get());
    }
  }

  /** Called before a log's files are closed, which a sync would take for a failed disk. */
  public static void finish(UnifiedLog log) {
    LogState.of(log).sync.catchUp();
  }

  /** Called before a segment is begun, so that a crash can cut short only the newest. */
  public static void rolling(UnifiedLog log) throws IOException {
    if (LogState.of(log).sync.unsyncedFrom != null) {
      log.activeSegment().flush();
    }
  }

  /** Called under the log's lock, before records are appended without a sync. */
  void owe() {
    if (unsyncedFrom == null) {
      unsyncedFrom = log.logEndOffsetMetadata();
    }
  }

  /** Has another thread sync, and then answer what waits for that. */
  void start(Partition partition) {
    if (unsyncedFrom != null && !isQueued.getAndSet(true)) {
      THREADS.execute(() -> run(partition));
    }
  }

  private void run(Partition partition) {
    synchronized (this) {
      isQueued.set(false);
      catchUp();
    }
    try {
      if (Watermarks.raise(partition)) {
        partition.tryCompleteDelayedRequests();
      }
    } catch (KafkaStorageException e) {
      LOG.debug("{} was closed after its sync", log, e);
    }
  }

  private synchronized void catchUp() {
    if (unsyncedFrom == null) {
      return;
    }
    Object lock = RunningKafka.lockOf(log);
    LogOffsetMetadata end;
    synchronized (lock) {
      end = log.logEndOffsetMetadata();
    }
    try {
      log.flushUptoOffsetExclusive(end.messageOffset);
    } catch (KafkaStorageException e) {
      LOG.error("{} could not be synced, and acknowledges nothing more", log, e);
      return; // Kafka has been told, and stops.
    }
    synchronized (lock) {
      unsyncedFrom = log.logEndOffset() == end.messageOffset ? null : end;
    }
  }
}

package takt.broker;

import java.io.IOException;
import java.util.function.UnaryOperator;
import kafka.server.OffsetTruncationState;
import kafka.server.ReplicaFetcherThread;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** What Kafka calls to keep the {@link LogEndsFile} up to date; see {@link Patches}. */
public final class LedgerHooks {
  private LedgerHooks() {}

  /**
   * Called after a log is synced, and before trimming deletes its files. The records cannot have
   * been acknowledged yet: their append still holds the log's lock, or their {@link LogSync} the
   * high watermark.
   */
  public static void moved(UnifiedLog log) {
    change(
        log,
        old -> {
          long start = log.logStartOffset();
          long end = Math.min(log.logEndOffset(), Math.max(old.end(), log.recoveryPoint()));
          long acknowledged = Math.min(end, Math.max(old.acknowledged(), log.highWatermark()));
          return start == old.start() && end == old.end()
              ? old
              : new RecordedLogEnd(
                  old.topic(), start, end, epochBefore(log, end), acknowledged, old.matched());
        });
  }

  /** Called before a diverged end is cut off a log. */
  public static void cutting(UnifiedLog log, long end) {
    change(log, old -> end < old.end() ? old.endingAt(end, epochBefore(log, end)) : old);
  }

  /** Called after that cut. Kafka does not sync it, so a power loss could bring the end back. */
  public static void cut(UnifiedLog log) {
    try {
      log.activeSegment().flush();
      SmallFiles.sync(log.dir().toPath());
    } catch (IOException e) {
      throw failure(log, e);
    }
    moved(log);
  }

  /** Called before this broker acknowledges anything as an epoch's leader. */
  public static void lead(UnifiedLog log, int epoch) {
    change(log, old -> old.matching(epoch));
  }

  /** Called after a follower has cut what its leader lacks, and before its first fetch. */
  public static void follow(
      ReplicaFetcherThread fetcher,
      TopicPartition partition,
      OffsetTruncationState cut,
      ReplicaManager replicas) {
    var state = fetcher.fetchState(partition);
    if (cut.truncationCompleted() && state.isDefined()) {
      int epoch = state.get().currentLeaderEpoch();
      change(replicas.localLogOrException(partition), old -> old.matching(epoch));
    }
  }

  private static int epochBefore(UnifiedLog log, long end) {
    return log.leaderEpochCache().epochForOffset(end - 1).orElse(Span.NO_EPOCH);
  }

  /**
   * Changes a log's slot, unless the log is being deleted. Its folder then has another name, and a
   * new topic may have taken its slot.
   */
  private static void change(UnifiedLog log, UnaryOperator<RecordedLogEnd> change) {
    Guards.Owner owner = Guards.OWNERS.get(log.parentDir());
    String name = log.topicPartition().toString();
    if (owner != null && log.dir().getName().equals(name)) {
      Uuid topic = log.topicId().orElse(Uuid.ZERO_UUID);
      RecordedLogEnd first = new RecordedLogEnd(topic, 0, 0, Span.NO_EPOCH, 0, Span.NO_EPOCH);
      try {
        owner.ledger().change(name, old -> change.apply(old.topic().equals(topic) ? old : first));
      } catch (IOException e) {
        throw failure(log, e);
      }
    }
  }

  /** A broker that cannot write must stop, as it would if Kafka's own write had failed. */
  private static KafkaStorageException failure(UnifiedLog log, IOException cause) {
    log.logDirFailureChannel().maybeAddOfflineLogDir(log.parentDir(), "cannot write", cause);
    return new KafkaStorageException("cannot write to " + log.dir(), cause);
  }
}

package takt.broker;

import java.io.IOException;
import java.util.Optional;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.record.internal.FileRecords.TimestampAndOffset;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.TimestampOffset;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.KafkaSegment.Batch;

/** Checks what Kafka's look-up of an offset by a time relies on, as {@link Guards} does a fetch. */
public final class TimeGuard {
  private static final Logger LOG = LoggerFactory.getLogger(TimeGuard.class);

  private TimeGuard() {}

  /**
   * Replaces {@link LogSegment#findOffsetByTimestamp}. Kafka asks only the first segment that has
   * reached the time, though it may have done so with records that are gone.
   */
  public static Optional<TimestampAndOffset> find(
      LogSegment segment, long timeMs, long start, int maxRecordBytes, UnifiedLog log)
      throws IOException {
    Guards.Owner owner = Guards.OWNERS.get(log.parentDir());
    if (owner == null) {
      return segment.findOffsetByTimestamp(timeMs, start, maxRecordBytes);
    }
    for (LogSegment each : log.logSegments()) {
      if (each.largestTimestamp() >= timeMs) {
        var found = findIn(each, timeMs, start, maxRecordBytes, log, owner);
        if (found.isPresent()) {
          return found;
        }
      }
    }
    return Optional.empty();
  }

  private static Optional<TimestampAndOffset> findIn(
      LogSegment segment,
      long timeMs,
      long start,
      int maxRecordBytes,
      UnifiedLog log,
      Guards.Owner owner)
      throws IOException {
    try {
      var found = segment.findOffsetByTimestamp(timeMs, start, maxRecordBytes);
      if (isSound(log, segment, timeMs, start, found)) {
        return found;
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("A look-up in {} is repeated", log.dir(), e);
    }
    // An append or a cut that is under way looks like damage, so only a second try counts.
    synchronized (RunningKafka.lockOf(log)) {
      try {
        var found = segment.findOffsetByTimestamp(timeMs, start, maxRecordBytes);
        if (isSound(log, segment, timeMs, start, found)) {
          return found;
        }
      } catch (RuntimeException e) {
        if (isSound(log, segment, timeMs, start, Optional.empty())) {
          throw e;
        }
      }
    }
    owner.scrubber().suspect(Guards.pathOf(segment));
    throw new KafkaStorageException(Guards.pathOf(segment) + " is damaged");
  }

  /** Kafka finds the latest record by other code, in batches that a look-up of its time checks. */
  public static void checkLatest(UnifiedLog log, long timeMs) {
    if (timeMs != ListOffsetsRequest.MAX_TIMESTAMP) {
      return;
    }
    long latestMs = RecordBatch.NO_TIMESTAMP;
    try {
      for (LogSegment segment : log.logSegments()) {
        latestMs = Math.max(latestMs, segment.maxTimestampSoFar());
      }
    } catch (IOException e) {
      throw new KafkaStorageException("cannot read " + log.dir(), e);
    }
    if (latestMs >= 0) {
      log.fetchOffsetByTimestamp(latestMs, Optional.empty());
    }
  }

  /**
   * Whether the search begins after a batch that had reached the time. It could lie anywhere after
   * the time index's entry before the one that the search believed.
   */
  private static boolean passesOver(
      LogSegment segment, KafkaSegment file, long timeMs, long start, int position)
      throws IOException {
    long believedMs = segment.timeIndex().lookup(timeMs).timestamp();
    long from = Math.max(segment.timeIndex().lookup(believedMs - 1).offset(), start);
    for (long next = segment.offsetIndex().lookup(from).position(); next < position; ) {
      Batch batch = next < 0 ? null : file.at(next);
      if (batch == null || head(segment, batch).maxTimestamp() >= timeMs) {
        return true;
      }
      next = batch.end();
    }
    return false;
  }

  private static RecordBatch head(LogSegment segment, Batch batch) {
    return segment.log().batchesFrom((int) batch.position()).iterator().next();
  }

  /** Follows Kafka's search, from the indexes' entries to the batch that has the answer. */
  private static boolean isSound(
      UnifiedLog log,
      LogSegment segment,
      long timeMs,
      long start,
      Optional<TimestampAndOffset> found) {
    long answer = found.map(each -> each.offset).orElse(-1L);
    try {
      TimestampOffset timed = segment.timeIndex().lookup(timeMs);
      long from = Math.max(timed.offset(), start);
      int position = segment.offsetIndex().lookup(from).position();
      KafkaSegment file = Guards.open(segment, segment.size());
      Batch first = position < 0 ? null : file.at(position);
      if (first == null) {
        return position == 0 && segment.size() == 0;
      }
      long endOffset = Guards.endOffset(log, segment);
      if ((position > 0 && first.offset() > from)
          || (timed.offset() > start && passesOver(segment, file, timeMs, start, position))) {
        return false;
      }
      // An entry of the time index names the first batch that reached its time.
      boolean confirmed = timed.timestamp() == RecordBatch.NO_TIMESTAMP || timed.offset() < start;
      for (Batch batch = first; batch != null; batch = file.at(batch.end())) {
        RecordBatch head = head(segment, batch);
        confirmed |= head.maxTimestamp() == timed.timestamp() && batch.holds(timed.offset());
        if (batch.end() == file.sizeBytes()
            || (head.maxTimestamp() >= timeMs && batch.holds(answer))) {
          return confirmed && Guards.areSound(segment, file, first, batch.end(), endOffset, false);
        }
      }
      return false;
    } catch (CorruptRecordException e) {
      return false;
    } catch (IOException e) {
      throw new KafkaStorageException("cannot read " + log.dir(), e);
    }
  }
}

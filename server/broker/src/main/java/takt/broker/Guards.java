package takt.broker;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.OffsetPosition;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import takt.broker.KafkaSegment.Batch;

/** What Kafka calls as it reads or appends to a log; see {@link Patches}. */
public final class Guards {
  /** One broker's part in this. */
  record Owner(
      RoomWatch room,
      SegmentScrubber scrubber,
      LogEndsFile ledger,
      QuorumContact contact,
      AgreedClock clock,
      Predicate<TopicPartition> isOnAllReplicas) {}

  /** By log folder, since tests run several brokers in a process. */
  static final Map<String, Owner> OWNERS = new ConcurrentHashMap<>();

  private Guards() {}

  /** Throws, before anything is stored, if a client's records find no room. */
  public static void admit(UnifiedLog log, AppendOrigin origin) {
    Owner owner = origin == AppendOrigin.CLIENT ? OWNERS.get(log.parentDir()) : null;
    if (owner != null) {
      boolean expires = log.config().retentionMs >= 0 || log.config().compact;
      owner.room.admit(!expires && !log.topicPartition().topic().startsWith("takt-"));
    }
  }

  /**
   * Extends an index with written zeros, so that its disk blocks are allocated. Kafka writes it
   * through mapped memory, where a lack of room would end the process.
   */
  public static void setLength(RandomAccessFile index, long sizeBytes) throws IOException {
    byte[] zeros = new byte[(int) Math.max(0, sizeBytes - index.length())];
    index.seek(index.length());
    index.write(zeros);
    index.setLength(sizeBytes);
  }

  /**
   * Replaces {@link LocalLog#read}, and checks what is read. Kafka sends a file's bytes without
   * looking at them, and readers trust a batch's offset, which no checksum covers. Damage gets an
   * error after which clients try again.
   */
  public static FetchDataInfo read(
      LocalLog log,
      long offset,
      int maxBytes,
      boolean atLeastOne,
      LogOffsetMetadata limit,
      boolean withAborts,
      UnifiedLog whole)
      throws IOException {
    Owner owner = OWNERS.get(log.parentDir());
    if (owner == null || log.topicPartition().toString().equals(MetadataCopy.LOG)) {
      return log.read(offset, maxBytes, atLeastOne, limit, withAborts);
    }
    Read read = () -> log.read(offset, maxBytes, atLeastOne, limit, withAborts);
    try {
      return checked(log, offset, read, owner.scrubber, segment -> {});
    } catch (KafkaStorageException maybeRaced) {
      // A compaction or a cut that is under way looks like damage, so only a second try counts.
      synchronized (RunningKafka.lockOf(whole)) {
        return checked(log, offset, read, owner.scrubber, owner.scrubber::suspect);
      }
    }
  }

  private interface Read {
    FetchDataInfo get() throws IOException;
  }

  private static FetchDataInfo checked(
      LocalLog log, long offset, Read source, SegmentScrubber scrubber, Consumer<Path> suspects) {
    long served = offset;
    try {
      FetchDataInfo read = source.get();
      served = read.fetchOffsetMetadata.segmentBaseOffset;
      if (read.records.sizeInBytes() == 0 || isSound(log, offset, read, scrubber)) {
        return read;
      }
    } catch (CorruptRecordException e) {
      // Kafka met the damage first, as it looked for the offset.
    } catch (IOException e) {
      throw new KafkaStorageException("cannot read " + log.dir(), e);
    }
    for (long each : new long[] {offset, served}) {
      log.segments().floorSegment(each).ifPresent(segment -> suspects.accept(pathOf(segment)));
    }
    throw new KafkaStorageException(log.dir() + " is damaged near offset " + offset);
  }

  private static boolean isSound(
      LocalLog log, long offset, FetchDataInfo read, SegmentScrubber scrubber) throws IOException {
    LogSegment found = log.segments().get(read.fetchOffsetMetadata.segmentBaseOffset).orElse(null);
    if (found == null) {
      throw new IOException("a segment was dropped while it was read");
    }
    long position = read.fetchOffsetMetadata.relativePositionInSegment;
    long end = position + read.records.sizeInBytes();
    long sizeBytes = found.size();
    long endOffset = endOffset(log, found, log.logEndOffset());
    // Kafka has just checked what it appended, so readers at the end need only the heads checked.
    boolean fresh =
        found.baseOffset() == log.segments().activeSegment().baseOffset()
            && scrubber.isFresh(log.dir().toPath(), found.baseOffset(), position);
    KafkaSegment segment = open(found, sizeBytes);
    Batch batch = segment.at(position);
    if (batch == null || (batch.offset() > offset && skips(log, offset, batch.offset()))) {
      return false;
    }
    return areSound(found, segment, batch, end, endOffset, fresh);
  }

  /** Checks the batches from one up to a position; if they are fresh, only their offsets. */
  static boolean areSound(
      LogSegment found, KafkaSegment segment, Batch first, long end, long endOffset, boolean fresh)
      throws IOException {
    try (GapList gaps = GapList.of(found)) {
      return areSound(found, segment, gaps, first, end, endOffset, fresh);
    }
  }

  private static boolean areSound(
      LogSegment found,
      KafkaSegment segment,
      GapList gaps,
      Batch first,
      long end,
      long endOffset,
      boolean fresh)
      throws IOException {
    Batch batch = first;
    // An offset that is too low leaves a gap after its batch, as compaction does. Each later batch
    // is compared with the one before it anyway.
    Batch second = segment.at(batch.end());
    if (batch.nextOffset() < (second == null ? endOffset : second.offset())
        && overlapsEarlier(found, segment, batch)) {
      return false;
    }
    while (batch.end() <= end) {
      if (batch.nextOffset() > endOffset
          || gaps.overlap(batch.offset(), batch.nextOffset())
          || !(fresh || segment.matchesChecksum(batch))) {
        return false;
      }
      if (batch.end() == segment.sizeBytes()) {
        return true;
      }
      // A wrong offset overlaps a neighbour, so the batch after the last is looked at too.
      Batch next = segment.at(batch.end());
      if (next == null || next.offset() < batch.nextOffset()) {
        return false;
      }
      batch = next;
    }
    return true;
  }

  /** Whether a batch begins before its segment does, or before the batch in front of it ends. */
  private static boolean overlapsEarlier(LogSegment holder, KafkaSegment segment, Batch batch)
      throws IOException {
    long least = holder.baseOffset();
    for (Batch earlier = segment.at(holder.offsetIndex().lookup(batch.offset() - 1).position());
        earlier != null && earlier.position() < batch.position();
        earlier = segment.at(earlier.end())) {
      least = earlier.nextOffset();
    }
    return batch.offset() < least;
  }

  /**
   * Whether a reader would miss records, by a wrong index or offset. Compaction leaves gaps too.
   */
  private static boolean skips(LocalLog log, long from, long to) throws IOException {
    boolean first = true;
    for (LogSegment holder : log.segments().values(from, to)) {
      try (GapList gaps = GapList.of(holder)) {
        if (skipsIn(holder, gaps, from, to, first)) {
          return true;
        }
      }
      first = false;
    }
    return false;
  }

  /**
   * @param first whether it is the segment that was asked. A later one may be about to go, with
   *     batches that the first has just lost to a compaction.
   */
  private static boolean skipsIn(LogSegment holder, GapList gaps, long from, long to, boolean first)
      throws IOException {
    KafkaSegment segment = open(holder, holder.size());
    OffsetPosition indexed = holder.offsetIndex().lookup(from);
    Batch batch = segment.at(indexed.position());
    if (indexed.position() > 0
        && (batch == null
            || batch.offset() > indexed.offset()
            || batch.nextOffset() <= indexed.offset())) {
      return true;
    }
    for (long least = holder.baseOffset();
        batch != null && batch.offset() < to;
        batch = segment.at(batch.end())) {
      if (batch.offset() < least
          || (first && batch.nextOffset() > from)
          || gaps.overlap(batch.offset(), batch.nextOffset())) {
        return true;
      }
      least = batch.nextOffset();
    }
    return false;
  }

  private static long endOffset(LocalLog log, LogSegment segment, long logEnd) {
    return log.segments()
        .higherSegment(segment.baseOffset())
        .map(LogSegment::baseOffset)
        .orElse(logEnd);
  }

  static long endOffset(UnifiedLog log, LogSegment segment) {
    return log.logSegments().stream()
        .mapToLong(LogSegment::baseOffset)
        .filter(base -> base > segment.baseOffset())
        .findFirst()
        .orElseGet(log::logEndOffset);
  }

  static KafkaSegment open(LogSegment segment, long sizeBytes) {
    return new KafkaSegment(segment.log().channel(), segment.baseOffset(), sizeBytes);
  }

  static Path pathOf(LogSegment segment) {
    return segment.log().file().toPath();
  }
}

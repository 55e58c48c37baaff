package takt.broker;

import java.io.File;
import java.nio.channels.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.storage.internals.log.LogCleaningAbortedException;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a thread of Kafka's cleaner from filling the disk. It writes each segment anew, and Kafka
 * deletes the old one a minute later. After a start it does so to every compacted log.
 */
public final class CleanerRoom {
  private static final Logger LOG = LoggerFactory.getLogger(CleanerRoom.class);
  private static final ThreadLocal<CleanerRoom> OF_THREAD =
      ThreadLocal.withInitial(CleanerRoom::new);
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  /** Each try reads the log and takes most of the reserve for a moment. */
  private static final Duration RETRY_AFTER = Duration.ofMinutes(1);

  /** The room that a new segment takes until Kafka closes and deletes the one that it replaced. */
  private record Loan(Channel replaced, long bytes) {}

  enum Next {
    WRITE,
    WAIT,
    GIVE_UP
  }

  private final List<Loan> loans = new ArrayList<>();
  private long borrowedBytes;
  private long countedNanos = System.nanoTime();

  /** By a log's folder, when its cleaning last found no room. */
  private final Map<File, Long> putOffNanos = new HashMap<>();

  private CleanerRoom() {}

  /** Has the last word on whether a log may be chosen for a cleaning; see {@link Patches}. */
  public static boolean mayClean(boolean byKafka, Map.Entry<?, UnifiedLog> log) {
    Map<File, Long> putOff = ofThread().putOffNanos;
    putOff.values().removeIf(atNanos -> System.nanoTime() - atNanos > RETRY_AFTER.toNanos());
    return byKafka && !putOff.containsKey(log.getValue().dir());
  }

  static CleanerRoom ofThread() {
    return OF_THREAD.get();
  }

  void noteReplaced(LogSegment old, LogSegment made) {
    borrowedBytes = countBorrowedBytes() + made.size();
    loans.add(new Loan(old.log().channel(), made.size()));
  }

  /**
   * Returns once a write fits, or ends the cleaning.
   *
   * @param draftBytes what it has written of the new segment
   * @param checkDone throws if Kafka wants the cleaning to end
   */
  void await(File log, long draftBytes, long bytes, Runnable checkDone) {
    long totalBytes = log.getTotalSpace();
    while (true) {
      Next next = next(log.getUsableSpace(), totalBytes, countBorrowedBytes(), draftBytes, bytes);
      if (next == Next.WRITE) {
        return;
      }
      if (next == Next.GIVE_UP) {
        LOG.warn("The disk has no room to compact a segment of {}. Add room", log);
        putOffNanos.put(log, System.nanoTime());
        throw new LogCleaningAbortedException();
      }
      checkDone.run();
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    }
  }

  /**
   * It waits while it has borrowed over half of the room that was left before more would be
   * refused. But it never waits with a draft for whose room producers are refused.
   */
  static Next next(long freeBytes, long totalBytes, long heldBytes, long draftBytes, long bytes) {
    long leftBytes = freeBytes - bytes;
    boolean fits = DiskReserve.allowsCleaning(leftBytes, totalBytes);
    boolean holdsUpWrites =
        DiskReserve.of(freeBytes, totalBytes) != DiskReserve.of(freeBytes + draftBytes, totalBytes);
    if (heldBytes == 0 || holdsUpWrites) {
      return fits ? Next.WRITE : Next.GIVE_UP;
    }
    return fits
            && DiskReserve.of(leftBytes - heldBytes, totalBytes)
                == DiskReserve.of(leftBytes + heldBytes, totalBytes)
        ? Next.WRITE
        : Next.WAIT;
  }

  private long countBorrowedBytes() {
    if (System.nanoTime() - countedNanos >= LOOK_EVERY.toNanos()) {
      loans.removeIf(loan -> !loan.replaced.isOpen());
      borrowedBytes = loans.stream().mapToLong(Loan::bytes).sum();
      countedNanos = System.nanoTime();
    }
    return borrowedBytes;
  }
}

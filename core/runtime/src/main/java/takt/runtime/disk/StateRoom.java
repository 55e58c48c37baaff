package takt.runtime.disk;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all lanes of a worker share for state, and the disk behind it. Thread-safe.
 *
 * <p>It is the worker's one account of memory. Tables give way to all else: to what lanes count
 * beside them, and to whatever more the heap turns out to hold. What uncommitted batches have
 * written cannot go to disk, so that holds back further batches instead.
 */
public final class StateRoom {
  /** A disk that has lost state this often gets no more, or the job would rebuild for ever. */
  private static final int MOST_LOSSES = 3;

  /** No heap is too small for this. */
  private static final long TRIFLING_BYTES = 1 << 20;

  /** However full the heap is, state gets one in so many bytes of its limit. */
  private static final int LEAST_ALLOWED_ONE_IN = 16;

  /** In a full room, uncommitted batches may take one in so many bytes. */
  private static final int OPEN_ONE_IN = 3;

  private static final int SLACK_ONE_IN = 8;

  private final @Nullable StateDisk disk;
  final AtomicLong liveBytes = new AtomicLong();
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong tableBytes = new AtomicLong();
  private final AtomicLong pinnedBytes = new AtomicLong();
  private final AtomicLong looks = new AtomicLong();
  private final AtomicInteger lanes = new AtomicInteger();
  private final AtomicInteger losses = new AtomicInteger();
  private volatile String refusal = "";
  private volatile long allowedBytes;

  public static StateRoom of(long limitBytes, StateDisk disk) {
    return new StateRoom(limitBytes, disk);
  }

  /** Keeps all state in memory. */
  public static StateRoom unlimited() {
    return new StateRoom(Long.MAX_VALUE, null);
  }

  private StateRoom(long limitBytes, @Nullable StateDisk disk) {
    this.limitBytes = limitBytes;
    this.disk = disk;
    allowedBytes = limitBytes;
  }

  /** The most that state may take of a heap which holds nothing unusual. */
  public long limitBytes() {
    return limitBytes;
  }

  /** What it may take now. */
  public long allowedBytes() {
    return allowedBytes;
  }

  /** Hears how much more the heap may hold, or less, right after a full collection. */
  public void heapHasRoomFor(long moreBytes) {
    long fitting = Math.min(limitBytes, memoryBytes() + moreBytes);
    allowedBytes = Math.max(limitBytes / LEAST_ALLOWED_ONE_IN, fitting);
  }

  /** The same at any other time, when garbage hides some of the room. */
  public void heapHasRoomForAtLeast(long moreBytes) {
    if (memoryBytes() + moreBytes > allowedBytes) {
      heapHasRoomFor(moreBytes);
    }
  }

  /** The memory that would be freed if all went to disk that can. */
  public long evictableBytes() {
    return disk != null && refusal.isEmpty() ? tableBytes.get() : 0;
  }

  /**
   * Whether only the oldest batch should go on.
   *
   * @param shuffleBufferBytes what a job's uncommitted batches take beside their state
   */
  public boolean isFullOfBatches(long shuffleBufferBytes) {
    return memoryBytes() + shuffleBufferBytes > allowedBytes - allowedBytes / OPEN_ONE_IN
        && pinnedBytes.get() + shuffleBufferBytes
            > Math.max(TRIFLING_BYTES, allowedBytes / OPEN_ONE_IN);
  }

  /** Rises whenever a lane hears that it should evict. */
  public long looks() {
    return looks.get();
  }

  /** The state that is in memory. */
  public long memoryBytes() {
    return usedBytes.get();
  }

  /** The state that is on disk. Its files take up to twice as much. */
  public long diskBytes() {
    return liveBytes.get();
  }

  public double shareOnDisk() {
    return diskBytes() / (1.0 + diskBytes() + memoryBytes());
  }

  /** Why the disk did not take the last state that it was offered, or empty if it did. */
  public String refusal() {
    return refusal;
  }

  /** Notes that the worker's state is rebuilt, because the disk has lost some. */
  public void noteLoss() {
    if (losses.incrementAndGet() >= MOST_LOSSES) {
      refusal = "it has damaged state %d times since the worker started".formatted(MOST_LOSSES);
    }
  }

  StateDisk disk() {
    return Objects.requireNonNull(disk);
  }

  boolean isTrusted() {
    return losses.get() < MOST_LOSSES;
  }

  void noteRefusal(String why) {
    refusal = why;
  }

  public Share newShare() {
    lanes.incrementAndGet();
    return new Share();
  }

  /** One lane's part of the memory. Used on that lane's thread. */
  public final class Share {
    private final Tally used = new Tally(usedBytes);
    private final Tally inTables = new Tally(tableBytes);
    private final Tally pinned = new Tally(pinnedBytes);

    private Share() {}

    /**
     * Hears what the lane holds, and returns how much of its tables should go to disk. Lanes give
     * up the excess in proportion to what they hold, but a small one gives nothing. The tables keep
     * a quarter of a lane's part, however much cannot go to disk.
     */
    public long excessBytes(long itsTableBytes, long otherBytes) {
      long heldBytes = itsTableBytes + otherBytes;
      long all = used.set(heldBytes);
      long allowed = allowedBytes;
      inTables.set(itsTableBytes);
      if (all <= allowed || heldBytes < allowed / 2 / lanes.get()) {
        return 0;
      }
      looks.incrementAndGet();
      long excessBytes = (long) Math.ceil((double) (all - allowed) * heldBytes / all);
      return Math.min(excessBytes, itsTableBytes - (heldBytes - excessBytes) / 4);
    }

    /** How far the lane may exceed its part for a moment. */
    public long slackBytes() {
      return Math.max(TRIFLING_BYTES, allowedBytes / SLACK_ONE_IN / lanes.get());
    }

    public long partBytes() {
      return SLACK_ONE_IN * slackBytes();
    }

    /**
     * Whether the lanes last held more than even their slack allows, and the disk would take some.
     */
    public boolean isOverfull() {
      return memoryBytes() - slackBytes() > allowedBytes && canEvict();
    }

    /** Enough to fill all of the room. */
    public long roomBytes() {
      return Math.max(limitBytes, 2 * TRIFLING_BYTES);
    }

    public boolean canEvict() {
      return refusal.isEmpty();
    }

    /** Hears how much must stay until the lane's batches are committed. */
    public void pins(long bytes) {
      pinned.set(bytes);
    }

    /** Whether the lane's index of its runs leaves at least half of its part to the rest. */
    public boolean hasRoomForIndex(long indexBytes) {
      return indexBytes < Math.max(TRIFLING_BYTES, limitBytes / 2 / lanes.get());
    }

    public void close() {
      Stream.of(used, inTables, pinned).forEach(tally -> tally.set(0));
      lanes.decrementAndGet();
    }
  }

  /** One lane's part of a sum. */
  private static final class Tally {
    private final AtomicLong sum;
    private long own;

    Tally(AtomicLong sum) {
      this.sum = sum;
    }

    /** Returns the sum. */
    long set(long value) {
      long change = value - own;
      own = value;
      return change == 0 ? sum.get() : sum.addAndGet(change);
    }
  }
}

package takt.runtime.disk;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The memory that all lanes of a worker share for state, and the disk behind it. Thread-safe. */
public final class StateRoom {
  /** A disk that has lost state this often gets no more, or the job would rebuild for ever. */
  private static final int MOST_LOSSES = 3;

  private final @Nullable StateDisk disk;
  final AtomicLong liveBytes = new AtomicLong();
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicInteger lanes = new AtomicInteger();
  private final AtomicInteger losses = new AtomicInteger();
  private volatile String refusal = "";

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
  }

  public long limitBytes() {
    return limitBytes;
  }

  /** The state that is in memory. */
  public long memoryBytes() {
    return usedBytes.get();
  }

  /** The state that is on disk. Its files take up to twice as much. */
  public long diskBytes() {
    return liveBytes.get();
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
    private long reportedBytes;

    private Share() {}

    /**
     * Hears what the lane holds, and returns how much of it should go to disk. Lanes give up the
     * excess in proportion to what they hold, but a small one gives nothing.
     */
    public long excessBytes(long heldBytes) {
      long all =
          heldBytes == reportedBytes
              ? usedBytes.get()
              : usedBytes.addAndGet(heldBytes - reportedBytes);
      reportedBytes = heldBytes;
      return all <= limitBytes || heldBytes < limitBytes / 2 / lanes.get()
          ? 0
          : (long) Math.ceil((double) (all - limitBytes) * heldBytes / all);
    }

    public void close() {
      usedBytes.addAndGet(-reportedBytes);
      lanes.decrementAndGet();
    }
  }
}

package takt.broker;

import java.util.function.LongSupplier;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.storage.internals.log.AppendOrigin;

/**
 * The clock by which this broker stamps records, and judges producers' timestamps. It follows the
 * {@link MiddleClock}, and stands while that makes up for a step back. So each reading is a promise
 * that no later record gets an earlier stamp.
 */
public final class StampClock implements Time {
  /**
   * A longer step back is followed. Readers ignore stamps that are so far ahead, so clocks that
   * were wrong by years would otherwise spoil all stamps after they have been set right.
   */
  static final long MAX_STAND_MS = 30_000;

  static final StampClock OF_PROCESS = new StampClock();

  private volatile LongSupplier sourceMs = System::currentTimeMillis;
  private long lastMs;

  /** See {@link Patches}. */
  public static long nowMs() {
    return OF_PROCESS.milliseconds();
  }

  /**
   * The clock of one append. Kafka's coordinators date their records by the machine's, and would be
   * refused by any other.
   */
  public static Time ofAppend(AppendOrigin origin, TimestampType type) {
    return origin == AppendOrigin.CLIENT || type == TimestampType.LOG_APPEND_TIME
        ? OF_PROCESS
        : Time.SYSTEM;
  }

  @Override
  public long milliseconds() {
    return read(sourceMs);
  }

  @Override
  public long nanoseconds() {
    return Time.SYSTEM.nanoseconds();
  }

  @Override
  public void sleep(long ms) {
    Time.SYSTEM.sleep(ms);
  }

  void follow(LongSupplier sourceMs) {
    this.sourceMs = sourceMs;
  }

  synchronized long read(LongSupplier sourceMs) {
    long nowMs = sourceMs.getAsLong();
    if (nowMs > lastMs || nowMs < lastMs - MAX_STAND_MS) {
      lastMs = nowMs;
    }
    return lastMs;
  }

  /** The last reading, or 0. */
  synchronized long promisedMs() {
    return lastMs;
  }

  /** Keeps another broker's promise, as far as it would keep its own. */
  synchronized void keep(long promisedMs) {
    if (promisedMs <= sourceMs.getAsLong() + MAX_STAND_MS) {
      lastMs = Math.max(lastMs, promisedMs);
    }
  }
}

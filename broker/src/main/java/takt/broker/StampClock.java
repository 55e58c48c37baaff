package takt.broker;

import java.util.function.LongSupplier;
import org.apache.kafka.common.utils.Time;

/**
 * The clock by which this broker stamps records. It stands while the machine's makes up for a step
 * back, so each reading is a promise that no later record gets an earlier stamp.
 */
public final class StampClock {
  /**
   * A longer step back is followed. Readers ignore stamps that are so far ahead, so a clock that
   * was wrong by years would otherwise spoil all stamps after it has been set right.
   */
  static final long MAX_STAND_MS = 30_000;

  private static final StampClock OF_PROCESS = new StampClock();

  private long lastMs;

  /** Replaces {@link Time#milliseconds} where Kafka stamps records. See {@link Patches}. */
  public static long milliseconds(Time machine) {
    return OF_PROCESS.read(machine::milliseconds);
  }

  synchronized long read(LongSupplier machineMs) {
    long nowMs = machineMs.getAsLong();
    if (nowMs > lastMs || nowMs < lastMs - MAX_STAND_MS) {
      lastMs = nowMs;
    }
    return lastMs;
  }
}

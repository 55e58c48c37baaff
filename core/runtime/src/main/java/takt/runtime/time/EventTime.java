package takt.runtime.time;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import takt.api.Timer;
import takt.runtime.DamagedDataException;
import takt.runtime.Step;

/**
 * The carry of a job with timers or windows: a version byte and these two numbers. The upper six
 * bits of that byte name the source that the watermark waits for, which only the status reads.
 *
 * <p>A batch takes its input first and fires afterwards. So a record is late only by the watermark
 * of the batch before, and what one stage's windows give is in time for the next stage's.
 *
 * @param closedMs the watermark that the batch before had
 * @param watermarkMs the one that this batch fires by
 */
public record EventTime(long closedMs, long watermarkMs) {
  static final long NONE = Long.MIN_VALUE;
  static final long ENDED = Long.MAX_VALUE;
  private static final byte VERSION = 1;
  private static final int VERSION_BITS = 2;
  public static final int BYTES = 1 + 2 * Long.BYTES;

  public static EventTime of(Step step) {
    return of(step.carry());
  }

  public static EventTime of(byte[] stored) {
    if (stored.length == 0) {
      // An upgrade has given the job its first window or timer.
      return new EventTime(NONE, NONE);
    }
    ByteBuffer carry = ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN);
    if (carry.remaining() != BYTES || !hasOurVersion(carry.get())) {
      throw new DamagedDataException(
          "A watermark is damaged, or of a version unknown to this release");
    }
    return new EventTime(carry.getLong(), carry.getLong());
  }

  /** Whether any job's carry is one of these, from after its input's last batch. */
  public static boolean saysInputEnded(byte[] carry) {
    return carry.length == BYTES
        && hasOurVersion(carry[0])
        && ByteBuffer.wrap(carry).order(ByteOrder.LITTLE_ENDIAN).getLong(1 + Long.BYTES) == ENDED;
  }

  private static boolean hasOurVersion(byte first) {
    return (first & ((1 << VERSION_BITS) - 1)) == VERSION;
  }

  /** The index of the silent source that the watermark waits for, or -1. Not for an iteration. */
  public static int awaitedSource(byte[] carry) {
    return carry.length < BYTES ? -1 : (Byte.toUnsignedInt(carry[0]) >>> VERSION_BITS) - 1;
  }

  byte[] toCarry() {
    return toCarry(-1);
  }

  byte[] toCarry(int awaitedSource) {
    return ByteBuffer.allocate(BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put((byte) ((awaitedSource + 1) << VERSION_BITS | VERSION))
        .putLong(closedMs)
        .putLong(watermarkMs)
        .array();
  }

  public boolean hasBegun() {
    return watermarkMs != NONE;
  }

  /**
   * Before semantics V4, the partial of an operator whose first window or timer on event time is
   * due then.
   */
  public static byte[] partialOfDue(Step step, long dueMs) {
    return of(step).hasBegun()
        ? new byte[0]
        : TimePartial.always(AllowedWatermarks.startingAt(dueMs)).toBytes();
  }

  boolean inputEnded() {
    return watermarkMs == ENDED;
  }

  /** The time up to which a batch fires. */
  public static long nowMs(Timer.Kind kind, Step step) {
    EventTime time = of(step);
    return kind == Timer.Kind.CLOCK && !time.inputEnded()
        ? step.batch() * step.intervalMs()
        : time.watermarkMs;
  }

  /** The first later batch that would fire something due at this time if no input came. */
  public static long firingBatch(Timer.Kind kind, Step step, long dueMs) {
    if (dueMs == Long.MAX_VALUE) {
      return Long.MAX_VALUE;
    }
    if (dueMs <= nowMs(kind, step)) {
      return step.batch() + 1;
    }
    return kind == Timer.Kind.CLOCK ? step.batchesIn(dueMs) : Long.MAX_VALUE;
  }
}

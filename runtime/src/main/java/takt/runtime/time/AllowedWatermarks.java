package takt.runtime.time;

import java.nio.ByteBuffer;
import takt.runtime.Remainder;

/**
 * A partial: the watermarks that some partitions would allow.
 *
 * @param slowestMs the least among those that hold it back, or {@link Long#MAX_VALUE}
 * @param fastestMs the greatest among all, which counts when none holds it back
 * @param patientBefore the batch in which the idle time since their first record is over
 * @param unheard whether one has had no record yet, and may still get one
 */
record AllowedWatermarks(long slowestMs, long fastestMs, long patientBefore, boolean unheard) {
  static final AllowedWatermarks NOTHING =
      new AllowedWatermarks(Long.MAX_VALUE, EventTime.NONE, Long.MAX_VALUE, false);

  private static final int BYTES = 3 * Long.BYTES + 1;

  static AllowedWatermarks ofUnheard(Remainder remainder) {
    long allowedMs = remainder == Remainder.BACKLOG ? EventTime.NONE : Long.MAX_VALUE;
    return new AllowedWatermarks(
        allowedMs, EventTime.NONE, Long.MAX_VALUE, remainder != Remainder.NONE);
  }

  static AllowedWatermarks of(byte[] partial) {
    ByteBuffer bytes = ByteBuffer.wrap(partial);
    return partial.length == 0
        ? NOTHING
        : new AllowedWatermarks(
            bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.get() != 0);
  }

  AllowedWatermarks and(AllowedWatermarks other) {
    return new AllowedWatermarks(
        Math.min(slowestMs, other.slowestMs),
        Math.max(fastestMs, other.fastestMs),
        Math.min(patientBefore, other.patientBefore),
        unheard || other.unheard);
  }

  /** The watermark after a batch, if this covers all partitions. */
  long watermarkMs(long batch) {
    return unheard && batch < patientBefore ? EventTime.NONE : Math.min(slowestMs, fastestMs);
  }

  byte[] toPartial() {
    return equals(NOTHING)
        ? new byte[0]
        : ByteBuffer.allocate(BYTES)
            .putLong(slowestMs)
            .putLong(fastestMs)
            .putLong(patientBefore)
            .put((byte) (unheard ? 1 : 0))
            .array();
  }
}

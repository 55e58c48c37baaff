package takt.runtime.time;

import java.nio.ByteBuffer;
import takt.runtime.Step;

/**
 * The partial of a job with watermarks. It has the answer for every carry, so it can be made before
 * the batch's own is known. It changes only with input, remainders, or a batch that {@link Fronts}
 * asks for.
 *
 * @param atFirst what is allowed if the watermark has not begun
 * @param later what is allowed if it has, and lies beyond the gaps
 * @param lagMs the greatest of the sources that keep the watermark behind the present, or -1
 */
record TimePartial(
    AllowedWatermarks atFirst, AllowedWatermarks later, Gaps gaps, long lagMs, SourcePaces paces) {
  private static final int ALIKE = 1;
  private static final int HAS_PACES = 2;

  static final TimePartial NOTHING = always(AllowedWatermarks.NOTHING);

  TimePartial(AllowedWatermarks atFirst, AllowedWatermarks later, Gaps gaps) {
    this(atFirst, later, gaps, -1, SourcePaces.NONE);
  }

  static TimePartial behindThePresent(long lagMs) {
    return new TimePartial(NOTHING.atFirst, NOTHING.later, Gaps.NONE, lagMs, SourcePaces.NONE);
  }

  static TimePartial of(SourcePaces paces) {
    return new TimePartial(NOTHING.atFirst, NOTHING.later, Gaps.NONE, -1, paces);
  }

  static TimePartial always(AllowedWatermarks allowed) {
    return new TimePartial(allowed, allowed, Gaps.NONE);
  }

  static TimePartial of(byte[] partial) {
    if (partial.length == 0) {
      return NOTHING;
    }
    ByteBuffer bytes = ByteBuffer.wrap(partial);
    long lagMs = bytes.getLong();
    byte flags = bytes.get();
    boolean alike = (flags & ALIKE) != 0;
    AllowedWatermarks atFirst = AllowedWatermarks.read(bytes);
    AllowedWatermarks later = alike ? atFirst : AllowedWatermarks.read(bytes);
    SourcePaces paces = (flags & HAS_PACES) != 0 ? SourcePaces.read(bytes) : SourcePaces.NONE;
    return new TimePartial(atFirst, later, Gaps.read(bytes), lagMs, paces);
  }

  TimePartial and(TimePartial other) {
    return new TimePartial(
        atFirst.and(other.atFirst),
        later.and(other.later),
        gaps.and(other.gaps),
        Math.max(lagMs, other.lagMs),
        paces.and(other.paces));
  }

  /** The watermark that is allowed after a batch, if this covers all partitions. */
  long watermarkMs(Step step) {
    EventTime time = EventTime.of(step);
    long ceilingMs = lagMs < 0 ? Long.MAX_VALUE : step.unixMs(step.batch() + 1) - lagMs;
    ceilingMs = Math.min(ceilingMs, paces.ceilingMs());
    long allowedMs =
        time.hasBegun()
            ? Math.min(later.watermarkMs(step.batch()), gaps.ceilingMs(time.watermarkMs()))
            : atFirst.firstWatermarkMs(step.batch(), ceilingMs);
    return Math.min(allowedMs, ceilingMs);
  }

  /**
   * A time that the watermark after the batch cannot exceed, whatever other partitions allow.
   *
   * @param beforeMs one that the batch's own does not exceed
   */
  long boundMs(long beforeMs) {
    return Math.max(beforeMs, Math.min(later.slowestMs(), gaps.ceilingMs(beforeMs)));
  }

  byte[] toBytes() {
    if (equals(NOTHING)) {
      return new byte[0];
    }
    boolean alike = atFirst.equals(later);
    int size = Long.BYTES + 1 + atFirst.bytes() + (alike ? 0 : later.bytes()) + gaps.bytes();
    // Nodes of an earlier release merge the partials of earlier semantics, which have no paces.
    boolean hasPaces = !paces.equals(SourcePaces.NONE);
    ByteBuffer bytes = ByteBuffer.allocate(size + (hasPaces ? paces.bytes() : 0)).putLong(lagMs);
    atFirst.write(bytes.put((byte) ((alike ? ALIKE : 0) | (hasPaces ? HAS_PACES : 0))));
    if (!alike) {
      later.write(bytes);
    }
    return gaps.write(hasPaces ? paces.write(bytes) : bytes).array();
  }
}

package takt.runtime.time;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of a partial that depends on where the watermark stands, which stage 0 does not know. A
 * gap lies between a partition's front and its {@link Leap}. The watermark may not enter it, but
 * one that is beyond it already has confirmed the leap.
 *
 * @param all in rising order; those that touch are one, which holds every watermark as they would
 */
record Gaps(List<Gap> all) {
  static final Gaps NONE = new Gaps(List.of());

  /** A watermark below {@code endMs} may go no further than {@code startMs}. */
  record Gap(long startMs, long endMs) {}

  static Gaps of(long startMs, long endMs) {
    return startMs < endMs ? new Gaps(List.of(new Gap(startMs, endMs))) : NONE;
  }

  Gaps and(Gaps other) {
    if (all.isEmpty() || other.all.isEmpty()) {
      return all.isEmpty() ? other : this;
    }
    List<Gap> union = new ArrayList<>();
    Stream.concat(all.stream(), other.all.stream())
        .sorted(Comparator.comparingLong(Gap::startMs))
        .forEachOrdered(gap -> append(gap, union));
    return new Gaps(union);
  }

  private static void append(Gap gap, List<Gap> union) {
    int top = union.size() - 1;
    if (top < 0 || gap.startMs > union.get(top).endMs) {
      union.add(gap);
    } else if (gap.endMs > union.get(top).endMs) {
      union.set(top, new Gap(union.get(top).startMs, gap.endMs));
    }
  }

  /** How far a watermark may go from here. */
  long ceilingMs(long watermarkMs) {
    for (Gap gap : all) {
      if (watermarkMs < gap.endMs) {
        return gap.startMs;
      }
    }
    return Long.MAX_VALUE;
  }

  int bytes() {
    return all.size() * 2 * Long.BYTES;
  }

  ByteBuffer write(ByteBuffer out) {
    all.forEach(gap -> out.putLong(gap.startMs).putLong(gap.endMs));
    return out;
  }

  /** Reads all that remains. */
  static Gaps read(ByteBuffer in) {
    List<Gap> all = new ArrayList<>();
    while (in.hasRemaining()) {
      all.add(new Gap(in.getLong(), in.getLong()));
    }
    return new Gaps(all);
  }
}

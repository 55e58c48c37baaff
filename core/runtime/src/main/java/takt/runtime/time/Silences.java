package takt.runtime.time;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a partial that keeps partitions which have just resumed from taking the watermark
 * past those that have not yet.
 *
 * @param bySource one for each of {@link WatermarkRules#all}, or none
 */
record Silences(List<Silence> bySource) {
  static final Silences NONE = new Silences(List.of());

  /**
   * @param any whether one of the source's partitions is idle, or has had no record yet
   * @param settledMs the greatest watermark that a partition of any source allows, without what it
   *     has brought in a {@link Resumption} within this source's idle time
   */
  record Silence(boolean any, long settledMs) {
    private static final int BYTES = 1 + Long.BYTES;

    private Silence and(Silence other) {
      return new Silence(any || other.any, Math.max(settledMs, other.settledMs));
    }
  }

  Silences and(Silences other) {
    if (bySource.isEmpty() || other.bySource.isEmpty()) {
      return bySource.isEmpty() ? other : this;
    }
    List<Silence> both = new ArrayList<>();
    for (int i = 0; i < bySource.size(); i++) {
      both.add(bySource.get(i).and(other.bySource.get(i)));
    }
    return new Silences(both);
  }

  /** How far the watermark may go, if this covers all partitions. */
  long ceilingMs() {
    return bySource.stream()
        .filter(Silence::any)
        .mapToLong(Silence::settledMs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  int bytes() {
    return 1 + bySource.size() * Silence.BYTES;
  }

  ByteBuffer write(ByteBuffer out) {
    out.put((byte) bySource.size());
    bySource.forEach(silence -> out.put((byte) (silence.any ? 1 : 0)).putLong(silence.settledMs));
    return out;
  }

  static Silences read(ByteBuffer in) {
    List<Silence> bySource = new ArrayList<>();
    for (int left = Byte.toUnsignedInt(in.get()); left > 0; left--) {
      bySource.add(new Silence(in.get() != 0, in.getLong()));
    }
    return new Silences(bySource);
  }
}

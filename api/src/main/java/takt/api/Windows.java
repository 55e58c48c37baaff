package takt.api;

import java.time.Duration;

/** A way of cutting time into windows. */
public sealed interface Windows {
  /** The most windows that one record may lie in. */
  int MAX_OVERLAP = 10_000;

  /** No window, gap or time may be further from zero: about 36 million years. */
  long MAX_MS = 1L << 60;

  /** Windows that lie end to end. One of them starts at time 0. */
  static Windows tumbling(Duration size) {
    return sliding(size, size);
  }

  /** Windows that start at each multiple of the slide. */
  static Windows sliding(Duration size, Duration slide) {
    return new Sliding(size.toMillis(), slide.toMillis());
  }

  /**
   * A key's window lasts from its first record until the gap has passed without one.
   *
   * <p>A record is late if its session has closed or would have, or if it may overlap a closed one,
   * so sessions never overlap. One behind the watermark can move an open session's start back, to
   * one gap behind the watermark at which the key's sessions began. Each open session after a key's
   * first takes about 100 bytes of heap beside its state.
   */
  static Windows sessions(Duration gap) {
    return new Sessions(gap.toMillis());
  }

  record Sliding(long sizeMs, long slideMs) implements Windows {
    public Sliding {
      requireLength("size", sizeMs);
      requireLength("slide", slideMs);
      if (slideMs > sizeMs || (sizeMs - 1) / slideMs >= MAX_OVERLAP) {
        throw new IllegalArgumentException(
            "A window of %d ms cannot slide by %d ms; the size must be 1 to %d slides"
                .formatted(sizeMs, slideMs, MAX_OVERLAP));
      }
    }
  }

  record Sessions(long gapMs) implements Windows {
    public Sessions {
      requireLength("gap", gapMs);
    }
  }

  private static void requireLength(String what, long ms) {
    if (ms < 1 || ms > MAX_MS) {
      throw new IllegalArgumentException(
          "A window's %s is %d ms; give 1 to %d ms".formatted(what, ms, MAX_MS));
    }
  }
}

package takt.tools.load;

import java.util.List;

/**
 * Which of a load's records are timed, by when they are due.
 *
 * @param warmUpMs records that are due before this are checked, but not timed
 * @param splitsMs the times, in rising order, at which one period of the report ends and the next
 *     begins
 */
public record Timing(long warmUpMs, List<Long> splitsMs) {
  private static final int MOST_SPLITS = 50;

  public Timing {
    splitsMs = List.copyOf(splitsMs);
    if (splitsMs.size() > MOST_SPLITS) {
      throw new IllegalArgumentException("--split-at takes up to " + MOST_SPLITS + " times");
    }
    long beforeMs = warmUpMs;
    for (long splitMs : splitsMs) {
      if (splitMs <= beforeMs) {
        throw new IllegalArgumentException(
            "the times of --split-at must rise, and follow the warm-up of " + warmUpMs + " ms");
      }
      beforeMs = splitMs;
    }
  }

  public static Timing after(long warmUpMs) {
    return new Timing(warmUpMs, List.of());
  }
}

package takt.runtime.state;

import java.util.Arrays;

/**
 * When each key group's first entry is due, as far as nothing has changed since that was looked up.
 * So a batch that touches one key group need not visit the tables of all.
 */
final class FirstDueTimes {
  static final long UNKNOWN = Long.MIN_VALUE;

  /** Only as long as it needs to be, since most stores never have a time here. */
  private long[] timesMs = {};

  long of(int group) {
    return group < timesMs.length ? timesMs[group] : UNKNOWN;
  }

  void note(int group, long timeMs) {
    int known = timesMs.length;
    if (group >= known) {
      timesMs = Arrays.copyOf(timesMs, Math.max(group + 1, 2 * known));
      Arrays.fill(timesMs, known, timesMs.length, UNKNOWN);
    }
    timesMs[group] = timeMs;
  }

  void forget(int group) {
    if (group < timesMs.length) {
      timesMs[group] = UNKNOWN;
    }
  }

  void forgetAll() {
    Arrays.fill(timesMs, UNKNOWN);
  }
}

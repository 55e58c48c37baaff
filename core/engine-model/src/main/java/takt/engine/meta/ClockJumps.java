package takt.engine.meta;

import java.util.ArrayList;
import java.util.List;

/**
 * Where the cluster's time has gone ahead with no leader to watch it. An outage cannot be told from
 * clocks that jumped or were put right, so neither counts towards the age of what was stamped.
 *
 * @param watchedMs the cluster's time as this was written, or 0
 * @param all oldest first
 */
public record ClockJumps(long watchedMs, List<Jump> all) {
  public static final ClockJumps NONE = new ClockJumps(0, List.of());

  /** Past this many, one may be added to the next, which makes some stamps count as younger. */
  private static final int EXACT = 16;

  /**
   * @param atMs the time right after it
   */
  public record Jump(long atMs, long lengthMs) {
    private long fromMs() {
      return atMs - lengthMs;
    }

    /** What is left of it once the time has been set back to this. */
    private Jump upTo(long nowMs) {
      return atMs <= nowMs ? this : new Jump(nowMs, Math.max(0, nowMs - fromMs()));
    }
  }

  /** The jumps up to now. The time since it was watched is one, if longer than a tolerance. */
  public ClockJumps until(long nowMs, long toleratedMs) {
    List<Jump> jumps = new ArrayList<>();
    // The time may have been set back since, and would take as long to pass a jump again.
    all.forEach(jump -> jumps.add(jump.upTo(nowMs)));
    if (watchedMs != 0 && nowMs - watchedMs > toleratedMs) {
      jumps.add(new Jump(nowMs, nowMs - watchedMs));
    }
    if (jumps.size() > EXACT) {
      mergeOne(jumps, nowMs);
    }
    return new ClockJumps(0, List.copyOf(jumps));
  }

  public ClockJumps watchedAt(long nowMs) {
    return new ClockJumps(nowMs, all);
  }

  /** A stamp below this is older than an age, with the jumps since left out. */
  public long stampOlderThan(long ageMs, long nowMs) {
    long stampMs = Math.max(0, nowMs - ageMs); // The longest age would overflow below.
    for (int i = all.size() - 1; i >= 0 && stampMs < all.get(i).atMs(); i--) {
      stampMs -= all.get(i).lengthMs();
    }
    return stampMs;
  }

  /**
   * Adds a jump to the next, if the cluster ran no longer between its neighbours than it has since.
   * Only stamps between those count as younger, so none is kept for over twice an age. If there is
   * no such jump, the running time doubles with every second one, so the list stays short.
   */
  private static void mergeOne(List<Jump> jumps, long nowMs) {
    long ranSinceMs = nowMs - jumps.get(jumps.size() - 1).atMs();
    int oldest = -1;
    for (int i = jumps.size() - 2; i > 0; i--) {
      if (ranBefore(jumps, i) + ranBefore(jumps, i + 1) <= ranSinceMs) {
        oldest = i;
      }
      ranSinceMs += ranBefore(jumps, i + 1);
    }
    if (oldest > 0) {
      Jump merged = jumps.remove(oldest);
      Jump next = jumps.get(oldest);
      jumps.set(oldest, new Jump(next.atMs(), merged.lengthMs() + next.lengthMs()));
    }
  }

  /** The running time from the jump before to this one. */
  private static long ranBefore(List<Jump> jumps, int index) {
    return jumps.get(index).fromMs() - jumps.get(index - 1).atMs();
  }
}

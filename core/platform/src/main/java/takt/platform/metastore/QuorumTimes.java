package takt.platform.metastore;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * How long a member has lately taken to hear from a majority, as a write through it would if it
 * led. That covers its own pauses, a lack of CPU time and slow links alike. A leader that is often
 * late, while enough followers are not, should make way for one of them.
 */
final class QuorumTimes {
  /** A commit that takes this much longer is likely to make its batch late. */
  static final long LATE_MS = 150;

  private static final long WINDOW_MS = 10_000;

  /** An election stops commits for about as long as three pauses do. */
  private static final int SLOW_SECONDS = 3;

  /** So that a cause which moves with the leadership costs few elections. */
  private static final long BETWEEN_RESIGNATIONS_MS = 60_000;

  /** What a follower said of itself. An older word is too stale to count. */
  private record Word(long atMs, boolean isFit) {}

  private static final long FRESH_MS = 1_000;

  private final int majority;
  private final Map<Integer, Word> words = new HashMap<>();

  /** By member, the latest probe that it has answered, as the time when that was due. */
  private final Map<Integer, Long> answered = new HashMap<>();

  /** The probes that no majority has answered, by the time when they were due. */
  private final NavigableSet<Long> open = new TreeSet<>();

  private final NavigableSet<Long> lateSeconds = new TreeSet<>();
  private long mayResignAtMs = Long.MIN_VALUE;

  QuorumTimes(int members) {
    majority = members / 2 + 1;
  }

  /**
   * @param dueMs when the probe should have been sent, so that a pause before it counts too
   */
  void probed(long dueMs) {
    open.add(dueMs);
    open.headSet(dueMs - WINDOW_MS).clear();
  }

  /**
   * @param isFit whether the member follows a leader, and {@linkplain #isQuick is quick} itself
   */
  void heard(int member, long dueMs, boolean isFit, long nowMs) {
    words.put(member, new Word(nowMs, isFit));
    answered.merge(member, dueMs, Math::max);
    while (!open.isEmpty()
        && 1 + answered.values().stream().filter(its -> its >= open.first()).count() >= majority) {
      long probeMs = open.first();
      open.remove(probeMs);
      if (nowMs - probeMs >= LATE_MS) {
        lateSeconds.add(nowMs / 1000);
      }
    }
    lateSeconds.headSet((nowMs - WINDOW_MS) / 1000).clear();
  }

  boolean isQuick(long nowMs) {
    return lateSeconds(nowMs) < SLOW_SECONDS - 1
        && (open.isEmpty() || nowMs - open.first() < LATE_MS);
  }

  /** For the leader. The quick followers must be a majority without it. */
  boolean takeTurnToResign(long nowMs) {
    long fit =
        words.values().stream().filter(its -> its.isFit() && nowMs - its.atMs() < FRESH_MS).count();
    boolean isDue = lateSeconds(nowMs) >= SLOW_SECONDS && fit >= majority && nowMs >= mayResignAtMs;
    mayResignAtMs = isDue ? nowMs + BETWEEN_RESIGNATIONS_MS : mayResignAtMs;
    return isDue;
  }

  private int lateSeconds(long nowMs) {
    return lateSeconds.tailSet((nowMs - WINDOW_MS) / 1000).size();
  }
}

package takt.broker;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Times how long after the first of a partition's followers each other one has the same records.
 * The leader's own delays are the same for all, and so drop out. One race runs at a time.
 * Thread-safe.
 */
final class FollowerRace {
  /** Hears how far a follower has trailed the first. */
  interface Results {
    void add(int first, int follower, long behindNanos);
  }

  private final Set<Integer> trailing = new HashSet<>();
  private int leaderEpoch = -1;
  private long furthest;
  private int first;
  private long goal;
  private long wonNanos;

  /**
   * Takes a follower's fetch, which tells where its copy ends.
   *
   * @param runners the followers that are compared
   */
  synchronized void arrive(
      int follower,
      long end,
      int epoch,
      long nowNanos,
      Supplier<Collection<Integer>> runners,
      Results results) {
    if (epoch != leaderEpoch) {
      leaderEpoch = epoch;
      furthest = end;
      trailing.clear();
    }
    if (!trailing.isEmpty()) {
      if (end >= goal && trailing.remove(follower)) {
        results.add(first, follower, nowNanos - wonNanos);
      }
    } else if (end > furthest) {
      Collection<Integer> all = runners.get();
      if (all.contains(follower)) {
        trailing.addAll(all);
        trailing.remove(follower);
      }
      first = follower;
      goal = end;
      wonNanos = nowNanos;
    }
    furthest = Math.max(furthest, end);
  }

  /** Tells of those that have been out for so long, since one that hangs never arrives. */
  synchronized void tellOfStragglers(
      int epoch, long nowNanos, long longNanos, IntPredicate stillRuns, Results results) {
    trailing.removeIf(follower -> epoch != leaderEpoch || !stillRuns.test(follower));
    if (nowNanos - wonNanos >= longNanos) {
      trailing.forEach(follower -> results.add(first, follower, nowNanos - wonNanos));
    }
  }
}

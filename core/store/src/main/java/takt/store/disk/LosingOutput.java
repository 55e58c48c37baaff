package takt.store.disk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import takt.store.BlockId;
import takt.store.Winners;

/** Knows the output that lost the race between two twins, from the {@link Winners} heard so far. */
public final class LosingOutput {
  /**
   * Outlasts any open segment at the default retention. Past it, a loser stays until it expires.
   */
  private static final int WINDOWS_KEPT = 2048;

  private final Map<Long, NavigableMap<Long, List<Winners>>> jobs = new HashMap<>();

  public void merge(long job, Winners heard) {
    NavigableMap<Long, List<Winners>> windows =
        jobs.computeIfAbsent(job, unused -> new TreeMap<>());
    List<Winners> known = windows.computeIfAbsent(heard.window(), unused -> new ArrayList<>(2));
    Winners all = known.stream().filter(heard::isLike).reduce(heard, Winners::joined);
    known.removeIf(heard::isLike);
    known.add(all);
    if (windows.size() > WINDOWS_KEPT) {
      windows.pollFirstEntry();
    }
  }

  void forget(long job) {
    jobs.remove(job);
  }

  boolean knows(long job) {
    return jobs.containsKey(job);
  }

  boolean has(BlockId id) {
    NavigableMap<Long, List<Winners>> windows = jobs.get(id.job());
    if (windows == null || id.kind() != BlockId.Kind.OUTPUT) {
      return false;
    }
    return windows.getOrDefault(Winners.windowOf(id.batch()), List.of()).stream()
        .anyMatch(winners -> winners.beats(id));
  }
}

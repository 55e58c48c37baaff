package takt.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the blocks on one disk. It does no I/O. */
final class Catalog {
  /** The blocks that share segments and a floor. */
  record Series(long job, BlockId.Kind kind) {}

  private final Map<Run.Key, List<Run>> byKey = new HashMap<>();
  private final Map<Series, Set<Run>> bySeries = new LinkedHashMap<>();

  void add(Run run) {
    if (bySeries.computeIfAbsent(series(run), unused -> new LinkedHashSet<>()).add(run)) {
      byKey.computeIfAbsent(run.key, unused -> new ArrayList<>()).add(run);
    }
  }

  void remove(Run run) {
    byKey.computeIfPresent(run.key, (k, runs) -> runs.remove(run) && runs.isEmpty() ? null : runs);
    bySeries.computeIfPresent(
        series(run), (k, runs) -> runs.remove(run) && runs.isEmpty() ? null : runs);
  }

  /** A block's copies on this disk, the suspect ones last. */
  List<Run.Place> find(BlockRef ref) {
    List<Run.Place> places = new ArrayList<>(1);
    for (Run run : byKey.getOrDefault(Run.Key.of(ref.id()), List.of())) {
      int row = run.find(ref);
      if (row >= 0) {
        Run.Place place = new Run.Place(run, row);
        places.add(place.isSuspect() ? places.size() : 0, place);
      }
    }
    return places;
  }

  boolean has(BlockRef ref) {
    List<Run.Place> places = find(ref);
    return !places.isEmpty() && !places.get(0).isSuspect();
  }

  /** The oldest first. */
  Set<Run> runs(Series series) {
    return bySeries.getOrDefault(series, Set.of());
  }

  List<Run> runs() {
    return bySeries.values().stream().flatMap(Set::stream).toList();
  }

  List<Long> jobs() {
    return bySeries.keySet().stream().map(Series::job).distinct().sorted().toList();
  }

  private static Series series(Run run) {
    return new Series(run.key.job(), run.key.kind());
  }
}

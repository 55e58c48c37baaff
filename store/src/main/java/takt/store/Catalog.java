package takt.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;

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

  /** What can be served for a block: its copies on this disk, and then its substitutes. */
  List<Run.Place> servable(BlockRef ref) {
    List<Run.Place> places = find(ref.id(), run -> run.find(ref));
    if (ref.id().kind() == BlockId.Kind.OUTPUT && !hasSound(places)) {
      find(ref.id(), run -> run.findEquivalent(ref.id())).stream()
          .filter(place -> place.ref().id().isSubstitute())
          .forEach(places::add);
    }
    return places;
  }

  /** A substitute is not needed where the original is, or another substitute. */
  boolean has(BlockRef ref) {
    BlockId id = ref.id();
    return hasSound(find(id, run -> id.isSubstitute() ? run.findEquivalent(id) : run.find(ref)));
  }

  private static boolean hasSound(List<Run.Place> places) {
    return !places.isEmpty() && !places.get(0).isSuspect();
  }

  /** The suspect ones come last. */
  private List<Run.Place> find(BlockId id, ToIntFunction<Run> rowIn) {
    List<Run.Place> places = new ArrayList<>(1);
    for (Run run : byKey.getOrDefault(Run.Key.of(id), List.of())) {
      int row = rowIn.applyAsInt(run);
      if (row >= 0) {
        Run.Place place = new Run.Place(run, row);
        places.add(place.isSuspect() ? places.size() : 0, place);
      }
    }
    return places;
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

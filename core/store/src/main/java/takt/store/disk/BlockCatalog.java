package takt.store.disk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import takt.store.BlockId;
import takt.store.BlockRef;

/** Finds the blocks on one disk. It does no I/O. */
public final class BlockCatalog {
  /** The blocks of one job and kind. They share segments and a trim mark. */
  record Series(long job, BlockId.Kind kind) {}

  private final Map<IndexRun.Key, List<IndexRun>> byKey = new HashMap<>();
  private final Map<Series, Set<IndexRun>> bySeries = new LinkedHashMap<>();

  void add(IndexRun run) {
    if (bySeries.computeIfAbsent(series(run), unused -> new LinkedHashSet<>()).add(run)) {
      byKey.computeIfAbsent(run.key, unused -> new ArrayList<>()).add(run);
    }
  }

  void remove(IndexRun run) {
    byKey.computeIfPresent(run.key, (k, runs) -> runs.remove(run) && runs.isEmpty() ? null : runs);
    bySeries.computeIfPresent(
        series(run), (k, runs) -> runs.remove(run) && runs.isEmpty() ? null : runs);
  }

  /** A block's own copies on this disk. */
  public List<IndexRun.Place> copies(BlockRef ref) {
    return find(ref.id(), run -> run.find(ref));
  }

  /** What can be served for a block: its copies, and then its substitutes or its mirror's. */
  public List<IndexRun.Place> servable(BlockRef ref) {
    List<IndexRun.Place> places = copies(ref.original());
    if (ref.id().kind() == BlockId.Kind.OUTPUT && !hasSound(places)) {
      equivalents(ref).stream()
          .filter(place -> ref.isReplacedBy(place.ref().id()))
          .forEach(places::add);
    } else if (ref.id().isChunk()) {
      places.addAll(copies(ref.mirror()));
    }
    return places;
  }

  /** The copies of a block of output, and of its substitutes. */
  List<IndexRun.Place> equivalents(BlockRef ref) {
    return find(ref.id(), run -> run.findEquivalent(ref));
  }

  /** What counts as a copy. For a substitute, the original or another substitute does too. */
  public List<IndexRun.Place> counted(BlockRef ref) {
    return ref.id().isSubstitute() ? equivalents(ref) : copies(ref);
  }

  /** Whether a sound copy is here. */
  boolean has(BlockRef ref) {
    return hasSound(counted(ref));
  }

  private static boolean hasSound(List<IndexRun.Place> places) {
    return !places.isEmpty() && !places.get(0).isSuspect();
  }

  /** The suspect ones come last. */
  private List<IndexRun.Place> find(BlockId id, ToIntFunction<IndexRun> rowIn) {
    List<IndexRun.Place> places = new ArrayList<>(1);
    for (IndexRun run : byKey.getOrDefault(IndexRun.Key.of(id), List.of())) {
      int row = rowIn.applyAsInt(run);
      if (row >= 0) {
        IndexRun.Place place = new IndexRun.Place(run, row);
        places.add(place.isSuspect() ? places.size() : 0, place);
      }
    }
    return places;
  }

  /** The oldest first. */
  Set<IndexRun> runs(Series series) {
    return bySeries.getOrDefault(series, Set.of());
  }

  public List<IndexRun> runs() {
    return bySeries.values().stream().flatMap(Set::stream).toList();
  }

  public List<Long> jobs() {
    return bySeries.keySet().stream().map(Series::job).distinct().sorted().toList();
  }

  private static Series series(IndexRun run) {
    return new Series(run.key.job(), run.key.kind());
  }
}

package takt.kafka.source;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Joins stretches of one partition's seals, each of which some reader has taken without a gap. */
final class SealRuns {
  private static final Comparator<Seal> IN_ORDER =
      Comparator.comparingLong(Seal::timeMs).thenComparingLong(Seal::offset);

  private SealRuns() {}

  /**
   * The longest stretch without a gap that ends with the last of all. Empty if there are none.
   * Where two differ, the one that reaches further holds: the other ends with seals that an earlier
   * rescue left out, and that no job has followed.
   */
  static List<Seal> joined(Collection<List<Seal>> runs) {
    List<Seal> all = List.of();
    for (List<Seal> run :
        runs.stream().sorted(Comparator.comparing(SealRuns::last, IN_ORDER.reversed())).toList()) {
      all = all.isEmpty() ? run : prolonged(all, run);
    }
    return all.stream().distinct().toList();
  }

  /** A stretch may begin with a reader's start, which then gives way to the seals around it. */
  private static List<Seal> prolonged(List<Seal> later, List<Seal> earlier) {
    Seal first = later.get(0);
    if (IN_ORDER.compare(earlier.get(0), first) >= 0 || last(earlier).timeMs() < first.timeMs()) {
      return later;
    }
    boolean isPassed = later.size() > 1 && earlier.contains(later.get(1));
    List<Seal> kept = later.subList(isPassed ? 1 : 0, later.size());
    List<Seal> all = new ArrayList<>(earlier);
    all.removeIf(seal -> IN_ORDER.compare(seal, kept.get(0)) >= 0);
    all.addAll(kept);
    return all;
  }

  static Seal last(List<Seal> run) {
    return run.get(run.size() - 1);
  }
}

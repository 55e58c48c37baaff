package takt.engine.remake;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import takt.base.Roster;
import takt.engine.policy.RemakeTuning;
import takt.engine.remake.RemakeMessages.Trouble;

/** Chooses the workers that get key groups in each try of one remake. */
final class RemakeTakers {
  private final Bench bench;
  private final Set<Integer> shunned = new HashSet<>();
  private boolean needsSpares;
  private int tries;

  RemakeTakers(Bench bench) {
    this.bench = bench;
  }

  /** In rising order, and never none. */
  int[] seats() {
    Roster roster = bench.roster().get();
    int[] up = roster.seats(standing -> standing == Roster.Standing.UP);
    int[] fit =
        Arrays.stream(up)
            .filter(seat -> !shunned.contains(seat) && (needsSpares || !roster.isSpare(seat)))
            .toArray();
    return fit.length > 0 ? fit : up.length > 0 ? up : new int[] {bench.seat()};
  }

  /**
   * Hears why a try has ended, and returns whether other workers might do better.
   *
   * @param seat the one that had the trouble, or -1
   */
  boolean mayMend(Trouble trouble, int seat) {
    Roster roster = bench.roster().get();
    if (trouble.kind() == Trouble.Kind.MEMORY && !needsSpares) {
      needsSpares = true;
      return !roster.spares().isEmpty();
    }
    if (trouble.kind() != Trouble.Kind.OTHER_WORKERS) {
      return false;
    }
    int accused = (int) trouble.subject();
    // Of two workers that are up and cannot reach each other, either may be the one at fault.
    if (accused < 0 || roster.member(accused).standing().answers()) {
      shunned.add(seat);
      shunned.add(accused);
    }
    return ++tries < RemakeTuning.MOST_TRIES;
  }
}

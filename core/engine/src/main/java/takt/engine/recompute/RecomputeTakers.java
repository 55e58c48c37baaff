package takt.engine.recompute;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import takt.base.Roster;
import takt.engine.policy.RecomputeTuning;
import takt.engine.recompute.RecomputeMessages.Trouble;

/** Chooses the workers that get key groups in each try of one recomputation. */
final class RecomputeTakers {
  private final RecomputeContext recomputeContext;
  private final Set<Integer> shunned = new HashSet<>();
  private final Map<Integer, Long> roomBytes = new HashMap<>();

  /**
   * Whether a try has lacked memory. Spares then join, and each worker gets what it has room for.
   */
  private boolean isTight;

  private int tries;

  RecomputeTakers(RecomputeContext recomputeContext) {
    this.recomputeContext = recomputeContext;
  }

  /** The seat of each of so many key groups, in rising order. At first all get alike. */
  int[] seatsOf(int keyGroups) {
    int[] seats = seats();
    double usual = roomBytes.values().stream().mapToLong(room -> room).average().orElse(1);
    double[] ends = new double[seats.length];
    for (int i = 0; i < seats.length; i++) {
      double weight = isTight ? Math.max(1, roomBytes.getOrDefault(seats[i], (long) usual)) : 1;
      ends[i] = weight + (i == 0 ? 0 : ends[i - 1]);
    }
    int[] seatOf = new int[keyGroups];
    for (int group = 0, i = 0; group < keyGroups; group++) {
      while (ends[i] <= ends[seats.length - 1] * group / keyGroups) {
        i++;
      }
      seatOf[group] = seats[i];
    }
    return seatOf;
  }

  void heard(RecomputeMessages.Answer answer) {
    roomBytes.put(answer.seat(), answer.roomBytes());
  }

  private int[] seats() {
    Roster roster = recomputeContext.roster().get();
    int[] up = roster.seats(standing -> standing == Roster.Standing.UP);
    int[] fit =
        Arrays.stream(up)
            .filter(seat -> !shunned.contains(seat) && (isTight || !roster.isSpare(seat)))
            .toArray();
    return fit.length > 0 ? fit : up.length > 0 ? up : new int[] {recomputeContext.seat()};
  }

  /**
   * Hears why a try has ended, and returns whether other workers might do better.
   *
   * @param seat the one that had the trouble, or -1
   */
  boolean mayMend(Trouble trouble, int seat) {
    Roster roster = recomputeContext.roster().get();
    if (trouble.kind() == Trouble.Kind.MEMORY && !isTight) {
      isTight = true;
      return true;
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
    return ++tries < RecomputeTuning.MOST_TRIES;
  }
}

package takt.engine.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import takt.engine.policy.StragglerTuning;
import takt.engine.protocol.WaitReason;

/**
 * The workers that one job goes on without, because they cannot reach an outside system that the
 * others can, or are {@link takt.engine.coordinator.balance.SlowWorkers}. To the job they are lost,
 * as dead ones are. They still store blocks, and take part again once they no longer complain.
 */
public final class Exclusions {
  private static final class Exclusion {
    long leastMs;
    long untilMs;
    boolean out;
  }

  private final Map<Integer, Exclusion> bySeat = new TreeMap<>();

  public boolean has(int seat) {
    Exclusion exclusion = bySeat.get(seat);
    return exclusion != null && exclusion.out;
  }

  public void add(int seat, long nowMs) {
    Exclusion exclusion = bySeat.computeIfAbsent(seat, unused -> new Exclusion());
    exclusion.leastMs =
        Math.min(
            StragglerTuning.LONGEST_OUT_MS,
            Math.max(StragglerTuning.FIRST_OUT_MS, 2 * exclusion.leastMs));
    exclusion.untilMs = nowMs + exclusion.leastMs;
    exclusion.out = true;
  }

  /** Keeps a worker that is out from returning before this time. */
  public void extend(int seat, long untilMs) {
    Exclusion exclusion = bySeat.get(seat);
    if (exclusion != null) {
      exclusion.untilMs = Math.max(exclusion.untilMs, untilMs);
    }
  }

  boolean isEmpty() {
    return bySeat.isEmpty();
  }

  /**
   * Returns the seats that are left out from now on. At least half of the workers stay.
   *
   * @param complaints by seat, what each worker that answers says that it cannot reach
   * @param workers how many answer
   * @param outElsewhere the seats that another job already goes on without. If few complain, these
   *     are not waited for a second time.
   */
  List<Integer> review(
      Map<Integer, WaitReason> complaints, int workers, IntPredicate outElsewhere, long nowMs) {
    bySeat.forEach(
        (seat, exclusion) -> {
          if (nowMs >= exclusion.untilMs && !complaints.containsKey(seat)) {
            exclusion.out = false;
          }
        });
    bySeat
        .values()
        .removeIf(old -> !old.out && nowMs > old.untilMs + StragglerTuning.LONGEST_OUT_MS);
    long affected =
        complaints.size()
            + bySeat.keySet().stream()
                .filter(seat -> has(seat) && !complaints.containsKey(seat))
                .count();
    if (2 * affected > workers) {
      bySeat.values().forEach(exclusion -> exclusion.out = false);
      return List.of();
    }
    boolean few = complaints.size() <= Math.max(1, workers / StragglerTuning.FEW_IS_ONE_IN);
    long patienceMs = few ? StragglerTuning.FEW_COMPLAIN_MS : StragglerTuning.MANY_COMPLAIN_MS;
    List<Integer> excluded = new ArrayList<>();
    complaints.forEach(
        (seat, reason) -> {
          if (!has(seat)
              && (nowMs - reason.sinceMs() >= patienceMs || (few && outElsewhere.test(seat)))) {
            add(seat, nowMs);
            excluded.add(seat);
          }
        });
    return excluded;
  }
}

package takt.engine.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.engine.plan.Reason;

/**
 * The workers that one job goes on without, because they cannot reach an outside system that the
 * others can, or are {@link Stragglers}. To the job they are lost, as dead ones are. They still
 * store blocks, and take part again once they no longer complain.
 */
final class Exclusions {
  /** With the rebuild, this keeps a job's catch-up under 10 s. */
  private static final long FEW_COMPLAIN_MS = 4000;

  /** Where more than one worker in ten complains, the outside system is the likelier cause. */
  private static final long MANY_COMPLAIN_MS = 15_000;

  private static final int FEW_IS_ONE_IN = 10;

  /** The least time out doubles with each exclusion, since a wrong return stalls the job again. */
  private static final long FIRST_OUT_MS = 30_000;

  private static final long LONGEST_OUT_MS = 900_000;

  private static final class Exclusion {
    long leastMs;
    long untilMs;
    boolean out;
  }

  private final Map<Integer, Exclusion> bySeat = new TreeMap<>();

  boolean has(int seat) {
    Exclusion exclusion = bySeat.get(seat);
    return exclusion != null && exclusion.out;
  }

  void add(int seat, long nowMs) {
    Exclusion exclusion = bySeat.computeIfAbsent(seat, unused -> new Exclusion());
    exclusion.leastMs = Math.min(LONGEST_OUT_MS, Math.max(FIRST_OUT_MS, 2 * exclusion.leastMs));
    exclusion.untilMs = nowMs + exclusion.leastMs;
    exclusion.out = true;
  }

  /** Keeps a worker that is out so until then at least. */
  void extend(int seat, long untilMs) {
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
   */
  List<Integer> review(Map<Integer, Reason> complaints, int workers, long nowMs) {
    bySeat.forEach(
        (seat, exclusion) -> {
          if (nowMs >= exclusion.untilMs && !complaints.containsKey(seat)) {
            exclusion.out = false;
          }
        });
    bySeat.values().removeIf(old -> !old.out && nowMs > old.untilMs + LONGEST_OUT_MS);
    long affected =
        complaints.size()
            + bySeat.keySet().stream()
                .filter(seat -> has(seat) && !complaints.containsKey(seat))
                .count();
    if (2 * affected > workers) {
      bySeat.values().forEach(exclusion -> exclusion.out = false);
      return List.of();
    }
    long patienceMs =
        complaints.size() <= Math.max(1, workers / FEW_IS_ONE_IN)
            ? FEW_COMPLAIN_MS
            : MANY_COMPLAIN_MS;
    List<Integer> excluded = new ArrayList<>();
    complaints.forEach(
        (seat, reason) -> {
          if (!has(seat) && nowMs - reason.sinceMs() >= patienceMs) {
            add(seat, nowMs);
            excluded.add(seat);
          }
        });
    return excluded;
  }
}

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

  /** Whether a worker has been left out, and no attempt has got past its rebuild since. */
  private boolean isFruitless;

  /** How long attempts have been seen to rebuild since then. */
  private long rebuiltMs;

  private long lookedAtMs;
  private boolean isRebuilding;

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
    return bySeat.isEmpty() && !isFruitless;
  }

  /**
   * Hears, before each review, whether the job's attempts all rebuild. Only a few workers read in a
   * rebuild, so an outage for all looks like trouble of theirs, and leaving one out has it begin
   * anew. If that has not helped, the next is waited for as long as the job has rebuilt since. So
   * the wait soon outlasts outages of any length.
   *
   * @param rebuilding by attempt; empty between attempts
   */
  void noteAttempts(List<Boolean> rebuilding, long nowMs) {
    isRebuilding = !rebuilding.isEmpty() && !rebuilding.contains(false);
    if (rebuilding.contains(false)) {
      isFruitless = false;
      rebuiltMs = 0;
    } else if (isFruitless && isRebuilding) {
      // A longer gap is a time in which the job did not run, or the clock has jumped.
      rebuiltMs += Math.max(0, Math.min(StragglerTuning.FEW_COMPLAIN_MS, nowMs - lookedAtMs));
    }
    lookedAtMs = nowMs;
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
          long waitedMs = nowMs - reason.sinceMs();
          if (!has(seat)
              && (waitedMs >= patienceMs || (few && outElsewhere.test(seat)))
              && (!isRebuilding || waitedMs >= rebuiltMs - waitedMs)) {
            add(seat, nowMs);
            isFruitless = true;
            excluded.add(seat);
          }
        });
    return excluded;
  }
}

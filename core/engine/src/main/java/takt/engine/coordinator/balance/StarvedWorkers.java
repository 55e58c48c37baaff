package takt.engine.coordinator.balance;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.function.IntUnaryOperator;
import takt.base.Roster;
import takt.engine.coordinator.membership.HeartbeatTable;
import takt.engine.policy.StragglerTuning;

/**
 * Finds the few workers that a job is quicker without, because their hypervisors withhold much of
 * their CPU time. Every hop of a shuffle waits for each worker, so it would not help to take only
 * their load away. They still store blocks.
 */
public final class StarvedWorkers {
  private StarvedWorkers() {}

  /**
   * The seats that should have no part in a job.
   *
   * @param holders those that have some of the job's key groups
   */
  public static BitSet of(Roster roster, HeartbeatTable heartbeatTable, BitSet holders) {
    IntUnaryOperator stolenPercent = seat -> heartbeatTable.stolenPercent(roster.member(seat));
    int[] up = roster.seats(standing -> standing == Roster.Standing.UP);
    BitSet out = new BitSet();
    if (up.length < StragglerTuning.SPARED_ONE_IN) {
      return out;
    }
    int median = Arrays.stream(up).map(stolenPercent).sorted().toArray()[up.length / 2];
    Arrays.stream(up)
        .filter(
            seat ->
                stolenPercent.applyAsInt(seat)
                    >= Math.max(
                        StragglerTuning.TIMES_THE_MEDIAN * median,
                        holders.get(seat)
                            ? StragglerTuning.LEAVES_AT_STOLEN_PERCENT
                            : StragglerTuning.STAYS_OUT_AT_STOLEN_PERCENT))
        .boxed()
        .sorted(
            Comparator.<Integer, Boolean>comparing(holders::get)
                .thenComparingInt(seat -> -stolenPercent.applyAsInt(seat)))
        .limit(up.length / StragglerTuning.SPARED_ONE_IN)
        .forEach(out::set);
    return out;
  }
}

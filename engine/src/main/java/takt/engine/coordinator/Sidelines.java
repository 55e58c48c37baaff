package takt.engine.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.function.IntUnaryOperator;
import takt.base.Roster;

/**
 * Finds the few workers that a job is quicker without: those whose hosts keep much of their CPU
 * time from them. Every hop of a shuffle waits for each worker, so taking only their load away
 * would not help. They still store blocks.
 */
final class Sidelines {
  /** Of so many workers, one can be spared. */
  private static final int ONE_IN = 25;

  /** Leaving costs a pause and staying out does not, so it takes more. */
  private static final int LEAVES_AT_PERCENT = 20;

  private static final int STAYS_OUT_AT_PERCENT = 10;

  /** Where most machines are as badly off, leaving some out gains nothing. */
  private static final int TIMES_THE_MEDIAN = 3;

  private Sidelines() {}

  /**
   * The seats that should have no part in a job.
   *
   * @param holders those that have some of the job's key groups
   */
  static BitSet of(Roster roster, Sightings sightings, BitSet holders) {
    IntUnaryOperator stolenPercent = seat -> sightings.stolenPercent(roster.member(seat));
    int[] up = roster.seats(standing -> standing == Roster.Standing.UP);
    BitSet out = new BitSet();
    if (up.length < ONE_IN) {
      return out;
    }
    int median = Arrays.stream(up).map(stolenPercent).sorted().toArray()[up.length / 2];
    Arrays.stream(up)
        .filter(
            seat ->
                stolenPercent.applyAsInt(seat)
                    >= Math.max(
                        TIMES_THE_MEDIAN * median,
                        holders.get(seat) ? LEAVES_AT_PERCENT : STAYS_OUT_AT_PERCENT))
        .boxed()
        .sorted(
            Comparator.<Integer, Boolean>comparing(holders::get)
                .thenComparingInt(seat -> -stolenPercent.applyAsInt(seat)))
        .limit(up.length / ONE_IN)
        .forEach(out::set);
    return out;
  }
}

package takt.runtime;

import java.util.Arrays;
import java.util.BitSet;
import takt.runtime.input.PartitionSet;

/**
 * Lets a lane split the hot keys of a {@link takt.api.KeyedStream#scan}. All lanes that run a batch
 * need the same helpers. See {@link Lane#runSplit} for what the caller must do in return.
 *
 * @param helpers the lanes that take shares of a hot key's records
 * @param partitions those that the job reads; not needed for {@link #EAGER}
 * @param hotRecordsPerMs the rate from which a key may be split, or {@link #EAGER}; a replay splits
 *     from an eighth of it
 * @param given {@linkplain StageResult#splitKeys keys} that are split whatever their rate
 */
public record Splitting(
    int[] helpers, Teams teams, PartitionSet partitions, int hotRecordsPerMs, long[] given) {
  /**
   * About a quarter of what a core can do with a light scan. Below it, the second shuffle then
   * costs more than it saves. A worker whose scans are slower splits sooner.
   */
  public static final int USUAL_RECORDS_PER_MS = 800;

  /** Splits any key that a sender sees twice, for tests. */
  public static final int EAGER = 0;

  private static final int NO_RATE = -1;
  private static final int SUMS_ONLY = -2;

  public static final Splitting NEVER = exactly(new int[0], Teams.ONE, new long[0]);

  /**
   * Splits the keys that a batch once split and no others, so that each lane makes the same rows.
   */
  public static Splitting exactly(int[] helpers, Teams teams, long[] splitKeys) {
    return new Splitting(helpers, teams, PartitionSet.of(0), NO_RATE, splitKeys);
  }

  /**
   * For a replay that leaves the second round out: senders sum the records of the keys that a batch
   * once split, and of no others.
   */
  public Splitting summing(long[] splitKeys) {
    return new Splitting(helpers, teams, partitions, SUMS_ONLY, splitKeys);
  }

  /** See {@link #summing}. */
  public boolean sumsGiven() {
    return hotRecordsPerMs == SUMS_ONLY;
  }

  /** Whether senders look for hot keys. */
  public boolean seeksHotKeys() {
    return helpers.length > 1 && hotRecordsPerMs >= EAGER;
  }

  public static Splitting over(Routing routing, PartitionSet partitions, int hotRecordsPerMs) {
    return new Splitting(helpersIn(routing), Teams.ONE, partitions, hotRecordsPerMs, new long[0]);
  }

  public Splitting in(Teams others) {
    return new Splitting(helpers, others, partitions, hotRecordsPerMs, given);
  }

  /** Every lane that has a key group helps. */
  public static int[] helpersIn(Routing routing) {
    BitSet lanes = new BitSet();
    Arrays.stream(routing.laneOfGroup()).forEach(lanes::set);
    return lanes.stream().toArray();
  }
}

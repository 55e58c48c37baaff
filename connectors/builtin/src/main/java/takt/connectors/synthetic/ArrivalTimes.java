package takt.connectors.synthetic;

import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * When each record of a synthetic log is due.
 *
 * <p>Inside a phase, a partition's records lie one fixed step apart, and partitions start at
 * different fractions of their steps. Times are whole <em>ticks</em>, of which a phase has about
 * 2^61, so that going from an offset to a time and back is exact.
 */
final class ArrivalTimes {
  /**
   * One partition's records in one phase. Record {@code firstOffset + i} is due {@code firstTicks +
   * i * stepTicks} after the phase's start.
   *
   * @param tickBits a millisecond has two to the power of this many ticks
   * @param firstInPhase how many of the phase's records the partitions before this one have
   */
  record Period(
      int phase,
      long startMs,
      long firstOffset,
      long endOffset,
      long firstTicks,
      long stepTicks,
      int tickBits,
      long firstInPhase) {

    long ticks(long offset) {
      return firstTicks + (offset - firstOffset) * stepTicks;
    }

    long logTimeMs(long offset) {
      return startMs + (ticks(offset) >>> tickBits);
    }
  }

  private final long[] startMs;

  /** By phase and partition; the last row holds the partitions' ends. */
  private final long[][] firstOffset;

  /** By phase and partition: the sum of the phase's records in the partitions before. */
  private final long[][] firstInPhase;

  ArrivalTimes(Profile profile) {
    List<Profile.Phase> phases = profile.phases();
    int partitions = profile.partitions();
    startMs = new long[phases.size() + 1];
    firstOffset = new long[phases.size() + 1][partitions];
    firstInPhase = new long[phases.size()][];
    int[] busyRank = shuffled(partitions, IntegerHashes.mix(profile.seed(), -1));
    for (int phase = 0; phase < phases.size(); phase++) {
      startMs[phase + 1] = startMs[phase] + phases.get(phase).durationMs();
      long[] before = split(profile, phase, busyRank);
      firstInPhase[phase] = before;
      for (int p = 0; p < partitions; p++) {
        firstOffset[phase + 1][p] = firstOffset[phase][p] + before[p + 1] - before[p];
      }
    }
  }

  /** Shares out a phase's records, as running sums. Rates rise evenly with the busy rank. */
  private static long[] split(Profile profile, int index, int[] busyRank) {
    Profile.Phase phase = profile.phases().get(index);
    int partitions = profile.partitions();
    long idle = Math.min(partitions - 1, Math.round(phase.idlePartitionShare() * partitions));
    int[] idleRank = shuffled(partitions, IntegerHashes.mix(profile.seed(), -2L - index));
    double[] weightBefore = new double[partitions + 1];
    for (int p = 0; p < partitions; p++) {
      double rise = (profile.partitionSkew() - 1) * busyRank[p] / Math.max(1, partitions - 1);
      weightBefore[p + 1] = weightBefore[p] + (idleRank[p] < idle ? 0 : 1 + rise);
    }
    long[] before = new long[partitions + 1];
    for (int p = 1; p <= partitions; p++) {
      before[p] = Math.round(weightBefore[p] / weightBefore[partitions] * phase.records());
    }
    return before;
  }

  private static int[] shuffled(int size, long seed) {
    int[] order = new int[size];
    for (int i = 0; i < size; i++) {
      int other = (int) IntegerHashes.below(i + 1, IntegerHashes.mix(seed, i));
      order[i] = order[other];
      order[other] = i;
    }
    return order;
  }

  long durationMs() {
    return startMs[startMs.length - 1];
  }

  long endOffset(int partition) {
    return firstOffset[firstOffset.length - 1][partition];
  }

  /** The period that holds a record. */
  Period periodOf(int partition, long offset) {
    if (offset < 0 || offset >= endOffset(partition)) {
      throw new IllegalArgumentException("partition " + partition + " has no offset " + offset);
    }
    return period(lastPhaseUpTo(offset, phase -> firstOffset[phase][partition]), partition);
  }

  /** The first offset whose log time is not before the given one, or the partition's end. */
  long firstOffsetAt(int partition, long logTimeMs) {
    if (logTimeMs >= durationMs()) {
      return endOffset(partition);
    }
    if (logTimeMs <= 0) {
      return 0;
    }
    Period period = period(lastPhaseUpTo(logTimeMs, phase -> startMs[phase]), partition);
    long ticks = ((logTimeMs - period.startMs()) << period.tickBits()) - period.firstTicks();
    long earlier = -Math.floorDiv(-ticks, period.stepTicks());
    return Math.min(period.endOffset(), period.firstOffset() + earlier);
  }

  private int lastPhaseUpTo(long value, IntToLongFunction startOfPhase) {
    int low = 0;
    int high = firstInPhase.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (startOfPhase.applyAsLong(middle) <= value) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private Period period(int phase, int partition) {
    long durationMs = startMs[phase + 1] - startMs[phase];
    long first = firstOffset[phase][partition];
    long end = firstOffset[phase + 1][partition];
    int tickBits = Long.numberOfLeadingZeros(durationMs) - 2;
    long stepTicks = (durationMs << tickBits) / Math.max(1, end - first);
    long firstTicks = IntegerHashes.below(stepTicks, (partition + 1) * IntegerHashes.GOLDEN);
    return new Period(
        phase,
        startMs[phase],
        first,
        end,
        firstTicks,
        stepTicks,
        tickBits,
        firstInPhase[phase][partition]);
  }
}

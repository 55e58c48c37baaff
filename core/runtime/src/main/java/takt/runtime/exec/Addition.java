package takt.runtime.exec;

import java.util.Arrays;
import java.util.function.BinaryOperator;
import takt.api.Aggregator;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.JobFailedException;

/**
 * What the built-in sums do beyond 64 bits. Which amounts are added first depends on the placement,
 * so an addition wraps around and counts that it did. Only a whole sum can be too large.
 *
 * <p>An iteration's totals are followed by as many counts of wraps, once there has been one.
 */
public final class Addition {
  private static final Object MERGE_OF_SUM = Aggregator.count().merge();

  private Addition() {}

  public static boolean isSum(BinaryOperator<Object> merge) {
    return MERGE_OF_SUM.equals(merge);
  }

  /** An aggregator's merge, as it was under these semantics. */
  public static BinaryOperator<Object> merge(BinaryOperator<Object> merge, Semantics semantics) {
    return !Rule.SUMS_REFUSE_OVERFLOW.holdsIn(semantics) && isSum(merge)
        ? (left, right) -> (Long) left + (Long) right
        : merge;
  }

  /** The true sum less the wrapped one, in units of 2^64. */
  public static int wraps(long left, long right) {
    long sum = left + right;
    return ((left ^ sum) & (right ^ sum)) < 0 ? Long.signum(right) : 0;
  }

  /** Adds to one of an iteration's totals. Returns the same array, or a longer one. */
  static long[] add(long[] totals, int size, int index, long amount) {
    int wraps = wraps(totals[index], amount);
    totals[index] += amount;
    return wraps == 0 ? totals : addWraps(totals, size, index, wraps);
  }

  private static long[] addWraps(long[] totals, int size, int index, long wraps) {
    long[] wide = totals.length > size ? totals : Arrays.copyOf(totals, 2 * size);
    wide[size + index] += wraps;
    return wide;
  }

  public static long[] addAll(long[] left, long[] right, int size) {
    long[] sum = left;
    for (int i = 0; i < right.length; i++) {
      sum = i < size ? add(sum, size, i, right[i]) : addWraps(sum, size, i - size, right[i]);
    }
    return sum;
  }

  /** An iteration's totals, once all is added. */
  public static long[] whole(long[] totals, int size, Semantics semantics) {
    for (int i = size; i < totals.length && Rule.SUMS_REFUSE_OVERFLOW.holdsIn(semantics); i++) {
      if (totals[i] != 0) {
        throw new JobFailedException(
            "Total %d of the iteration's sum overflows 64 bits; add smaller amounts"
                .formatted(i - size));
      }
    }
    return totals.length == size ? totals : Arrays.copyOf(totals, size);
  }
}

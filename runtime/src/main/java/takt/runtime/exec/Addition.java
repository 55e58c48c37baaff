package takt.runtime.exec;

import java.util.function.BinaryOperator;
import java.util.function.LongBinaryOperator;
import takt.api.Aggregator;
import takt.api.connector.Semantics;
import takt.runtime.JobFailedException;

/** What the built-in sums do beyond 64 bits. */
public final class Addition {
  private static final Object MERGE_OF_SUM = Aggregator.count().merge();

  private Addition() {}

  /** Adds to one of an iteration's totals. */
  public static LongBinaryOperator ofTotals(Semantics semantics) {
    return semantics == Semantics.V1 ? Long::sum : Addition::exact;
  }

  /** An aggregator's merge, as it was under these semantics. */
  public static BinaryOperator<Object> merge(BinaryOperator<Object> merge, Semantics semantics) {
    return semantics == Semantics.V1 && MERGE_OF_SUM.equals(merge)
        ? (left, right) -> (Long) left + (Long) right
        : merge;
  }

  private static long exact(long total, long amount) {
    try {
      return Math.addExact(total, amount);
    } catch (ArithmeticException e) {
      throw new JobFailedException(
          "A total of the iteration's sum overflows 64 bits; add smaller amounts", e);
    }
  }
}

package takt.api;

import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Sums up records as one value. Each record becomes a value of its own, and values are merged, as
 * far as possible before the shuffle, so that a hot key's work is spread.
 *
 * <p>Which values are merged, and in what order, follows from the input alone. So even a sum of
 * doubles is the same on any cluster.
 *
 * <p>A merge gets a key's values in the order of their records, the earlier one first, with two
 * exceptions. A record that joins two open sessions merges their values by time, and then its own.
 * And where a record lies in more than three sliding windows, it is merged once, into a pane with
 * the records that have the same windows. A window then merges the records that came after their
 * first window's end, and then its panes by time.
 *
 * @param valueOf if it throws, the record goes to {@code rejects}
 * @param merge may change and return either argument; if it throws, the job fails
 * @param anyOrder see {@link #inAnyOrder}
 */
public record Aggregator<T, A>(
    Class<A> type,
    Function<? super T, ? extends A> valueOf,
    BinaryOperator<A> merge,
    boolean anyOrder) {
  private static final BinaryOperator<Long> ADD = Aggregator::add;

  /**
   * Merges each partition's records before the shuffle. Records that have been shuffled before,
   * that a union has split and united, or that go to sessions on event time are merged only after
   * it.
   */
  public static <T, A> Aggregator<T, A> of(
      Class<A> type, Function<? super T, ? extends A> valueOf, BinaryOperator<A> merge) {
    return new Aggregator<>(type, valueOf, merge, false);
  }

  /**
   * Promises that the merge is exactly commutative and associative, as a maximum is and a sum of
   * doubles is not. Each thread then merges all its records before the shuffle, in any stage.
   */
  public Aggregator<T, A> inAnyOrder() {
    return new Aggregator<>(type, valueOf, merge, true);
  }

  public static <T> Aggregator<T, Long> count() {
    return sum(record -> 1);
  }

  /**
   * The job fails if a sum lies beyond 64 bits at a batch's end, or in panes at its window's end,
   * whatever it was on the way.
   */
  public static <T> Aggregator<T, Long> sum(ToLongFunction<? super T> amount) {
    return new Aggregator<>(Long.class, amount::applyAsLong, ADD, true);
  }

  private static Long add(Long left, Long right) {
    try {
      return Math.addExact(left, right);
    } catch (ArithmeticException e) {
      throw new ArithmeticException("the sum of " + left + " and " + right + " overflows 64 bits");
    }
  }

  public static <T> Aggregator<T, Long> min(ToLongFunction<? super T> amount) {
    return new Aggregator<>(Long.class, amount::applyAsLong, Math::min, true);
  }

  public static <T> Aggregator<T, Long> max(ToLongFunction<? super T> amount) {
    return new Aggregator<>(Long.class, amount::applyAsLong, Math::max, true);
  }
}

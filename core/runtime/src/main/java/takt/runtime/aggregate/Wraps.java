package takt.runtime.aggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import takt.runtime.codec.Words;
import takt.runtime.exec.Addition;

/** The additions of a built-in sum that have wrapped around in one batch. They must cancel out. */
final class Wraps {
  record Wrap(long[] key, long timeMs, long count) {}

  private final List<Wrap> noted = new ArrayList<>();
  private long pending;

  void clear() {
    noted.clear();
    pending = 0;
  }

  long add(long left, long right) {
    pending += Addition.wraps(left, right);
    return left + right;
  }

  /** Puts the additions since the last call down to an entry's value that covers this time. */
  void attribute(Words key, long timeMs) {
    if (pending != 0) {
      noted.add(new Wrap(Arrays.copyOfRange(key.array, key.at, key.size), timeMs, pending));
      pending = 0;
    }
  }

  /**
   * The values whose wraps do not cancel out, each with what {@code valueAt} gave as its time.
   *
   * @param valueAt tells an entry's values apart, by a time that one covers
   */
  List<Wrap> balances(ToLongBiFunction<Words, Long> valueAt) {
    Map<List<Object>, Wrap> balances = new LinkedHashMap<>();
    for (Wrap wrap : noted) {
      long value = valueAt.applyAsLong(new Words(wrap.key, 0, wrap.key.length), wrap.timeMs);
      balances.merge(
          List.of(Arrays.stream(wrap.key).boxed().toList(), value),
          new Wrap(wrap.key, value, wrap.count),
          (some, more) -> new Wrap(some.key, value, some.count + more.count));
    }
    return balances.values().stream().filter(balance -> balance.count != 0).toList();
  }

  static ArithmeticException overflow() {
    return new ArithmeticException("a sum overflows 64 bits");
  }
}

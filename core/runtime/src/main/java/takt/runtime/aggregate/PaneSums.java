package takt.runtime.aggregate;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import takt.api.StateSpec;
import takt.runtime.Step;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.exec.Addition;
import takt.runtime.state.LaneState;
import takt.runtime.state.StoreCursor;
import takt.runtime.state.StoreShape;

/**
 * Lets the parts of a built-in sum in {@link PanedWindows} lie beyond 64 bits, since only a
 * window's whole must fit. Such a part is stored wrapped around, and this store has how often it
 * wrapped.
 */
final class PaneSums {
  static final Type COUNT = new Type.Boxed(Type.Primitive.LONG);

  /** Where a part is. The first two are the numbers that {@link AggregateTask#mergeIn} is given. */
  enum Place {
    WINDOW,
    PANE,
    QUEUED,
    BACK;

    /** Tells a key's parts apart. */
    long slot(long timeOrIndex) {
      return 4 * timeOrIndex + ordinal();
    }
  }

  /** A part that does not fit in a {@code Long}, which stands for all others. */
  private record Wide(long low, long wraps) {}

  final StoreCursor store;
  private final Words slotKey = new Words();

  /** Unless this is so, the store is empty, as it nearly always is. */
  private boolean mayHaveWraps;

  PaneSums(LaneState lane, StoreShape shape, Type key) {
    store = StoreCursor.byKeyAndTime(lane, shape, key, COUNT);
  }

  void begin(Step step, BitSet groups) {
    store.begin(step);
    mayHaveWraps = groups.stream().anyMatch(store::seekFirstDue);
  }

  static StoreShape shape(StoreShape windows) {
    return new StoreShape(
        windows.name() + "/wraps", windows.key(), Shapes.describe(COUNT), StateSpec.NEVER);
  }

  static Object plus(Object left, Object right) {
    long wraps = wraps(left) + wraps(right) + Addition.wraps(low(left), low(right));
    return of(low(left) + low(right), wraps);
  }

  /** Throws {@link ArithmeticException} unless the sum fits. */
  static Object whole(Object sum) {
    if (sum instanceof Wide) {
      throw Wraps.overflow();
    }
    return sum;
  }

  /** The part whose stored value this is. */
  @Nullable Object load(Words key, long slot, @Nullable Object stored) {
    return stored == null ? null : of((Long) stored, wrapsAt(key, slot));
  }

  /** Gives the value to store for a part, which is null if there is none any more. */
  @Nullable Object save(Words key, long slot, @Nullable Object part) {
    setWraps(key, slot, wraps(part));
    return part instanceof Wide wide ? (Object) wide.low : part;
  }

  void addWraps(Words key, long slot, long count) {
    setWraps(key, slot, wrapsAt(key, slot) + count);
  }

  private long wrapsAt(Words key, long slot) {
    if (!mayHaveWraps) {
      return 0;
    }
    store.seek(slotKey.setTo(key, slot));
    Words count = store.value();
    return count == null ? 0 : count.next();
  }

  private void setWraps(Words key, long slot, long count) {
    mayHaveWraps |= count != 0;
    if (!mayHaveWraps) {
      return;
    }
    store.seek(slotKey.setTo(key, slot));
    if (count == 0) {
      store.clear();
    } else {
      store.set(new Words(new long[] {count}, 0, 1));
    }
  }

  private static Object of(long low, long wraps) {
    return wraps == 0 ? (Object) low : new Wide(low, wraps);
  }

  private static long low(Object part) {
    return part instanceof Wide wide ? wide.low : (Long) part;
  }

  private static long wraps(@Nullable Object part) {
    return part instanceof Wide wide ? wide.wraps : 0;
  }
}

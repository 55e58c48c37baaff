package takt.broker;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The middle one of the first three brokers' clocks, as one broker knows it. All brokers come to
 * the same time, and no one wrong clock moves it. Of two clocks it is the later, since stamps that
 * are too early get records deleted. A silent broker's clock is taken to run on. Thread-safe.
 */
final class MiddleClock {
  /** The brokers with a lower index count. Most of these run whenever the cluster serves. */
  static final int WITNESSES = 3;

  /** How far two steady clocks may drift apart between two answers. */
  private static final long DRIFT_MS = 1;

  /** The bounds of another broker's time, less this one's steady clock. */
  private record Shift(long leastMs, long mostMs) {
    /** A slow answer says little, so the earlier ones count unless it contradicts them. */
    Shift narrowedBy(Shift next) {
      long least = Math.max(leastMs - DRIFT_MS, next.leastMs);
      long most = Math.min(mostMs + DRIFT_MS, next.mostMs);
      return least <= most ? new Shift(least, most) : next;
    }
  }

  private static final Shift ANY = new Shift(Long.MIN_VALUE / 2, Long.MAX_VALUE / 2);

  private final boolean isWitness;
  private final Map<Integer, Shift> shifts = new HashMap<>();

  MiddleClock(boolean isWitness) {
    this.isWitness = isWitness;
  }

  /** Until it answers, this broker may have any time. */
  synchronized void expect(int broker) {
    if (broker < WITNESSES) {
      shifts.put(broker, ANY);
    }
  }

  synchronized boolean hasHeardAll() {
    return !shifts.containsValue(ANY);
  }

  /** Takes a broker's time, which it read between two readings of the steady clock. */
  synchronized void heard(int broker, long itsMs, long askedAtMs, long answeredAtMs) {
    if (broker < WITNESSES) {
      // Each reading was rounded down.
      var shift = new Shift(itsMs - answeredAtMs - 1, itsMs - askedAtMs + 2);
      shifts.merge(broker, shift, Shift::narrowedBy);
    }
  }

  /** The machine's own time, unless that is known to differ from the middle clock's. */
  synchronized long timeMs(long ownMs, long steadyMs) {
    long own = ownMs - steadyMs;
    if (shifts.isEmpty()) {
      return ownMs;
    }
    long least = middle(own, Shift::leastMs);
    return least <= own && own <= middle(own, Shift::mostMs) ? ownMs : steadyMs + least;
  }

  private long middle(long own, ToLongFunction<Shift> bound) {
    long[] all = new long[shifts.size() + (isWitness ? 1 : 0)];
    Arrays.fill(all, own);
    int next = 0;
    for (Shift shift : shifts.values()) {
      all[next++] = bound.applyAsLong(shift);
    }
    Arrays.sort(all);
    return all[all.length / 2];
  }
}

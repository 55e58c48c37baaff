package takt.runtime.exec;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Bounds the copies that a lane makes of the steps after a union. Each way into it gets its own,
 * with their own {@link RecordGate}s, so that a busy way cannot hide another's broken step. But a
 * stream that is split and united again doubles the ways each time, so the later ones share a copy.
 *
 * <p>Only ways that have passed one earlier union share. They are all of one operator.
 */
public final class Unions {
  private static final int MAX_COPIES = 64;

  private record Copies(int count, Receiver last) {}

  private final Map<Object, Copies> byUnion = new HashMap<>();
  private int depth;

  Unions() {}

  /** The steps that one more way into a union leads to. */
  public Receiver open(Object union, Supplier<Receiver> copy) {
    Copies made = byUnion.get(union);
    if (made != null && made.count() == MAX_COPIES) {
      return made.last();
    }
    depth++;
    try {
      Receiver steps = copy.get();
      byUnion.put(union, new Copies(made == null ? 1 : made.count() + 1, steps));
      return steps;
    } finally {
      if (--depth == 0) {
        byUnion.clear();
      }
    }
  }
}

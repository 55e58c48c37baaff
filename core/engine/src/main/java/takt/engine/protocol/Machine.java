package takt.engine.protocol;

import java.util.BitSet;
import takt.base.Kernel;

/**
 * What a worker has of its machine.
 *
 * @param cores those that it may run on, which other workers on its kernel may share; empty if
 *     unknown
 */
public record Machine(BitSet cores, long heapBytes, Kernel kernel) {
  public static final Machine UNKNOWN = new Machine(new BitSet(), Long.MAX_VALUE);

  public Machine(BitSet cores, long heapBytes) {
    this(cores, heapBytes, Kernel.UNKNOWN);
  }

  /** About the most state that a heap can hold: 85% of it less 100 MB, and at least half. */
  public static double roomForState(long heapBytes) {
    return Math.max(heapBytes / 2.0, 0.85 * heapBytes - (100 << 20));
  }
}

package takt.engine.plan;

import java.util.BitSet;

/**
 * What a worker has of its machine.
 *
 * @param cores those that it may run on, which other workers of its host may share; empty if
 *     unknown
 */
public record Machine(BitSet cores, long heapBytes) {
  public static final Machine UNKNOWN = new Machine(new BitSet(), Long.MAX_VALUE);
}

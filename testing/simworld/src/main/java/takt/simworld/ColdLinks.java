package takt.simworld;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The first packet between two machines, on a virtual network that sets each path up on demand. The
 * more paths are being set up, the longer it takes, and in a crowd a few never come up.
 */
final class ColdLinks {
  private static final long CROWD_NANOS = 1_000 * Simulation.MS;
  private static final long LONGEST_NANOS = 3_000 * Simulation.MS;
  private static final int CROWD = 1_000;
  private static final double DEAD_IN_A_CROWD = 0.005;

  private final Simulation sim;
  private final RandomGenerator random;
  private final Map<Long, Long> upAtNanos = new HashMap<>();
  private final ArrayDeque<Long> recentNanos = new ArrayDeque<>();

  ColdLinks(Simulation sim, RandomGenerator random) {
    this.sim = sim;
    this.random = random;
  }

  /** When the path between two machines is up. The first call starts to set it up. */
  long upAtNanos(SimMachine one, SimMachine other) {
    // Spread out, since a long's hash would fold the two halves onto each other.
    long pair = Math.min(one.index, other.index) * 100_003L + Math.max(one.index, other.index);
    return upAtNanos.computeIfAbsent(pair, unused -> setUp());
  }

  int paths() {
    return upAtNanos.size();
  }

  private long setUp() {
    recentNanos.add(sim.nanos());
    while (recentNanos.element() < sim.nanos() - CROWD_NANOS) {
      recentNanos.remove();
    }
    if (recentNanos.size() > CROWD && random.nextDouble() < DEAD_IN_A_CROWD) {
      return Long.MAX_VALUE;
    }
    return sim.nanos()
        + random.nextLong(Math.min(LONGEST_NANOS, recentNanos.size() * Simulation.MS));
  }
}

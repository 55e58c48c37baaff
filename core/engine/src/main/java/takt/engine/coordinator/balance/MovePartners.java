package takt.engine.coordinator.balance;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits who may trade key groups with whom. A worker's kept shuffle buffers can be reused only as
 * a whole. So until a later checkpoint counts, losing one party to a move also rebuilds the other,
 * and everyone that the other has traded with. Each worker therefore has one partner between
 * checkpoints, and a loss rebuilds two workers' key groups at most.
 */
final class MovePartners {
  private final boolean limited;
  private final Map<Integer, Integer> partners = new HashMap<>();

  /**
   * @param limited false for a job that keeps no shuffle buffers
   */
  MovePartners(boolean limited) {
    this.limited = limited;
  }

  /** A copy to plan moves with. */
  MovePartners copy() {
    MovePartners copy = unpaired();
    copy.partners.putAll(partners);
    return copy;
  }

  MovePartners unpaired() {
    return new MovePartners(limited);
  }

  boolean allow(int seat, int other) {
    return seat == other
        || (partners.getOrDefault(seat, other) == other
            && partners.getOrDefault(other, seat) == seat);
  }

  void add(int seat, int other) {
    if (limited && seat != other) {
      partners.put(seat, other);
      partners.put(other, seat);
    }
  }

  void clear() {
    partners.clear();
  }
}

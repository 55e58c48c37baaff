package takt.broker;

import java.util.Map;

/**
 * The brokers that sit out, as one leader sees them. Where both followers of a partition do, one
 * must stay in its in-sync set, and that is the quicker.
 *
 * @param trailsNanos by broker, how far it has lately trailed other followers of this leader
 * @param lateNanos a difference that counts
 */
record Sitters(Map<Integer, Long> trailsNanos, long lateNanos) {
  static final Sitters NONE = new Sitters(Map.of(), 0);

  boolean has(int broker) {
    return trailsNanos.containsKey(broker);
  }

  /**
   * Whether a member of an in-sync set may be counted on, so that a sitter is spared. One that is
   * out comes back only for a much slower member, or the two would take turns.
   */
  boolean standsIn(int member, int sitter, boolean sitterIsIn) {
    Long own = trailsNanos.get(member);
    long sitters = trailsNanos.getOrDefault(sitter, 0L);
    if (own == null) {
      return true;
    }
    return sitterIsIn
        ? own < sitters || (own == sitters && member < sitter)
        : own <= 2 * sitters + lateNanos;
  }
}

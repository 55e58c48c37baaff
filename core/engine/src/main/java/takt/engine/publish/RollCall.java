package takt.engine.publish;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import takt.base.Message;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.engine.worker.host.LogFollowers.Place;

/**
 * Calls the workers that a publisher waits for, and accuses those that stay silent. The shuffle
 * does the same, but only while batches run.
 */
final class RollCall {
  /** Any worker sends a call back, with {@code answered}. */
  @Message(tag = 210)
  record Call(long sink, boolean answered) {}

  private final Relays relays;
  private final long sink;
  private final Place place;
  private final Map<Integer, Integer> unanswered = new TreeMap<>();

  /**
   * @param awaited the ranks that hold the publisher up; its own, if it lacks a block
   */
  RollCall(Scope attempt, Relays relays, long sink, Place place, Supplier<Set<Integer>> awaited) {
    this.relays = relays;
    this.sink = sink;
    this.place = place;
    attempt.every(FailureTuning.PING_ROUND_MS, () -> call(awaited.get()));
  }

  void answeredBy(String address) {
    unanswered.remove(place.workers().indexOf(address));
  }

  private void call(Set<Integer> awaited) {
    Set<Integer> ranks = new TreeSet<>(awaited);
    for (int i = 1; i <= FailureTuning.WITNESSES && !awaited.isEmpty(); i++) {
      ranks.add((place.rank() + i) % place.workers().size());
    }
    ranks.remove(place.rank());
    unanswered.keySet().retainAll(ranks);
    for (int rank : ranks) {
      relays.sendBothWays(place.workers().get(rank), new Call(sink, false));
      if (unanswered.merge(rank, 1, Integer::sum) > FailureTuning.SILENT_ROUNDS) {
        place.accuse().accept(rank);
      }
    }
  }
}

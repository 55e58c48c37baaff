package takt.engine.coordinator.membership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import takt.base.Protocol;
import takt.base.Roster;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.Reign;
import takt.engine.meta.Coordinators;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.policy.Intervals;
import takt.engine.protocol.ClusterClock;

/**
 * Raises the {@linkplain Roster#level cluster's level} once the last coordinator or worker has been
 * upgraded. No answer rests on the moment: the leader refuses an older worker from then on, and an
 * older coordinator cannot read the roster.
 */
public final class ClusterLevel {
  private record Sighting(int protocol, long atMs) {}

  private final Reign reign;
  private final List<Roster.Member> workers;
  private final Runnable store;
  private final Sighting unseen;

  /** By address. It is filled only until the level has risen. */
  private final Map<String, Sighting> sightings = new HashMap<>();

  private int wanted;
  private String told = "";

  /**
   * @param workers a view that follows their coming and going
   * @param store has the roster stored with {@link #wanted}
   */
  ClusterLevel(Reign reign, int stored, List<Roster.Member> workers, Runnable store) {
    this.reign = reign;
    this.workers = workers;
    this.store = store;
    wanted = stored;
    unseen = new Sighting(0, reign.scope().millis());
  }

  /** Notes the version of the protocol that a node has. */
  public void heard(String address, int protocol) {
    if (wanted < Protocol.VERSION) {
      sightings.put(address, new Sighting(protocol, reign.scope().millis()));
    }
  }

  /** The level that is stored, or is about to be. */
  int wanted() {
    return wanted;
  }

  /** Goes on until the level is this build's. */
  void review() {
    if (wanted < Protocol.VERSION) {
      new MetastoreCalls(reign.scope())
          .latest(
              MetastorePaths.COORDINATORS,
              found ->
                  review(
                      found == null ? List.of() : Coordinators.FORMAT.decode(found.data()).all()));
    }
  }

  private void review(List<Coordinators.Entry> coordinators) {
    List<Coordinators.Entry> others =
        coordinators.stream()
            .filter(one -> !one.id().equals(reign.context().config().id()))
            .toList();
    List<String> behind =
        Stream.concat(
                others.stream().filter(one -> holdsBack(one.address())).map(Coordinators.Entry::id),
                workers.stream()
                    .filter(one -> one.standing() != Roster.Standing.GONE)
                    .filter(one -> holdsBack(one.address()))
                    .map(Roster.Member::id))
            .toList();
    if (behind.isEmpty()) {
      wanted = Protocol.VERSION;
      sightings.clear();
      tell("the upgrade of Takt is complete, so nodes and clients of earlier releases are refused");
      store.run();
      return;
    }
    tell(
        "the upgrade of Takt waits for "
            + behind.get(0)
            + ", which is silent or runs an earlier release");
    others.forEach(
        one -> reign.context().messenger().send(one.address(), new ClusterClock.ClocksAsked(0, 0)));
    reign.scope().after(Intervals.UPKEEP_MS, this::review);
  }

  private boolean holdsBack(String address) {
    Sighting last = sightings.getOrDefault(address, unseen);
    return last.protocol() < Protocol.VERSION
        && reign.scope().millis() - last.atMs() < Intervals.ABSENT_FROM_UPGRADE_MS;
  }

  private void tell(String event) {
    if (!event.equals(told)) {
      told = event;
      reign.context().events().add(ClusterView.Kind.LEADER, "", event);
    }
  }
}

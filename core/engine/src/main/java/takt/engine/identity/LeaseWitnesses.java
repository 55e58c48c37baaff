package takt.engine.identity;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.protocol.Heartbeat;

/**
 * Has a coordinator end, before it hears a worker that has seen more of the metastore than there
 * is. A coordinator that was put back together with the members has no later note of its own.
 */
public final class LeaseWitnesses {
  private final Identity identity;
  private final Consumer<Heartbeat> hear;

  /** The latest of each worker that waits for a read. */
  private final Map<String, Heartbeat> held = new TreeMap<>();

  private boolean reading;

  public LeaseWitnesses(Identity identity, Consumer<Heartbeat> hear) {
    this.identity = identity;
    this.hear = hear;
  }

  /** Takes a heartbeat of a worker that has not been heard before. */
  public void heard(Heartbeat heartbeat) {
    if (identity.lease().hasPassed(heartbeat.lease())) {
      hear.accept(heartbeat);
    } else if (identity.hasJoined()) {
      held.put(heartbeat.self().id(), heartbeat);
      maybeRead();
    }
  }

  /** Only a read that begins after a heartbeat has come must show what that has seen. */
  private void maybeRead() {
    if (reading || held.isEmpty()) {
      return;
    }
    reading = true;
    List<Heartbeat> waiting = List.copyOf(held.values());
    held.clear();
    new MetastoreCalls(identity.scope())
        .latest(
            MetastorePaths.LEASE,
            found -> {
              // A forgotten note proves nothing, and its worker ends at its next look.
              List<Heartbeat> witnesses =
                  waiting.stream()
                      .filter(one -> !LeaseNote.isForgotten(found, one.lease()))
                      .toList();
              for (Heartbeat one : witnesses) {
                if (!LeaseNote.follows(found, one.lease())) {
                  identity.refuseOldCopy(one.self().id());
                  return;
                }
              }
              reading = false;
              witnesses.forEach(hear);
              maybeRead();
            });
  }
}

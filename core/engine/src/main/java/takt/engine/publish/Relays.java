package takt.engine.publish;

import org.jspecify.annotations.Nullable;
import takt.base.Detour;
import takt.base.Messenger;
import takt.base.Messenger.Route;
import takt.base.Metastore;
import takt.base.Roster;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;

/** Reaches a worker whose link may be dead. An attempt may have no third worker of its own. */
final class Relays {
  private final Scope scope;
  private final Messenger messenger;
  private Roster roster = Roster.EMPTY;
  private long readAtMs = Long.MIN_VALUE;

  Relays(Scope scope, Messenger messenger) {
    this.scope = scope;
    this.messenger = messenger;
  }

  /** Sends directly, and through a random other worker of the cluster. */
  void sendBothWays(String address, Record message) {
    messenger.send(address, message);
    String via =
        Detour.anyOf(
            Detour.thirds(roster, messenger.address(), address), roster, scope.world().random());
    if (via != null) {
      messenger.send(new Route(address, via), message);
    }
    if (scope.millis() >= readAtMs) {
      readAtMs = scope.millis() + Intervals.RELAYS_MS;
      new MetastoreCalls(scope).recent(MetastorePaths.ROSTER, this::rosterRead);
    }
  }

  private void rosterRead(Metastore.@Nullable Found found) {
    if (found != null) {
      roster = MetastorePaths.ROSTER_FORMAT.decode(found.data());
    }
  }
}

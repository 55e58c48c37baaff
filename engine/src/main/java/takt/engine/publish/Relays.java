package takt.engine.publish;

import org.jspecify.annotations.Nullable;
import takt.base.Detour;
import takt.base.Metastore;
import takt.base.Post;
import takt.base.Post.Route;
import takt.base.Roster;
import takt.engine.meta.Meta;
import takt.engine.meta.Paths;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;

/** Reaches a worker whose link may be dead. An attempt may have no third worker of its own. */
final class Relays {
  private final Scope scope;
  private final Post post;
  private Roster roster = Roster.EMPTY;
  private long readAtMs = Long.MIN_VALUE;

  Relays(Scope scope, Post post) {
    this.scope = scope;
    this.post = post;
  }

  /** Sends directly, and through a random other worker of the cluster. */
  void sendBothWays(String address, Record message) {
    post.send(address, message);
    String via =
        Detour.anyOf(
            Detour.thirds(roster, post.address(), address), roster, scope.world().random());
    if (via != null) {
      post.send(new Route(address, via), message);
    }
    if (scope.millis() >= readAtMs) {
      readAtMs = scope.millis() + Intervals.RELAYS_MS;
      new Meta(scope).recent(Paths.ROSTER, this::rosterRead);
    }
  }

  private void rosterRead(Metastore.@Nullable Found found) {
    if (found != null) {
      roster = Paths.ROSTER_FORMAT.decode(found.data());
    }
  }
}

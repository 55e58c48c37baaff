package takt.engine.worker;

import takt.engine.meta.Scope;
import takt.engine.protocol.Control;
import takt.engine.protocol.Heartbeat;

/** Whether a worker should leave its machine's cores to the other workers there. */
final class SpareStatus {
  private final Scope scope;
  private final CoordinatorLink link;

  private long orderedUntilMs = Long.MIN_VALUE;

  SpareStatus(Scope scope, CoordinatorLink link) {
    this.scope = scope;
    this.link = link;

    link.on(Control.StandBy.class, Control.StandBy::epoch, order -> ordered());
  }

  /** Whether the coordinator has lately told this worker to stand by. */
  boolean isOrdered() {
    return scope.millis() < orderedUntilMs;
  }

  /**
   * Whether the roster lists this worker as a spare, so that it will probably be told to stand by.
   */
  boolean isLikely() {
    return link.seat() >= 0 && link.roster().isSpare(link.seat());
  }

  /**
   * Each heartbeat is answered with the order while it holds, so it lapses after three without one.
   */
  private void ordered() {
    orderedUntilMs = scope.millis() + 3 * Heartbeat.intervalMs(link.roster().members().size());
  }
}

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

  /** Whether a job has said so. */
  boolean isOrdered() {
    return scope.millis() < orderedUntilMs;
  }

  /** Whether a job will probably say so. */
  boolean isLikely() {
    return link.seat() >= 0 && link.roster().isSpare(link.seat());
  }

  /** The order comes again with each heartbeat, for as long as it holds. */
  private void ordered() {
    orderedUntilMs = scope.millis() + 3 * Heartbeat.intervalMs(link.roster().members().size());
  }
}

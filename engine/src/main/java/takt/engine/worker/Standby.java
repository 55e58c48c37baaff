package takt.engine.worker;

import java.util.stream.IntStream;
import takt.base.Roster;
import takt.engine.meta.Scope;
import takt.engine.plan.Control;
import takt.engine.plan.Heartbeat;
import takt.engine.plan.Machine;

/** Whether a worker should leave its machine's cores to the other workers there. */
final class Standby {
  private final Scope scope;
  private final CoordinatorLink link;
  private final Machine machine;
  private long orderedUntilMs = Long.MIN_VALUE;

  Standby(Scope scope, CoordinatorLink link, Machine machine) {
    this.scope = scope;
    this.link = link;
    this.machine = machine;
    link.on(Control.StandBy.class, Control.StandBy::epoch, order -> ordered());
  }

  /** Whether a job has said so. */
  boolean isOrdered() {
    return scope.millis() < orderedUntilMs;
  }

  /** Whether a job will say so, since workers that joined earlier have all the cores. */
  boolean isLikely() {
    Roster roster = link.roster();
    int seat = link.seat();
    if (seat < 0 || machine.cores().isEmpty()) {
      return false;
    }
    String host = roster.member(seat).host();
    int lanesBefore =
        IntStream.range(0, seat)
            .mapToObj(roster::member)
            .filter(other -> other.standing().answers() && other.host().equals(host))
            .mapToInt(Roster.Member::lanes)
            .sum();
    return lanesBefore >= machine.cores().cardinality();
  }

  /** The order comes again with each heartbeat, for as long as it holds. */
  private void ordered() {
    orderedUntilMs = scope.millis() + 3 * Heartbeat.intervalMs(link.roster().members().size());
  }
}

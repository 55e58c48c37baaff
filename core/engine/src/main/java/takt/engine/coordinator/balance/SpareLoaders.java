package takt.engine.coordinator.balance;

import java.util.BitSet;
import takt.base.Roster;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.Exclusions;
import takt.engine.policy.SpreadTuning;
import takt.engine.protocol.Heartbeat;

/**
 * The workers that are up and need not load a job, because other workers have their machine's cores
 * or the job needs only a few.
 */
public final class SpareLoaders {
  private final LeaderTerm term;
  private final long job;
  private final Spread spread;
  private final Exclusions exclusions;
  private BitSet seats = new BitSet();
  private long rosterVersion = -1;
  private long keptUntilMs;

  public SpareLoaders(LeaderTerm term, long job, Spread spread, Exclusions exclusions) {
    this.term = term;
    this.job = job;
    this.spread = spread;
    this.exclusions = exclusions;
  }

  public boolean has(int seat) {
    return seats().get(seat);
  }

  public int count() {
    return seats().cardinality();
  }

  private BitSet seats() {
    Roster roster = term.roster();
    if (roster.version() != rosterVersion || term.scope().millis() >= keptUntilMs) {
      rosterVersion = roster.version();
      keptUntilMs = term.scope().millis() + SpreadTuning.SPARES_KEPT_MS;
      BitSet workers = new BitSet();
      BitSet loaded = new BitSet();
      for (int seat : roster.seats(standing -> standing == Roster.Standing.UP)) {
        Heartbeat heartbeat = term.context().heartbeatTable().of(roster.member(seat));
        workers.set(seat, heartbeat != null && !exclusions.has(seat));
        loaded.set(seat, heartbeat != null && heartbeat.job(job) != null);
      }
      seats = (BitSet) workers.clone();
      seats.andNot(spread.loaders(workers, loaded));
    }
    return seats;
  }
}

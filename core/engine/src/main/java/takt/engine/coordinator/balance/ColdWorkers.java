package takt.engine.coordinator.balance;

import java.util.BitSet;
import java.util.function.Supplier;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.policy.WarmUpTuning;
import takt.engine.protocol.Heartbeat;

/**
 * Tells which workers are slow only until their compilers are done. Their loads and delays say
 * nothing of the time after, and each remedy would have more cold code run. So a job that runs by
 * the clock waits for them, while it could still catch up in time. See
 * journal/decisions/protection.md.
 */
public record ColdWorkers(LeaderTerm term, Supplier<JobRecord> job, Lag lag) {
  public boolean has(int seat) {
    Heartbeat heartbeat = term.context().heartbeatTable().of(term.roster().member(seat));
    return heartbeat != null
        && heartbeat.cpu().compilingPercent() >= WarmUpTuning.COLD_COMPILING_PERCENT
        && job.get().mode().onSchedule()
        && lag.lagMs() < WarmUpTuning.COLD_LAG_MS;
  }

  boolean hasMostOf(BitSet seats) {
    return 2 * seats.stream().filter(this::has).count() > seats.cardinality();
  }
}

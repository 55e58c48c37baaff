package takt.engine.coordinator;

import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.coordinator.job.Jobs;
import takt.engine.policy.Intervals;
import takt.engine.protocol.Heartbeat;

/**
 * Shows the workers' heartbeats to all jobs. With many jobs it does so a few at a time, and shows
 * only each worker's latest, so that neither a long turn nor a queue keeps the loop from the lease.
 */
final class HeartbeatRounds {
  private final LeaderTerm term;
  private final Jobs jobs;
  private final Set<Integer> waiting = new LinkedHashSet<>();
  private Iterator<JobSupervisor> left = Collections.emptyIterator();
  private int seat;
  private boolean isUnderWay;

  HeartbeatRounds(LeaderTerm term, Jobs jobs) {
    this.term = term;
    this.jobs = jobs;
  }

  void heard(int from, Heartbeat heartbeat) {
    // The list of stored jobs comes only every few seconds, so it must not be passed over.
    if (jobs.all().size() <= Intervals.JOBS_A_TURN || heartbeat.storedJobs().length > 0) {
      jobs.all().forEach(job -> job.heard(from, heartbeat));
    } else if (waiting.add(from) && !isUnderWay) {
      takeTurn();
    }
  }

  private void takeTurn() {
    if (!left.hasNext()) {
      seat = waiting.iterator().next();
      waiting.remove(seat);
      left = List.copyOf(jobs.all()).iterator();
    }
    Heartbeat latest = term.context().heartbeatTable().of(term.roster().member(seat));
    for (int i = 0; i < Intervals.JOBS_A_TURN && left.hasNext(); i++) {
      JobSupervisor job = left.next();
      if (latest != null) {
        job.heard(seat, latest);
      }
    }
    isUnderWay = left.hasNext() || !waiting.isEmpty();
    if (isUnderWay) {
      term.scope().after(1, this::takeTurn);
    }
  }
}

package takt.engine.publish;

import java.util.NavigableMap;
import java.util.TreeMap;
import takt.engine.job.JobRecord;
import takt.engine.protocol.BatchTrace;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.RecentMilestones;
import takt.engine.protocol.SinkMilestone;
import takt.engine.worker.host.LogFollowers.Host;

/** When one publisher's batches pass each {@link SinkMilestone}. Used on the loop. */
final class SinkTimes {
  private final JobRecord job;
  private final ClusterClock clock;
  private final BatchTrace trace;
  private final RecentMilestones recent = new RecentMilestones(SinkMilestone.COUNT);

  /** Has no more batches than the publisher looks ahead. */
  private final NavigableMap<Long, int[]> unpublished = new TreeMap<>();

  SinkTimes(JobRecord job, Host host) {
    this.job = job;
    clock = host.clock();
    trace = new BatchTrace(host.world(), clock, job);
  }

  @SuppressWarnings("EnumOrdinal") // The arrays are sent in messages, which have no maps.
  void note(SinkMilestone milestone, CommittedBatch output) {
    if (!job.hasSchedule()) {
      return;
    }
    long batch = output.whole().lastBatch();
    trace.note(BatchTrace.Step.SINK, batch, batch, milestone.ordinal());
    int[] afterMs = unpublished.computeIfAbsent(batch, first -> new int[SinkMilestone.COUNT]);
    afterMs[milestone.ordinal()] =
        (int) Math.min(Integer.MAX_VALUE, job.lagMs(batch - 1, clock.millis()));
    if (milestone == SinkMilestone.PUBLISHED) {
      unpublished.remove(batch);
      recent.add(afterMs);
    }
  }

  Heartbeat.Milestones summary() {
    return recent.summary();
  }
}

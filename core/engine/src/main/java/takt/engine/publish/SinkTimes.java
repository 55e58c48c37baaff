package takt.engine.publish;

import java.util.NavigableMap;
import java.util.TreeMap;
import takt.engine.job.JobRecord;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.RecentMilestones;
import takt.engine.protocol.SinkMilestone;

/** When one publisher's batches pass each {@link SinkMilestone}. Used on the loop. */
final class SinkTimes {
  private final JobRecord job;
  private final ClusterClock clock;
  private final RecentMilestones recent = new RecentMilestones(SinkMilestone.COUNT);

  /** Has no more batches than the publisher looks ahead. */
  private final NavigableMap<Long, int[]> unpublished = new TreeMap<>();

  SinkTimes(JobRecord job, ClusterClock clock) {
    this.job = job;
    this.clock = clock;
  }

  @SuppressWarnings("EnumOrdinal") // The arrays are sent in messages, which have no maps.
  void note(SinkMilestone milestone, CommittedBatch output) {
    if (!job.hasSchedule()) {
      return;
    }
    long batch = output.whole().lastBatch();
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

package takt.engine.coordinator;

import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.base.Roster;
import takt.engine.job.JobRecord;
import takt.engine.plan.Heartbeat;
import takt.engine.plan.Layout;

/**
 * Looks at a running job's workers and their load, and says when a new attempt would serve it
 * better: to take a worker in, to see one out, or to move key groups. A move pauses the job, so it
 * moves little at a time, and only for a clear gain.
 */
final class Balancer {
  /** Below this share of a core, the busiest lane delays no batch by much. */
  private static final long BUSY_MICROS_A_SECOND = 300_000;

  private static final long URGENT_MICROS_A_SECOND = 750_000;
  private static final double WORTHWHILE = 0.9;
  private static final long MEASURED_MS = 2500;
  private static final long STARVED_CHECKPOINT_MS = 60_000;

  /** When the review is made. */
  record Moment(long attemptAgeMs, boolean checkpointing, long sinceCheckpointMs) {}

  private final Term term;
  private final Crew crew;

  /** Whether some lanes had far too few groups, and do not have their share yet. */
  private boolean filling;

  Balancer(Term term, Crew crew) {
    this.term = term;
    this.crew = crew;
  }

  @Nullable Wish review(JobRecord job, Layout layout, Moment moment) {
    Roster roster = term.roster();
    for (int seat : roster.seats(s -> s == Roster.Standing.UP)) {
      if (Arrays.binarySearch(layout.seats(), seat) < 0 && crew.sessionOn(seat) != 0) {
        return new Wish(roster.member(seat).id() + " takes part");
      }
    }
    LaneLoads loads = new LaneLoads(roster, layout, crew);
    boolean checkpointStarves =
        moment.checkpointing()
            && moment.sinceCheckpointMs()
                > STARVED_CHECKPOINT_MS + 3 * job.spec().settings().checkpointMs();
    if (loads.takers() == 0 || checkpointStarves) {
      return null;
    }
    for (int seat : layout.seats()) {
      if (roster.member(seat).standing() == Roster.Standing.LEAVING) {
        return new Wish(roster.member(seat).id() + " is leaving", loads.emptyLeavers(), -1);
      }
    }
    long busiest = loads.busiestMicrosASecond();
    boolean urgent = job.traits().paced() && busiest >= URGENT_MICROS_A_SECOND;
    if (moment.checkpointing() && !urgent) {
      return null;
    }
    filling = loads.hasLaneBelow(filling ? 0.8 : 0.5);
    if (filling) {
      Map<Integer, Integer> moves = loads.even();
      filling = !moves.isEmpty();
      return moves.isEmpty() ? null : new Wish("some lanes have too little work", moves, -1);
    }
    if (busiest < BUSY_MICROS_A_SECOND
        || moment.attemptAgeMs() < MEASURED_MS + Heartbeat.intervalMs(roster.members().size())) {
      return null;
    }
    Map<Integer, Integer> moves = loads.even();
    return loads.busiestMicrosASecond() <= WORTHWHILE * busiest
        ? new Wish("the busiest lane takes " + busiest / 10_000 + "% of a core", moves, -1)
        : null;
  }
}

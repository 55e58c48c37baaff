package takt.engine.coordinator;

import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.base.Grid;
import takt.base.Roster;
import takt.engine.job.JobRecord;
import takt.engine.plan.Heartbeat;
import takt.engine.plan.Layout;

/**
 * Looks at a running job's workers and their load, and says when a new attempt would serve it
 * better: to take a worker in, to see one out, or to move key groups.
 *
 * <p>A move pauses the job, and lanes' times are noisy, above all while the compiler warms up. So
 * load is moved only off a lane that stays the busiest, and each such move makes the next wait
 * longer.
 */
final class Balancer {
  /** Below this share of a core, the busiest lane delays no batch by much. */
  private static final long BUSY_MICROS_A_SECOND = 450_000;

  /** Below this on the mean lane, an even share of the groups gains less than a pause costs. */
  private static final long FELT_MICROS_A_SECOND = 150_000;

  /** Parts of the mean lane's share. */
  private static final double NEARLY_EMPTY = 0.4;

  private static final double NEARLY_EVEN = 0.8;

  /** The share of the busiest lane's load that may be left after a move that is worth its pause. */
  private static final double WORTHWHILE = 0.88;

  /** A pause makes no unpaced batch late, and the busiest lane sets the whole job's speed. */
  private static final double WORTHWHILE_UNPACED = 0.95;

  private static final double WORTHWHILE_AT_ONCE = 0.85;
  private static final long LASTING_MS = 3000;
  private static final long FIRST_PAUSE_MS = 4000;

  /**
   * A paced job gains little from a move that is not urgent, and its first half minute is all
   * noise.
   */
  private static final long PACED_PAUSE_MS = 30_000;

  private static final long LONGEST_PAUSE_MS = 120_000;

  /** Between two fills of a job that has no schedule, unless a worker has come. */
  private static final long REFILL_PAUSE_MS = 60_000;

  /** How long a worker that is ready waits for others that are still warming up. */
  private static final long COMPANY_MS = 5000;

  /** When the review is made. */
  record Moment(long nowMs, long attemptAgeMs) {}

  private final Term term;
  private final Crew crew;
  private final boolean onSchedule;

  /** Whether some lanes had far too few groups, and do not have their share yet. */
  private boolean filling;

  private Pairs pairs;
  private long[] weights;

  /** The batch that the last move followed. */
  private long movedAfter = -1;

  private int overloadedLane = -1;
  private long overloadedSinceMs;
  private long pauseMs = FIRST_PAUSE_MS;
  private long movedAtMs;
  private long fillAtMs = Long.MIN_VALUE;
  private long reviewedAtMs;
  private long nobodyWaitedAtMs;

  Balancer(Term term, Crew crew, JobRecord job) {
    onSchedule = job.traits().onSchedule();
    pairs = new Pairs(onSchedule && job.spec().settings().partialRecovery());
    weights = new long[job.spec().settings().keyGroups()];
    Arrays.fill(weights, 1);
    this.term = term;
    this.crew = crew;
    movedAtMs = term.scope().millis();
    reviewedAtMs = movedAtMs;
    nobodyWaitedAtMs = movedAtMs;
  }

  /**
   * Takes in the workers that are ready and have no part yet.
   *
   * @param withWork whether they may get key groups in the same attempt
   */
  @Nullable Wish admit(Layout layout, boolean withWork) {
    Roster roster = term.roster();
    int[] outside =
        Arrays.stream(roster.seats(s -> s == Roster.Standing.UP))
            .filter(seat -> Arrays.binarySearch(layout.seats(), seat) < 0)
            .toArray();
    int[] comers = Arrays.stream(outside).filter(seat -> crew.sessionOn(seat) != 0).toArray();
    long nowMs = term.scope().millis();
    if (comers.length == 0) {
      nobodyWaitedAtMs = nowMs;
      return null;
    }
    if (withWork && comers.length < outside.length && nowMs - nobodyWaitedAtMs < COMPANY_MS) {
      return null;
    }
    fillAtMs = nowMs;
    String reason =
        roster.member(comers[0]).id()
            + (comers.length == 1
                ? " takes part"
                : " and " + (comers.length - 1) + " more take part");
    // A worker's first attempt and its first groups each meet cold code. Where attempts are cheap,
    // two short pauses are better than one long one.
    if (!withWork || layout.seats().length < Grid.DIRECT_LIMIT) {
      return new Wish(reason);
    }
    LaneLoads loads = new LaneLoads(roster, layout, comers, crew::loadOn, pairs.copy());
    Map<Integer, Integer> moves =
        loads.fillLanesBelow(NEARLY_EMPTY, onSchedule, term.office().blocks());
    pairs = loads.pairs();
    filling = true;
    return new Wish(reason, moves, -1);
  }

  @Nullable Wish review(JobRecord job, Layout layout, Moment moment) {
    Roster roster = term.roster();
    // Loads come with heartbeats, and adding them up takes time for every key group.
    if (moment.nowMs() - reviewedAtMs < Heartbeat.intervalMs(roster.members().size()) / 2) {
      return null;
    }
    reviewedAtMs = moment.nowMs();
    LaneLoads loads = new LaneLoads(roster, layout, new int[0], crew::loadOn, pairs.copy());
    weights = loads.weights();
    if (loads.takers() == 0) {
      return null;
    }
    for (int seat : layout.seats()) {
      if (roster.member(seat).standing() == Roster.Standing.LEAVING) {
        return new Wish(roster.member(seat).id() + " is leaving", loads.emptyLeavers(), -1);
      }
    }
    boolean evenMatters =
        !job.traits().paced() || loads.meanMicrosASecond() >= FELT_MICROS_A_SECOND;
    double part = filling && evenMatters ? NEARLY_EVEN : NEARLY_EMPTY;
    filling = loads.hasLaneBelow(part);
    Map<Integer, Integer> moves = Map.of();
    if (onSchedule) {
      moves = loads.fillLanesBelow(part, true, term.office().blocks());
    } else if (filling && moment.nowMs() >= fillAtMs) {
      // No batch is late by a long pause, and each further step would throw work away.
      loads.even(0);
      moves = loads.fillLanesBelow(part, false, term.office().blocks());
      fillAtMs = moves.isEmpty() ? fillAtMs : moment.nowMs() + REFILL_PAUSE_MS;
    }
    Wish wish =
        moves.isEmpty()
            ? relieveBusiestLane(job, loads, moment)
            : new Wish("some lanes have too little work", moves, -1);
    if (wish != null) {
      pairs = loads.pairs();
    }
    return wish;
  }

  /** What each group cost at the last review, and at least 1. A lost worker no longer tells. */
  long[] weights() {
    return weights;
  }

  /** Says that an attempt moves key groups after this batch. */
  void moved(long committed) {
    movedAfter = committed;
  }

  void checkpointed(long batch) {
    if (batch >= movedAfter) {
      pairs.clear();
    }
  }

  private @Nullable Wish relieveBusiestLane(JobRecord job, LaneLoads loads, Moment moment) {
    long busiest = loads.busiestMicrosASecond();
    boolean stillOverloaded =
        overloadedLane >= 0 && loads.microsASecond(overloadedLane) >= 0.95 * busiest;
    int lane = stillOverloaded ? overloadedLane : loads.busiestLane();
    if (busiest < BUSY_MICROS_A_SECOND) {
      overloadedLane = -1;
      return null;
    }
    Map<Integer, Integer> moves =
        loads.even(job.traits().paced() ? BUSY_MICROS_A_SECOND * 2 / 3 : 0);
    double left = (double) loads.busiestMicrosASecond() / busiest;
    if (!stillOverloaded || left > (job.traits().paced() ? WORTHWHILE : WORTHWHILE_UNPACED)) {
      overloadedSinceMs = moment.nowMs();
    }
    overloadedLane = lane;
    long measuredMs = LASTING_MS + Heartbeat.intervalMs(term.roster().members().size());
    boolean lasting =
        Math.min(moment.attemptAgeMs(), moment.nowMs() - overloadedSinceMs) >= measuredMs;
    boolean urgent =
        job.traits().paced()
            && busiest >= LaneLoads.SATURATED_MICROS_A_SECOND
            && left <= WORTHWHILE_AT_ONCE;
    long restedMs = moment.nowMs() - movedAtMs;
    long dueMs = job.traits().paced() ? Math.max(pauseMs, PACED_PAUSE_MS) : pauseMs;
    if (!lasting || (!urgent && restedMs < dueMs)) {
      return null;
    }
    pauseMs =
        restedMs > 2 * LONGEST_PAUSE_MS ? FIRST_PAUSE_MS : Math.min(LONGEST_PAUSE_MS, 2 * pauseMs);
    movedAtMs = moment.nowMs();
    return new Wish("the busiest lane takes " + busiest / 10_000 + "% of a core", moves, -1);
  }
}

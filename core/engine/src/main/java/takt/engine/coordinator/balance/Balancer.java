package takt.engine.coordinator.balance;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.base.Grid;
import takt.base.Roster;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.ReadyWorkers;
import takt.engine.coordinator.job.RestartRequest;
import takt.engine.job.JobRecord;
import takt.engine.policy.BalanceTuning;
import takt.engine.policy.ModeTuning;
import takt.engine.policy.RecoveryTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.Heartbeat;
import takt.runtime.input.PartitionSet;

/**
 * Looks at a running job's workers and their load, and finds what a new attempt could improve:
 * adding a worker, removing one, or moving key groups. {@link PausePrice} says when that is worth
 * the pause.
 */
public final class Balancer {

  /**
   * When the review is made.
   *
   * @param calmMs the time since the attempt began, or ended its rebuild
   */
  public record Moment(long nowMs, long calmMs, Heartbeat.Timing timing) {
    long lastedMs(long sinceMs) {
      return Math.min(calmMs, nowMs - sinceMs);
    }
  }

  /**
   * An attempt that was asked for here, and has not committed yet.
   *
   * @param atMs by the cluster's clock
   */
  private record Asked(RestartRequest request, PausePrice.Case why, long atMs) {}

  private final LeaderTerm term;
  private final ReadyWorkers readyWorkers;
  private final boolean onSchedule;
  private final boolean paced;
  private final double leastGain;
  private final PausePrice pauses;

  /** The key groups that read the source. */
  private BitSet reading = new BitSet();

  /** Whether some lanes had far too few key groups, and do not have their share yet. */
  private boolean filling;

  private MovePartners pairs;
  private long[] weights;
  private @Nullable Asked asked;

  /**
   * The request that began this attempt, if it made sidelined workers give their key groups away.
   */
  private @Nullable RestartRequest handover;

  /** The batch that the last move followed. */
  private long movedAfter = -1;

  private int overloadedLane = -1;
  private long overloadedSinceMs;
  private long unevenSinceMs;
  private long starvedSinceMs;
  private int waiting;
  private long reviewedAtMs;
  private long measureAtMs = Long.MIN_VALUE;

  public Balancer(LeaderTerm term, ReadyWorkers readyWorkers, JobRecord job) {
    this.term = term;
    this.readyWorkers = readyWorkers;
    onSchedule = job.mode().onSchedule();
    paced = job.mode().paced();
    leastGain = ModeTuning.of(job.mode()).leastGain();
    pauses = new PausePrice(() -> onSchedule && !readyWorkers.lag().allows(Remedy.MOVE_AT_ONCE));
    pairs = new MovePartners(onSchedule && job.spec().settings().partialRecovery());
    weights = new long[job.spec().settings().keyGroups()];
    Arrays.fill(weights, 1);
    reviewedAtMs = term.scope().millis();
    unevenSinceMs = reviewedAtMs;
    starvedSinceMs = reviewedAtMs;
  }

  /** Asks to add the ready workers that have no part yet, without weighing the cost. */
  public @Nullable RestartRequest admit(AttemptLayout layout) {
    int[] comers = comers(layout, sidelined(layout));
    return comers.length == 0 ? null : new RestartRequest(arrivalOf(comers));
  }

  /**
   * Asks for a wider attempt during a fallback, whose replay can take minutes. If it will be long,
   * all workers load the job, and the replay begins anew on them if it would then end sooner.
   */
  public Optional<RestartRequest> widenReplay(
      AttemptLayout layout, long elapsedMs, int donePermille) {
    long wholeMs = donePermille == 0 ? 0 : elapsedMs * 1000 / donePermille;
    if (elapsedMs < RecoveryTuning.REPLAY_JUDGED_MS
        || wholeMs - elapsedMs < RecoveryTuning.WIDENING_GAIN_MS) {
      return Optional.empty();
    }
    long loadingMs = readyWorkers.spread().replaysLong();
    if (loadingMs < RecoveryTuning.GATHER_MS
        && Arrays.stream(term.roster().seats(standing -> standing == Roster.Standing.UP))
            .anyMatch(seat -> readyWorkers.sessionOn(seat) == 0)) {
      return Optional.empty();
    }
    int[] comers = comers(layout, sidelined(layout));
    int workers = layout.places().length;
    long anewMs = wholeMs * workers / (workers + comers.length);
    return 2 * comers.length >= workers
            && wholeMs - elapsedMs - anewMs >= RecoveryTuning.WIDENING_GAIN_MS
        ? Optional.of(new RestartRequest(arrivalOf(comers) + " in a long replay"))
        : Optional.empty();
  }

  public @Nullable RestartRequest review(AttemptLayout layout, Moment moment) {
    Roster roster = readyWorkers.pairs().roster();
    // Reviews only twice for each heartbeat, since loads change no sooner, and adding them up takes
    // time for every key group.
    if (moment.nowMs() - reviewedAtMs < Heartbeat.intervalMs(roster.members().size()) / 2) {
      return null;
    }
    reviewedAtMs = moment.nowMs();
    BitSet sidelined = sidelined(layout);
    int[] comers = comers(layout, sidelined);
    IntPredicate leavers =
        seat ->
            sidelined.get(seat)
                || term.membership().isLeaving(seat)
                || roster.member(seat).standing() != Roster.Standing.UP;
    // A job that needs the comers does not wait for a checkpoint to free their partners.
    MovePartners bound =
        comers.length > 0 && readyWorkers.lag().allows(Remedy.MOVE_AT_ONCE)
            ? pairs.unpaired()
            : pairs;
    Supplier<LaneLoads> measured =
        () ->
            new LaneLoads(roster, layout, comers, leavers, readyWorkers::loadOfPlace, bound.copy());
    LaneLoads loads = measured.get();
    weights = loads.weights();
    if (loads.takers() == 0) {
      return null;
    }
    for (int seat : layout.places()) {
      if (term.membership().isLeaving(seat)) {
        return new RestartRequest(
            roster.member(seat).id() + " is leaving", loads.emptyLeavers(), -1);
      }
    }
    RestartRequest request = sideline(layout, sidelined, loads, moment);
    if (request == null) {
      loads = loads.hasMoves() ? measured.get() : loads;
      request = fillIdleLanes(layout, comers, loads, moment);
    }
    return request != null
        ? request
        : relieveBusiestLane(layout, loads.hasMoves() ? measured.get() : loads, moment);
  }

  /**
   * What each key group cost at the last review, and at least 1. It is remembered because a lost
   * worker no longer reports.
   */
  public long[] weights() {
    return weights;
  }

  /** Whether key groups are copied to their next lanes before the pause in which they move. */
  public boolean copiesAhead() {
    return pauses.isPromised();
  }

  /** Says that the attempt ends now for the last request. */
  public void pauseBegins() {
    if (asked != null) {
      asked = new Asked(asked.request(), asked.why(), term.context().clock().millis());
    }
  }

  /** Says which partitions an attempt reads. */
  public void reads(PartitionSet partitions) {
    reading = partitions.groups(weights.length);
  }

  /** Says that an attempt goes on after this batch. */
  public void begins(RestartRequest request, long committed) {
    if (!request.moves().isEmpty()) {
      movedAfter = committed;
    }
    if (!request.equals(handover) || request.moves().isEmpty()) {
      handover = null;
    }
    if (asked != null && !asked.request().equals(request)) {
      asked = null;
    }
  }

  /**
   * Measures the pause of an attempt that was asked for here: from the request, or from when its
   * first batch was due if that is later, until that batch's commit.
   */
  public void resumed(long dueAtMs, long committedAtMs) {
    if (asked != null) {
      pauses.took(asked.why(), committedAtMs - Math.max(asked.atMs(), dueAtMs));
      asked = null;
    }
  }

  public void checkpointed(long batch) {
    if (batch >= movedAfter) {
      pairs.clear();
    }
  }

  /**
   * Passes the job's load to {@link Spread} and {@link Halves}, once the attempt has run long
   * enough to measure it.
   */
  public void measure(AttemptLayout layout, Moment moment) {
    long measuredMs =
        moment.calmMs()
            - BalanceTuning.MEASURED_MS
            - Heartbeat.intervalMs(term.roster().members().size());
    if (measuredMs >= 0 && moment.nowMs() >= measureAtMs) {
      measureAtMs = moment.nowMs() + BalanceTuning.MEASURED_MS / 2;
      BitSet holders = layout.holders();
      readyWorkers.halves().review(holders, readyWorkers.spread().review(holders, measuredMs));
    }
  }

  private long bytesInPause(LaneLoads loads) {
    return copiesAhead() ? 0 : loads.movedBytes();
  }

  private BitSet sidelined(AttemptLayout layout) {
    return readyWorkers.sidelined(layout.holders());
  }

  private int[] comers(AttemptLayout layout, BitSet sidelined) {
    return Arrays.stream(term.roster().seats(s -> s == Roster.Standing.UP))
        .filter(seat -> !sidelined.get(seat))
        .filter(
            seat ->
                Arrays.binarySearch(layout.places(), seat) < 0 && readyWorkers.sessionOn(seat) != 0)
        .toArray();
  }

  private String arrivalOf(int[] comers) {
    return named(comers, " takes", " take") + " part";
  }

  private String named(int[] seats, String singular, String plural) {
    return term.roster().member(seats[0]).id()
        + (seats.length == 1 ? singular : " and " + (seats.length - 1) + " more" + plural);
  }

  /**
   * Asks to remove sidelined workers. That takes two attempts: they hand their key groups over in
   * the first, and have no part in the second. The cost of the second is not weighed again.
   */
  private @Nullable RestartRequest sideline(
      AttemptLayout layout, BitSet sidelined, LaneLoads loads, Moment moment) {
    int[] seats = Arrays.stream(layout.places()).filter(sidelined::get).toArray();
    if (seats.length == 0) {
      starvedSinceMs = moment.nowMs();
      return null;
    }
    BitSet holders = layout.holders();
    boolean starved =
        Arrays.stream(seats)
            .allMatch(
                StarvedWorkers.of(term.roster(), term.context().heartbeatTable(), holders)::get);
    String reason = named(seats, " is", " are") + (starved ? " short of CPU time" : " not needed");
    if (handover != null && Arrays.stream(seats).anyMatch(seat -> !holders.get(seat))) {
      return new RestartRequest(reason);
    }
    int stolen =
        Arrays.stream(seats)
            .map(seat -> term.context().heartbeatTable().stolenPercent(term.roster().member(seat)))
            .max()
            .orElseThrow();
    // The slowest worker sets the pace, so the gain is its stolen share. For a job that is on time
    // a tenth of that counts, since it gains only a little latency.
    double gain =
        starved ? stolen / (pauses.isPromised() ? 1000.0 : 100.0) : BalanceTuning.NARROWING_GAIN;
    // Without its second copy any fault makes batches late, so that is worth a few late ones now.
    boolean freesHalf =
        !starved
            && (layout.pairing() == null || 3 * seats.length >= layout.places().length)
            && readyWorkers.obstacle(holders).isEmpty();
    long lastedMs = moment.lastedMs(starvedSinceMs);
    if (starved && lastedMs < BalanceTuning.LASTING_MS) {
      return null;
    }
    loads.emptyLeavers();
    PausePrice.Case why =
        new PausePrice.Case(
            freesHalf ? 1 : gain, lastedMs, layout.places().length, bytesInPause(loads), freesHalf);
    handover = ask(reason, loads, why, moment);
    return handover;
  }

  private @Nullable RestartRequest fillIdleLanes(
      AttemptLayout layout, int[] comers, LaneLoads loads, Moment moment) {
    boolean evenMatters = !paced || loads.meanMicrosASecond() >= BalanceTuning.FELT_MICROS_A_SECOND;
    double part = filling && evenMatters ? BalanceTuning.NEARLY_EVEN : BalanceTuning.NEARLY_EMPTY;
    int workers = layout.places().length + comers.length;
    double gain = Math.max(loads.idleShare(part), (double) comers.length / workers);
    filling = gain > 0;
    if (!filling || comers.length > waiting) {
      unevenSinceMs = moment.nowMs();
    }
    waiting = comers.length;
    long lastedMs = moment.lastedMs(unevenSinceMs);
    boolean urgent = readyWorkers.spread().needsMemory();
    boolean behind = readyWorkers.lag().allows(Remedy.MOVE_AT_ONCE);
    boolean mayLackLinks =
        Arrays.stream(comers)
            .anyMatch(
                seat ->
                    !behind || term.membership().hasArrivedWithin(seat, BalanceTuning.LINKS_MS));
    if (!filling
        || (mayLackLinks && lastedMs < BalanceTuning.LINKS_MS)
        || !pauses.isWorthIt(
            new PausePrice.Case(gain, lastedMs, workers, 0, urgent), moment.timing())) {
      return null;
    }
    // A worker meets cold code in its first attempt, and again with its first key groups. On few
    // workers attempts are cheap, so it joins without any, and gets them in a second short pause.
    if (comers.length == 0 || workers > Grid.DIRECT_LIMIT || behind) {
      if (!onSchedule) {
        // Evens out fully in one step. Without a schedule a long pause makes no batch late, and
        // each further attempt would throw work away.
        loads.even(0);
      }

      loads.fillLanesBelow(part, reading, term.context().blocks()::holders);
    }
    if (comers.length == 0 && !loads.hasMoves()) {
      return null;
    }
    String reason = comers.length > 0 ? arrivalOf(comers) : "some lanes have too little work";
    return ask(
        reason,
        loads,
        new PausePrice.Case(gain, lastedMs, workers, bytesInPause(loads), urgent),
        moment);
  }

  private @Nullable RestartRequest relieveBusiestLane(
      AttemptLayout layout, LaneLoads loads, Moment moment) {
    long busiest = loads.busiestMicrosASecond();
    if (busiest < BalanceTuning.BUSY_MICROS_A_SECOND
        || readyWorkers.cold().has(layout.placeOfLane(loads.busiestLane()))) {
      overloadedLane = -1;
      return null;
    }
    boolean stillOverloaded =
        overloadedLane >= 0 && loads.microsASecond(overloadedLane) >= 0.95 * busiest;
    overloadedLane = stillOverloaded ? overloadedLane : loads.busiestLane();
    loads.even(paced ? BalanceTuning.BUSY_MICROS_A_SECOND * 2 / 3 : 0);
    double gain = 1 - (double) loads.busiestMicrosASecond() / busiest;
    if (!stillOverloaded || gain < leastGain) {
      overloadedSinceMs = moment.nowMs();
    }
    long lastedMs = moment.lastedMs(overloadedSinceMs);
    if (lastedMs
        < BalanceTuning.LASTING_MS + Heartbeat.intervalMs(term.roster().members().size())) {
      return null;
    }
    boolean saturated = busiest >= BalanceTuning.SATURATED_MICROS_A_SECOND;
    return ask(
        "the busiest lane takes " + busiest / 10_000 + "% of a core",
        loads,
        new PausePrice.Case(gain, lastedMs, layout.places().length, bytesInPause(loads), saturated),
        moment);
  }

  /** Asks for the planned moves, if they are worth their pause. */
  private @Nullable RestartRequest ask(
      String reason, LaneLoads loads, PausePrice.Case why, Moment moment) {
    if (!pauses.isWorthIt(why, moment.timing())) {
      return null;
    }
    RestartRequest request = new RestartRequest(reason, loads.moves(), -1);
    pairs = loads.pairs();
    asked = new Asked(request, why, term.context().clock().millis());
    return request;
  }
}

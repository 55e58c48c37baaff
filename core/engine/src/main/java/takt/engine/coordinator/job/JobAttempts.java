package takt.engine.coordinator.job;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.recovery.CheckpointFallback;
import takt.engine.coordinator.recovery.FencedJob;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.meta.Protection;
import takt.engine.meta.Scope;
import takt.engine.protocol.Control;

/** A job's attempts that run, and the last one that ran, which the next one goes on from. */
final class JobAttempts {
  private final LeaderTerm term;
  private final Scope scope;
  private final ReadyWorkers readyWorkers;
  private final AttemptOwner owner;
  private final Twins twins;

  private @Nullable AttemptSupervisor first;
  private @Nullable AttemptSupervisor previous;

  /**
   * Attempts below this fence that do not run have committed nothing after {@link #overThrough}.
   */
  private Fence overBelow = Fence.NONE;

  private long overThrough;

  JobAttempts(
      LeaderTerm term,
      Scope scope,
      ReadyWorkers readyWorkers,
      AttemptOwner owner,
      CheckpointFallback fallback) {
    this.term = term;
    this.scope = scope;
    this.readyWorkers = readyWorkers;
    this.owner = owner;
    twins = new Twins(term, scope, readyWorkers, owner, fallback);
  }

  @Nullable AttemptSupervisor first() {
    return first;
  }

  /**
   * The second twin comes first, so that if both have lost a worker, it is dropped before it could
   * be promoted.
   */
  List<AttemptSupervisor> running() {
    return Stream.of(twins.second(), first).filter(Objects::nonNull).toList();
  }

  void forEach(Consumer<AttemptSupervisor> action) {
    for (AttemptSupervisor one : running()) {
      if (one == first || one == twins.second()) {
        scope.run(() -> action.accept(one));
      }
    }
  }

  boolean hasTwin() {
    return twins.second() != null;
  }

  boolean hasPrevious() {
    return previous != null;
  }

  boolean anyHasRun() {
    return previous != null || (first != null && first.hasRun());
  }

  /** A new leader knows no attempt yet, and goes by what the worker says it holds. */
  boolean mayNeed(int seat) {
    if (first != null) {
      return running().stream().anyMatch(one -> one.mayNeed(seat));
    }
    return previous != null
        || !readyWorkers.attemptOn(seat).equals(Fence.NONE)
        || readyWorkers.loadOn(seat).groups().length > 0;
  }

  boolean isLoadingTwinOn(int seat) {
    return twins.isLoadingOn(seat);
  }

  boolean mayRearrange() {
    return first != null && twins.mayRearrange(first);
  }

  ClusterView.Job clusterView(String waitingFor) {
    JobRecord job = owner.record();
    AttemptSupervisor second = twins.second();
    ClusterView.Job view =
        first != null
            ? first.clusterView(
                job,
                waitingFor,
                second == null ? 0 : second.seats().cardinality(),
                twins.isInStep())
            : new ClusterView.Job(job, waitingFor, "", 0, 0, 0, -1, 0, false, List.of(), null);
    return job.state() == JobState.RUNNING ? view.with(protection(view)) : view;
  }

  private Protection protection(ClusterView.Job view) {
    AttemptSupervisor lead = first;
    AttemptSupervisor second = twins.second();
    // Twins that are late together still hide each other's failures.
    if (view.twinInStep()
        || (lead != null && second != null && lead.isLive() && second.isLevelWith(lead))) {
      return Protection.WHOLE;
    }
    String why =
        lead == null || !lead.isLive()
            ? "it commits no batch at present"
            : view.twinWorkers() > 0
                ? "its second copy is not whole and in step yet"
                : lead.lagMs() > 0
                    ? "it is behind, and a second copy would add to that"
                    : "its second copy is being set up";
    return readyWorkers
        .obstacle(lead == null ? new BitSet() : lead.lastHolders())
        .orElse(Protection.missing(why));
  }

  /** Takes over those that the record names, from an earlier leader. */
  void adopt() {
    AttemptSupervisor adopted = newFirst(readyWorkers.sessions());
    twins.adopt(owner.record());
    adopted.adopt(new RestartRequest("epoch " + term.epoch() + " takes the job on"));
  }

  void start(FencedJob fenced, RestartRequest why) {
    Map<Integer, Long> sessions = readyWorkers.sessions();
    if (previous != null) {
      previous = twins.lastToCommit(previous, fenced.head());
      twins.reviewHalted(previous);
      twins.reservedBeside(previous).stream().forEach(sessions::remove);
    }
    newFirst(sessions).recover(fenced, why);
  }

  private AttemptSupervisor newFirst(Map<Integer, Long> sessions) {
    overBelow = owner.record().fence();
    overThrough = Long.MIN_VALUE;
    first =
        new AttemptSupervisor(
            term, scope.child(), owner, readyWorkers, owner.record(), sessions, previous);
    return first;
  }

  /**
   * Passes a heartbeat on, and stops an earlier attempt that the worker still runs. It may not get
   * a new one for long, and would go on asking its former peers for frames.
   */
  void heard(int seat) {
    forEach(one -> one.heard(seat));
    Fence its = readyWorkers.attemptOn(seat);
    if (first != null
        && first.hasPassed(overThrough)
        && !its.equals(Fence.NONE)
        && its.isBelow(overBelow)
        && !mayNeed(seat)
        && !twins.keepsStateOn(seat)) {
      long batch = first.committed();
      term.send(
          seat,
          new Control.Stop(
              owner.record().id(), overBelow, batch, batch, first.fence(), false, 0, 0));
    }
  }

  void heard(Control.Halted answer) {
    twins.heard(answer);
  }

  /** Ends one attempt if its twin can go on alone, and returns whether it can. */
  boolean goOnWithout(AttemptSupervisor which, RestartRequest why) {
    if (which == twins.second()) {
      twins.drop(why);
    } else if (twins.mayTakeOver(which)) {
      first = twins.promote(which, why);
      overThrough = Long.MAX_VALUE;
    } else {
      return false;
    }
    return true;
  }

  void endAll() {
    twins.drop(new RestartRequest("the first twin ends"));
    if (first != null) {
      first.close();
      previous = first.hasRun() ? first : previous;
      first = null;
    }
  }

  /** The workers no longer have the state that it left. */
  void forgetPrevious() {
    previous = null;
  }

  /**
   * Judges the job's lag, which is that of its foremost attempt, and then the twins. Returns
   * whether any attempt runs.
   */
  boolean review(boolean cold) {
    List<AttemptSupervisor> all = running();
    all.stream()
        .filter(AttemptSupervisor::knowsItsStart)
        .min(Comparator.comparingLong(AttemptSupervisor::lagMs))
        .ifPresent(
            ahead ->
                readyWorkers
                    .lag()
                    .review(
                        scope.millis(), ahead.lagMs(), ahead.committed(), ahead.isLive(), cold));
    if (first == null) {
      return false;
    }
    twins.review(first);
    return true;
  }

  /**
   * Updates the twins' fences in the record, after one has ended or for one that is to start. The
   * first twin goes on meanwhile.
   *
   * @param over hears the committed batch once the record is stored, before anything follows from
   *     it
   * @param done called last
   * @return whether a write has begun
   */
  boolean maybeRenameTwins(JobEntry entry, LongConsumer over, Runnable done) {
    AttemptSupervisor lead = Objects.requireNonNull(first);
    AttemptSupervisor second = twins.second();
    JobRecord before = entry.record();
    JobRecord named = before.withAttempts(lead.fence(), second == null ? null : second.fence());
    boolean starts =
        named.equals(before)
            && (lead.hasPassed(overThrough) || lead.awaitsClock())
            && !twins.team(before, lead).isEmpty();
    if (named.equals(before) && !starts) {
      return false;
    }

    entry.store(
        starts ? before.withAttempts(lead.fence(), entry.newFence()) : named,
        () ->
            entry.readHead(
                before,
                (head, headVersion) -> {
                  over.accept(head.committed());
                  if (!starts && lead == first) {
                    overBelow = entry.newFence();
                    overThrough = head.committed();
                    twins.reviewHalted(lead);
                  } else if (lead == first) {
                    twins.start(
                        entry.record(), entry.version(), head, headVersion, entry.spent(), lead);
                  }
                  done.run();
                }));
    return true;
  }
}

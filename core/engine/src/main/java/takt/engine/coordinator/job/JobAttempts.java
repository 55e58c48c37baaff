package takt.engine.coordinator.job;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.recovery.FencedJob;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.meta.Protection;
import takt.engine.meta.Scope;
import takt.engine.migrations.Twins;
import takt.engine.protocol.Control;

/** A job's attempt that runs, and the last one that ran, which the next one goes on from. */
final class JobAttempts {
  private final LeaderTerm term;
  private final Scope scope;
  private final ReadyWorkers readyWorkers;
  private final AttemptOwner owner;

  private @Nullable AttemptSupervisor current;
  private @Nullable AttemptSupervisor previous;

  JobAttempts(LeaderTerm term, Scope scope, ReadyWorkers readyWorkers, AttemptOwner owner) {
    this.term = term;
    this.scope = scope;
    this.readyWorkers = readyWorkers;
    this.owner = owner;
  }

  @Nullable AttemptSupervisor current() {
    return current;
  }

  void ifRunning(Consumer<AttemptSupervisor> action) {
    AttemptSupervisor now = current;
    if (now != null) {
      scope.run(() -> action.accept(now));
    }
  }

  boolean hasPrevious() {
    return previous != null;
  }

  boolean anyHasRun() {
    return previous != null || (current != null && current.hasRun());
  }

  /** A new leader knows no attempt yet, and goes by what the worker says it holds. */
  boolean mayNeed(int seat) {
    if (current != null) {
      return current.mayNeed(seat);
    }
    return previous != null
        || !readyWorkers.attemptOn(seat).equals(Fence.NONE)
        || readyWorkers.loadOn(seat).groups().length > 0;
  }

  ClusterView.Job clusterView(String waitingFor) {
    JobRecord job = owner.record();
    ClusterView.Job view =
        current != null
            ? current.clusterView(job, waitingFor)
            : new ClusterView.Job(job, waitingFor, "", 0, 0, 0, -1, 0, false, List.of(), null);
    return job.state() == JobState.RUNNING ? view.with(protection(view)) : view;
  }

  private Protection protection(ClusterView.Job view) {
    // Partners that are late together still hide each other's failures.
    if (current != null && current.isLive() && current.isWhole()) {
      return Protection.WHOLE;
    }
    String why =
        current == null || !current.isLive()
            ? "it commits no batch at present"
            : view.twinWorkers() > 0
                ? "its second copy is not whole and in step yet"
                : current.lagMs() > 0
                    ? "it is behind, and a second copy would add to that"
                    : "its second copy is being set up";
    return readyWorkers
        .obstacle(current == null ? new BitSet() : current.lastHolders())
        .orElse(Protection.missing(why));
  }

  /** Takes over the one that the record names, from an earlier leader. */
  void adopt() {
    RestartRequest otherwise = new RestartRequest("epoch " + term.epoch() + " takes the job on");
    if (Twins.areIn(owner.record())) {
      owner.restart(otherwise);
    } else {
      begin().adopt(otherwise);
    }
  }

  void start(FencedJob fenced, RestartRequest why) {
    begin().recover(fenced, why);
  }

  private AttemptSupervisor begin() {
    current =
        new AttemptSupervisor(
            term,
            scope.child(),
            owner,
            readyWorkers,
            owner.record(),
            readyWorkers.sessions(),
            previous);
    return current;
  }

  /**
   * Passes a heartbeat on, and stops an earlier attempt that the worker still runs. It may not get
   * a new one for long, and would go on asking its former peers for frames.
   */
  void heard(int seat) {
    ifRunning(one -> one.heard(seat));
    Fence its = readyWorkers.attemptOn(seat);
    if (current != null
        && current.hasCommitted()
        && !its.equals(Fence.NONE)
        && its.isBelow(current.fence())
        && !mayNeed(seat)) {
      long batch = current.committed();
      term.send(
          seat,
          new Control.Stop(
              owner.record().id(), current.fence(), batch, batch, current.fence(), false, 0, 0));
    }
  }

  void end() {
    if (current != null) {
      current.close();
      previous = current.hasRun() ? current : previous;
      current = null;
    }
  }

  /** The workers no longer have the state that it left. */
  void forgetPrevious() {
    previous = null;
  }

  /** Judges the job's lag, and returns whether an attempt runs. */
  boolean review(boolean cold) {
    if (current != null && current.knowsItsStart()) {
      readyWorkers
          .lag()
          .review(scope.millis(), current.lagMs(), current.committed(), current.isLive(), cold);
    }
    return current != null;
  }
}

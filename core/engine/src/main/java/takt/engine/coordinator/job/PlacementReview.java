package takt.engine.coordinator.job;

import org.jspecify.annotations.Nullable;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.balance.Balancer;
import takt.engine.coordinator.job.AttemptPhase.Running;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.policy.BalanceTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.Heartbeat;

/** Shows a running attempt to the {@link Balancer}, and has it replaced by a better placed one. */
final class PlacementReview {
  private final LeaderTerm term;
  private final AttemptOwner owner;
  private final ReadyWorkers readyWorkers;
  private final JobRecord job;
  private final Balancer balancer;
  private final NextCommit nextCommit;
  private @Nullable PlannedMove move;

  PlacementReview(
      LeaderTerm term,
      AttemptOwner owner,
      ReadyWorkers readyWorkers,
      JobRecord job,
      Balancer balancer,
      NextCommit nextCommit) {
    this.nextCommit = nextCommit;
    this.term = term;
    this.owner = owner;
    this.readyWorkers = readyWorkers;
    this.job = job;
    this.balancer = balancer;
  }

  /** Returns whether a move has waited only for this answer. */
  boolean completesMove(CopyAhead.Ready answer) {
    if (move == null) {
      return false;
    }
    move.heard(answer);
    return move.isDue();
  }

  /**
   * @param mayMove false while a new attempt would undo other work
   */
  void review(Running running, boolean mayMove) {
    AttemptLayout layout = running.started().layout();
    Heartbeat.Commits latest = running.commits();
    long nowMs = term.scope().millis();
    long calmMs = running.calmMs(nowMs);
    if (!latest.checkpointLost()) {
      readyWorkers.spread().replayIsOver();
    } else if (latest.rebuilding()) {
      balancer.widenReplay(layout, calmMs, latest.replayedPermille()).ifPresent(owner::restart);
    }
    if (latest.rebuilding() || job.state() != JobState.RUNNING || calmMs < BalanceTuning.CALM_MS) {
      return;
    }
    Heartbeat.Timing timing = latest.timing();
    if (!isStuck(running)) {
      balancer.measure(layout, new Balancer.Moment(nowMs, calmMs, timing));
      readyWorkers.memory().measure(layout.holders());
    }
    if (!mayMove || !owner.mayRearrange()) {
      return;
    }
    RestartRequest request = null;
    if (move != null && !move.hasItsTakers(readyWorkers)) {
      move = null;
    }
    if (move != null) {
      request = move.request();
    } else if (!isStuck(running)) {
      request = balancer.review(layout, new Balancer.Moment(nowMs, calmMs, timing));
    } else if (calmMs >= BalanceTuning.CALM_MS + running.rebuildMs()) {
      // Heavy batches make a rebuild long, and the first commit too. A new attempt would discard
      // them, so they get as long as the rebuild took.
      request = balancer.admit(layout);
    }
    if (request != null) {
      replaceOnceCopied(layout, request);
    }
  }

  private void replaceOnceCopied(AttemptLayout layout, RestartRequest request) {
    if (move == null) {
      move = new PlannedMove(term, job, layout, request);
    }
    if (!move.isDue() && balancer.copiesAhead()) {
      move.sendOrders(readyWorkers);
    } else if (nextCommit.isNow()) {
      balancer.pauseBegins();
      owner.replace(job.fence(), request);
    }
  }

  /**
   * Whether the attempt has committed nothing, although it should have. A move would not help it,
   * and would restart the search for the cause. Adding a worker may, since that one may be what it
   * lacks.
   */
  private boolean isStuck(Running running) {
    return !running.hasOwnBatches()
        && (!job.mode().paced()
            || job.closesAtMs(running.committed() + 1) + BalanceTuning.CALM_MS
                < term.context().clock().millis());
  }
}

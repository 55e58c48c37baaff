package takt.engine.coordinator.job;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.MessageCodec;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.balance.Balancer;
import takt.engine.coordinator.job.AttemptPhase.Adopting;
import takt.engine.coordinator.job.AttemptPhase.Recovering;
import takt.engine.coordinator.job.AttemptPhase.Running;
import takt.engine.coordinator.job.AttemptPhase.Starting;
import takt.engine.coordinator.job.AttemptPhase.UnderWay;
import takt.engine.coordinator.membership.DiskRoomWatch;
import takt.engine.coordinator.recovery.CheckpointFallback;
import takt.engine.coordinator.recovery.FencedJob;
import takt.engine.coordinator.recovery.Recovery;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.meta.Scope;
import takt.engine.policy.BalanceTuning;
import takt.engine.policy.FailureTuning;
import takt.engine.policy.Intervals;
import takt.engine.policy.LagTuning;
import takt.engine.policy.RecoveryTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.Control;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.Heartbeat;
import takt.store.TrimMarks;

/**
 * The coordinator's side of one attempt. It runs the {@link Recovery}, starts the workers, keeps
 * sending them plans, and watches for a reason to end the attempt.
 */
public final class AttemptSupervisor {
  private final LeaderTerm term;
  private final Scope scope;
  private final AttemptOwner owner;
  private final ReadyWorkers readyWorkers;

  /**
   * As it was at the attempt's start. Its code and outputs may be outdated; the owner's are not.
   */
  private final JobRecord job;

  private final Map<Integer, Long> sessions;

  private final Balancer balancer;
  private AttemptPhase phase = new Adopting();
  private @Nullable CheckpointFallback fallback;
  private List<TrimMarks.Spent> spent = List.of();
  private Recovery.@Nullable Earlier earlier;
  private @Nullable PlannedMove move;
  private long startedAfter;
  private long checkpointed;

  private long plannedAtMs;
  private long resendAtMs;
  private boolean second;

  /**
   * Attempts below this fence are over, and have committed no batch after {@link #othersThrough}.
   */
  private Fence othersBelow;

  private long othersThrough = Long.MAX_VALUE;
  private boolean ending;

  /** Whether the job's code has thrown, so that this attempt only waits to be replaced. */
  private boolean isHeld;

  AttemptSupervisor(
      LeaderTerm term,
      Scope scope,
      AttemptOwner owner,
      ReadyWorkers readyWorkers,
      JobRecord job,
      @Nullable AttemptSupervisor previous) {
    this(term, scope, owner, readyWorkers, job, readyWorkers.sessions(), previous);
  }

  private AttemptSupervisor(
      LeaderTerm term,
      Scope scope,
      AttemptOwner owner,
      ReadyWorkers readyWorkers,
      JobRecord job,
      Map<Integer, Long> sessions,
      @Nullable AttemptSupervisor previous) {
    this.term = term;
    this.scope = scope;
    this.owner = owner;
    this.readyWorkers = readyWorkers;
    this.job = job;
    this.sessions = sessions;
    othersBelow = job.fence();
    earlier = previous == null ? null : previous.earlier;
    balancer = previous == null ? new Balancer(term, readyWorkers, job) : previous.balancer;
    balancer.reads(job.partitionSet());
    scope.every(Intervals.REVIEW_MS, this::review);
  }

  /** For the second twin that a record names, on some of the workers. */
  static AttemptSupervisor second(
      LeaderTerm term,
      Scope scope,
      AttemptOwner owner,
      ReadyWorkers readyWorkers,
      JobRecord record,
      Map<Integer, Long> sessions,
      @Nullable AttemptSupervisor first) {
    AttemptSupervisor made =
        new AttemptSupervisor(term, scope, owner, readyWorkers, record.asTwin(), sessions, null);
    made.second = true;
    if (first != null) {
      made.balancer.learnFrom(first.balancer);
    }
    return made;
  }

  /** Starts a new attempt. */
  void recover(FencedJob fenced, RestartRequest request) {
    checkpointed = fenced.head().checkpoint().batch();
    fallback = fenced.fallback();
    spent = fenced.spent();
    balancer.begins(request, fenced.head().committed());
    GroupPlanner planner = plannerFrom(fenced.head().committed());
    Recovery recovery =
        new Recovery(
            term,
            scope,
            fenced,
            request,
            balancer.weights(),
            second ? holders -> new BitSet() : readyWorkers::sidelined,
            sessions,
            earlier,
            planner.plan(),
            (layout, starts) -> start(new StartedAttempt(layout, starts, planner, scope.millis())));
    phase = new Recovering(recovery);
  }

  /**
   * Takes over the attempt that an earlier leader started, if all its workers still run it, so that
   * a takeover does not pause the job.
   *
   * @param otherwise the reason for a new attempt if they don't
   */
  void adopt(RestartRequest otherwise) {
    for (int seat : sessions.keySet()) {
      if (runs(seat) && requireNonNull(readyWorkers.stateOn(seat)).committer() != null) {
        term.send(seat, new Control.LayoutAsked(term.epoch(), job.id()));
        scope.after(
            RecoveryTuning.ADOPT_MS,
            () -> {
              if (phase instanceof Adopting) {
                owner.replace(this, otherwise);
              }
            });
        return;
      }
    }
    owner.replace(this, otherwise);
  }

  void layoutIs(Control.LayoutIs answer) {
    if (!(phase instanceof Adopting) || !answer.fence().equals(job.fence())) {
      return;
    }
    AttemptLayout layout = MessageCodec.unpack(AttemptLayout.class, answer.layout());
    OptionalInt missing =
        Arrays.stream(layout.seats())
            .filter(seat -> !sessions.containsKey(seat) || !runs(seat))
            .findFirst();
    if (missing.isPresent()) {
      restartWithout(missing.getAsInt());
      return;
    }
    Heartbeat.Job root = requireNonNull(readyWorkers.stateOn(layout.seats()[layout.committer()]));
    Heartbeat.Commits latest = requireNonNull(root.committer());
    if (job.state() == JobState.RUNNING
        && term.room().pausesJobs() != (root.plannedThrough() <= latest.committed())) {
      owner.restart(DiskRoomWatch.request(term.room().pausesJobs()));
      return;
    }
    checkpointed = latest.checkpointed();
    StartedAttempt adopted =
        new StartedAttempt(layout, Map.of(), plannerFrom(latest.committed()), scope.millis());
    start(adopted);
    adopted.sendPlan(term);
    event(
        ClusterView.Kind.RECOVERY,
        "epoch " + term.epoch() + " takes over attempt " + job.fence() + " as it runs");
  }

  /** What the attempt waits for, if it does not commit and no worker says why. */
  WaitCause cause() {
    if (!(phase instanceof Running running)) {
      return new WaitCause(
          phase instanceof Recovering now ? now.recovery().waitingFor() : "the workers to start",
          WaitCause.CHECK_WORKERS);
    }
    WaitCause cause = WaitCause.of(job, running.commits(), ending);
    return term.roster().lacksSecondHost() ? cause.onOneHost() : cause;
  }

  /**
   * @param now the job's current record, which a live upgrade changes while the attempt goes on
   */
  ClusterView.Job clusterView(
      JobRecord now, String waitingFor, int twinWorkers, boolean twinInStep) {
    if (!(phase instanceof UnderWay underWay)) {
      return new ClusterView.Job(now, waitingFor, "", sessions.size(), 0, 0, -1, 0, false);
    }
    return underWay.started().clusterView(term, now, waitingFor, twinWorkers, twinInStep);
  }

  void tellCommitter(Record message) {
    if (phase instanceof UnderWay now) {
      term.send(now.started().committerSeat(), message);
    }
  }

  /** Whether this attempt or an earlier one got under way. */
  boolean hasRun() {
    return earlier != null;
  }

  /** Whether it is on time, and past its first batches. */
  public boolean isOnTime() {
    return phase instanceof Running now
        && scope.millis() - now.started().sinceMs() >= 2 * BalanceTuning.CALM_MS
        && committed() > startedAfter
        && lagMs() == 0;
  }

  /** Whether the checkpoint is lost, and the next does not count yet. */
  public boolean lacksCheckpoint() {
    return phase instanceof Running now && now.commits().checkpointLost();
  }

  public Fence fence() {
    return job.fence();
  }

  /** Whether it has run batches of its own, and is on time or nearly so. */
  public boolean isInStep() {
    return isLive() && lagMs() < LagTuning.BEHIND_MS;
  }

  /** Whether it commits batches of its own. */
  boolean isLive() {
    return hasOwnBatches() && !isHeld;
  }

  /** Whether it has run about as far as its twin, even if both are late. */
  boolean isLevelWith(AttemptSupervisor twin) {
    long behindMs = (twin.committed() - committed()) * job.spec().settings().intervalMs();
    return isLive() && behindMs < LagTuning.BEHIND_MS;
  }

  /** Whether it is a second twin that still loads its state, and so delays nobody. */
  boolean isLoadingTwin() {
    return second && !hasOwnBatches();
  }

  private boolean hasOwnBatches() {
    return committed() > startedAfter && !ending;
  }

  long committed() {
    return phase instanceof Running now ? now.commits().committed() : startedAfter;
  }

  /** False only while it is being adopted. */
  boolean knowsItsStart() {
    return !(phase instanceof Adopting);
  }

  /** By its committer's last heartbeat, and before the first by the log's head at its start. */
  long lagMs() {
    return phase instanceof Running now
        ? now.commits().timing().lagMs()
        : job.lagMs(startedAfter, term.context().clock().millis());
  }

  BitSet holders() {
    return phase instanceof UnderWay now ? now.started().layout().holders() : new BitSet();
  }

  public BitSet seats() {
    BitSet seats = new BitSet();
    if (phase instanceof UnderWay now) {
      Arrays.stream(now.started().layout().seats()).forEach(seats::set);
    }
    return seats;
  }

  void becomeFirst() {
    second = false;
    othersThrough = Long.MAX_VALUE;
  }

  /**
   * Hears that its twin has been fenced.
   *
   * @param above a fence that is higher than that twin's
   * @param committed the last committed batch at that time
   */
  void outlives(Fence above, long committed) {
    othersBelow = above;
    othersThrough = committed;
  }

  /** Whether it has committed since all others were fenced, so that their state is of no use. */
  boolean hasOutlivedOthers() {
    return !second && phase instanceof Running && committed() > othersThrough;
  }

  boolean mayNeed(int seat) {
    return phase instanceof UnderWay now
        ? Arrays.binarySearch(now.started().layout().seats(), seat) >= 0
        : !second || sessions.containsKey(seat);
  }

  /** Whether one of its workers wants to leave. */
  boolean hasLeaver() {
    return seats().stream().anyMatch(term.membership()::isLeaving);
  }

  void close() {
    scope.close();
  }

  void stopped(Control.Stopped answer) {
    if (phase instanceof Recovering now) {
      now.recovery().stopped(answer);
    }
  }

  void heard(CopyAhead.Ready answer) {
    if (move != null) {
      move.heard(answer);
      if (move.isDue()) {
        review();
      }
    }
  }

  void rosterChanged() {
    sessions.keySet().stream().filter(this::isLost).findFirst().ifPresent(this::restartWithout);
  }

  void heard(int seat) {
    if (isLost(seat)) {
      restartWithout(seat);
      return;
    }
    Heartbeat.Job state = readyWorkers.stateOn(seat);
    if (state == null) {
      return;
    }
    if (state.trouble() != null && state.trouble().fence().equals(job.fence())) {
      troubled(state.trouble());
    } else if (phase instanceof UnderWay underWay && state.started().equals(job.fence())) {
      StartedAttempt now = underWay.started();
      boolean replanned = state.committer() != null && committerSays(now, state.committer());
      if (!replanned
          && scope.isOpen()
          && state.plannedThrough() < now.planner().plan().throughBatch()) {
        term.send(seat, now.planner().plan());
        if (scope.millis() - plannedAtMs > FailureTuning.HEARD_WITHIN_MS) {
          term.membership().doubt(seat);
        }
      }
    } else if (!mayNeed(seat)
        && !state.started().equals(Fence.NONE)
        && state.started().isBelow(othersBelow)) {
      dismiss(seat);
    }
  }

  /**
   * Stops an earlier attempt that a returned worker still runs. The worker may not get a new one
   * for long, and would go on asking its former peers for frames. Its state is of no use once this
   * attempt has committed.
   */
  private void dismiss(int seat) {
    if (hasOutlivedOthers()) {
      term.send(seat, new Control.Stop(job.id(), othersBelow, committed(), job.fence()));
    }
  }

  private boolean runs(int seat) {
    Heartbeat.Job state = readyWorkers.stateOn(seat);
    return state != null && state.started().equals(job.fence());
  }

  private GroupPlanner plannerFrom(long committed) {
    startedAfter = committed;
    othersThrough = committed;
    return new GroupPlanner(
        term.epoch(),
        job,
        committed,
        term.context().clock(),
        term.room().pausesJobs(),
        second ? Long.MAX_VALUE : owner.held().runsThrough(committed),
        term.room()::tailBytes);
  }

  private boolean isLost(int seat) {
    Long session = sessions.get(seat);
    return session != null && mayNeed(seat) && session != readyWorkers.sessionOn(seat);
  }

  private void restartWithout(int seat) {
    owner.replace(this, new RestartRequest(term.roster().member(seat).id() + " is lost"));
  }

  private void start(StartedAttempt started) {
    phase = new Starting(started);
    earlier = new Recovery.Earlier(job.fence(), started.layout());
    started.starts().forEach(term::send);
    new TrimMarkSender(term, scope, job.id(), this::mayNeed).start(spent);
    resendAtMs = scope.millis() + Recovery.resendMs(sessions.size());
  }

  private void troubled(Heartbeat.Trouble trouble) {
    if (second && trouble.inputLost()) {
      owner.replace(this, new RestartRequest("the twin's input is gone: " + trouble.message()));
    } else if (trouble.fatal()) {
      if (fallback == null || !fallback.excuses(trouble.message())) {
        owner.fail(trouble.message());
      }
    } else if (trouble.held() != null) {
      owner.held().threw(trouble.held(), trouble.message());
      if (!isHeld) {
        isHeld = true;
        tryAgain(owner.held().takePauseMs(), trouble);
      }
    } else {
      tryAgain(RecoveryTuning.RETRY_SOURCE_MS, trouble);
    }
  }

  private void tryAgain(long afterMs, Heartbeat.Trouble trouble) {
    RestartRequest why =
        new RestartRequest("a batch failed, and is tried again: " + trouble.message());
    scope.after(afterMs, () -> owner.replace(this, why));
  }

  /** Returns whether a new plan has gone out. */
  private boolean committerSays(StartedAttempt now, Heartbeat.Commits latest) {
    long rebuildMs = 0;
    if (phase instanceof Running before) {
      rebuildMs = before.rebuildMs();
      if (before.commits().rebuilding() && !latest.rebuilding()) {
        rebuildMs = scope.millis() - now.sinceMs();
        event(ClusterView.Kind.RECOVERY, "rebuilt in " + rebuildMs + " ms");
      }
    }
    phase = new Running(now, latest, rebuildMs);
    if (fallback != null) {
      fallback.committerSays(latest);
    }
    if (latest.timing().resumedAtMs() != Heartbeat.Timing.NOT_YET) {
      long dueAtMs = job.dueAtMs(startedAfter + 1);
      balancer.resumed(dueAtMs, latest.timing().resumedAtMs());
    }
    if (latest.checkpointed() > checkpointed) {
      checkpointed = latest.checkpointed();
      balancer.checkpointed(checkpointed);
      if (!second) {
        event(
            ClusterView.Kind.CHECKPOINT, "the checkpoint after batch " + checkpointed + " counts");
      }
    }
    if (latest.metastoreStalledMs() >= FailureTuning.METASTORE_STALL_MS) {
      if (now.layout().seats().length == 1) {
        // No other worker of the attempt could commit instead.
        readyWorkers.exclusions().add(now.committerSeat(), term.context().clock().millis());
      }
      owner.replace(
          this,
          new RestartRequest(
              "the committer cannot reach the metastore", Map.of(), now.committerSeat()));
    } else if (second && latest.ended()) {
      return false;
    } else if (latest.ended()
        || (job.state() == JobState.STOPPING && latest.checkpointed() == latest.committed())) {
      end(latest);
    } else if (now.planner().committed(latest.committed())) {
      plannedAtMs = scope.millis();
      now.sendPlan(term);
      if (!second && now.planner().groupSize() > 1) {
        event(
            ClusterView.Kind.GROUP,
            "a group of "
                + now.planner().groupSize()
                + " from batch "
                + now.planner().groupStart());
      }
      return true;
    }
    return false;
  }

  private void end(Heartbeat.Commits last) {
    if (ending) {
      return;
    }
    ending = true;
    new AttemptEnding(scope, job, owner::change).begin(last);
  }

  private void review() {
    long nowMs = scope.millis();
    if (phase instanceof UnderWay now && nowMs >= resendAtMs) {
      boolean resent = now.started().resendStarts(term, this::runs);
      resendAtMs = resent ? nowMs + Recovery.resendMs(sessions.size()) : Long.MAX_VALUE;
    }
    if (phase instanceof Running now) {
      reviewPlacement(now, nowMs);
    }
  }

  private void reviewPlacement(Running running, long nowMs) {
    StartedAttempt now = running.started();
    Heartbeat.Commits latest = running.commits();
    long calmMs = running.calmMs(nowMs);
    if (!latest.checkpointLost()) {
      readyWorkers.spread().replayIsOver();
    } else if (latest.rebuilding()) {
      balancer
          .widenReplay(now.layout(), calmMs, latest.replayedPermille())
          .ifPresent(owner::restart);
    }
    if (latest.rebuilding()
        || ending
        || isHeld
        || job.state() != JobState.RUNNING
        || calmMs < BalanceTuning.CALM_MS) {
      return;
    }
    Heartbeat.Timing timing = latest.timing();
    if (!second && !isStuck(latest)) {
      balancer.measure(now.layout(), new Balancer.Moment(nowMs, calmMs, timing));
      readyWorkers.memory().measure(now.layout().holders());
    }
    if (!owner.mayRearrange()) {
      return;
    }
    if (owner.hasTwin()) {
      timing = new Heartbeat.Timing(timing.resumedAtMs(), Long.MAX_VALUE, timing.lagMs());
    }
    RestartRequest request = null;
    if (move != null && (owner.hasTwin() || !move.hasItsTakers(readyWorkers))) {
      move = null;
    }
    if (move != null) {
      request = move.request();
    } else if (!isStuck(latest)) {
      request = balancer.review(now.layout(), new Balancer.Moment(nowMs, calmMs, timing));
    } else if (calmMs >= BalanceTuning.CALM_MS + running.rebuildMs()) {
      // Heavy batches make a rebuild long, and the first commit too. A new attempt would discard
      // them, so they get as long as the rebuild took.
      request = balancer.admit(now.layout());
    }
    if (request != null) {
      replaceOnceCopied(now.layout(), request);
    }
  }

  private void replaceOnceCopied(AttemptLayout layout, RestartRequest request) {
    if (move == null) {
      move = new PlannedMove(term, job, layout, request);
    }
    if (move.isDue() || owner.hasTwin() || !balancer.copiesAhead()) {
      balancer.pauseBegins();
      owner.replace(this, request);
    } else {
      move.sendOrders(readyWorkers);
    }
  }

  /**
   * Whether the attempt has committed nothing, although it should have. A move would not help it,
   * and would restart the search for the cause. Adding a worker may, since that one may be what it
   * lacks.
   */
  private boolean isStuck(Heartbeat.Commits latest) {
    return latest.committed() == startedAfter
        && (!job.mode().paced()
            || job.closesAtMs(startedAfter + 1) + BalanceTuning.CALM_MS
                < term.context().clock().millis());
  }

  private void event(ClusterView.Kind kind, String text) {
    term.context().events().add(kind, job.spec().name(), text);
  }
}

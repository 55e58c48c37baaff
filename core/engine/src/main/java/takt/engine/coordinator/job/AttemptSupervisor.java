package takt.engine.coordinator.job;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.MessageCodec;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.balance.Balancer;
import takt.engine.coordinator.balance.PairTeam;
import takt.engine.coordinator.job.AttemptPhase.Adopting;
import takt.engine.coordinator.job.AttemptPhase.Ending;
import takt.engine.coordinator.job.AttemptPhase.Recovering;
import takt.engine.coordinator.job.AttemptPhase.Reporting;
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
import takt.engine.policy.CheckpointTuning;
import takt.engine.policy.FailureTuning;
import takt.engine.policy.Intervals;
import takt.engine.policy.LagTuning;
import takt.engine.policy.RecoveryTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.Control;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Members;
import takt.engine.publish.LogAudit;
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
  private final PlacementReview placement;

  /** One for each open request of a client. */
  private final List<Runnable> waitingForRebuild = new ArrayList<>();

  private final long sparedMs;
  private boolean wasCutShort;
  private AttemptPhase phase = new Adopting();

  /** Null in an attempt that was adopted. */
  private @Nullable CheckpointFallback fallback;

  /** This attempt's once it is under way, and until then that of the attempt before. */
  private @Nullable Crew crew;

  /** Present while a paired attempt is under way. */
  private @Nullable PairKeeper keeper;

  /** The members of the root whose last report told of a stalled write. */
  private final BitSet stalledRoots = new BitSet();

  private @Nullable SinkAudit audit;
  private long checkpointed;
  private long plannedAtMs;
  private long resendAtMs;

  /** Whether the job's code has thrown, so that this attempt only waits to be replaced. */
  private boolean isHeld;

  /**
   * @param sessions of the workers that may take part
   * @param previous the attempt whose state those workers hold
   */
  AttemptSupervisor(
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
    sparedMs =
        previous == null || (previous.hasCommitted() && !previous.wasCutShort)
            ? RecoveryTuning.REBUILD_SPARED_MS
            : (previous.wasCutShort ? 2 : 1) * previous.sparedMs;
    crew = previous == null ? null : previous.crew;
    balancer = previous == null ? new Balancer(term, readyWorkers, job) : previous.balancer;
    balancer.reads(job.partitionSet());
    placement =
        new PlacementReview(
            term, owner, readyWorkers, job, balancer, new NextCommit(scope, job, this::review));
    scope.every(Intervals.REVIEW_MS, this::review);
  }

  /** Starts a new attempt. */
  void recover(FencedJob fenced, RestartRequest request) {
    long after = fenced.head().committed();
    checkpointed = fenced.head().checkpoint().batch();
    fallback = fenced.fallback();
    balancer.begins(request, after);
    GroupPlanner planner = plannerFrom(after);
    Recovery recovery =
        new Recovery(
            term,
            scope,
            fenced,
            request,
            balancer.weights(),
            readyWorkers,
            sessions,
            crew == null ? null : crew.now(),
            planner.plan(),
            (layout, members, starts) ->
                start(
                    new StartedAttempt(
                        crewOf(layout, members), starts, planner, after, scope.millis()),
                    fenced.spent()));
    phase = new Recovering(recovery, after);
  }

  /**
   * Takes over the attempt that an earlier leader started, if all its workers still run it, so that
   * a takeover does not pause the job.
   *
   * @param otherwise the reason for a new attempt if they don't
   */
  void adopt(RestartRequest otherwise) {
    List<Integer> roots =
        sessions.keySet().stream()
            .filter(s -> runs(s) && requireNonNull(readyWorkers.stateOn(s)).committer() != null)
            .toList();
    if (roots.isEmpty()) {
      owner.replace(job.fence(), otherwise);
      return;
    }
    roots.forEach(seat -> term.send(seat, new Control.LayoutAsked(term.epoch(), job.id())));
    scope.after(
        RecoveryTuning.ADOPT_MS,
        () -> {
          if (phase instanceof Adopting) {
            owner.replace(job.fence(), otherwise);
          }
        });
  }

  void layoutIs(Control.LayoutIs answer) {
    if (!(phase instanceof Adopting) || !answer.fence().equals(job.fence())) {
      return;
    }
    AttemptLayout layout = MessageCodec.unpack(AttemptLayout.class, answer.layout());
    Members members =
        answer.members() == null ? Members.single(layout.places()) : present(answer.members());
    OptionalInt missing = members.all().filter(seat -> !takesPart(seat, members)).findFirst();
    if (missing.isPresent()) {
      restartWithout(missing.getAsInt());
      return;
    }
    Heartbeat.Job root = requireNonNull(readyWorkers.stateOn(members.first(layout.committer())));
    Heartbeat.Commits latest = root.committer();
    if (latest == null) {
      return; // It has begun to join anew.
    }
    if (job.state() == JobState.RUNNING
        && term.room().pausesJobs() != (root.plannedThrough() <= latest.committed())) {
      owner.restart(DiskRoomWatch.request(term.room().pausesJobs()));
      return;
    }
    checkpointed = latest.checkpointed();
    StartedAttempt adopted =
        new StartedAttempt(
            crewOf(layout, members),
            Map.of(),
            plannerFrom(latest.committed()),
            latest.committed(),
            scope.millis());
    start(adopted, List.of());
    adopted.sendPlan(term);
    if (keeper != null) {
      keeper.announce();
    }
    event(
        ClusterView.Kind.RECOVERY,
        "epoch " + term.epoch() + " takes over attempt " + job.fence() + " as it runs");
  }

  /** An earlier leader's list as this one's, without the lost members that it can do without. */
  private Members present(Members told) {
    Members members = new Members(term.epoch(), 0, told.seats(), told.joining(), told.swapped());
    for (int seat : told.all().filter(each -> !takesPart(each, told)).toArray()) {
      if (members.isLive(members.partnerOf(seat))) {
        members = members.with(members.slotOf(seat), Members.NONE, false);
      }
    }
    return members;
  }

  private boolean takesPart(int seat, Members members) {
    if (!sessions.containsKey(seat) || !runs(seat)) {
      return false;
    }
    Heartbeat.Member member = requireNonNull(readyWorkers.stateOn(seat)).member();
    return member == null || member.slot() == members.slotOf(seat);
  }

  private Crew crewOf(AttemptLayout layout, Members members) {
    return new Crew(readyWorkers.pairs(), job.fence(), layout, members);
  }

  /** What the attempt waits for, if it does not commit and no worker says why. */
  WaitCause cause() {
    return phase.cause(job, term.roster());
  }

  /**
   * @param now the job's current record, which a live upgrade changes while the attempt goes on
   */
  ClusterView.Job clusterView(JobRecord now, String waitingFor) {
    if (!(phase instanceof UnderWay underWay)) {
      return new ClusterView.Job(
          now, waitingFor, "", sessions.size(), 0, 0, -1, 0, false, List.of(), null);
    }
    return underWay.started().clusterView(term, now, waitingFor, isWhole() && isInStep());
  }

  void allowMore() {
    if (phase instanceof UnderWay now && now.started().planner().allowMore()) {
      plannedAtMs = scope.millis();
      now.started().sendPlan(term);
    }
  }

  void tellCommitter(Record message) {
    if (phase instanceof UnderWay now) {
      IntStream.of(now.started().crew().roots()).forEach(seat -> term.send(seat, message));
    }
  }

  /** Whether this attempt or an earlier one got under way. */
  boolean hasRun() {
    return crew != null;
  }

  /** Whether it is on time, and past its first batches. */
  public boolean isOnTime() {
    return phase instanceof Running now
        && scope.millis() - now.started().sinceMs() >= 2 * BalanceTuning.CALM_MS
        && now.hasOwnBatches()
        && lagMs() == 0;
  }

  /** Whether the checkpoint is lost, and the next does not count yet. */
  public boolean lacksCheckpoint() {
    return phase instanceof Reporting now && now.commits().checkpointLost();
  }

  /**
   * Whether the first checkpoint is about to count, and a rebuild would run many batches from 0.
   */
  public boolean awaitsFirstCheckpoint() {
    return phase instanceof Reporting now
        && now.commits().checkpointed() < 0
        && now.committed() >= CheckpointTuning.MIN_LIFE_MS / job.spec().settings().intervalMs();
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
    return phase.hasOwnBatches() && !isHeld;
  }

  long committed() {
    return phase.committed();
  }

  /** False only while it is being adopted. */
  boolean knowsItsStart() {
    return !(phase instanceof Adopting);
  }

  long lagMs() {
    long lagMs = phase.lagMs(job, term.context().clock().millis());
    if (!job.spec().isShadow()) {
      return lagMs;
    }
    // A shadow is always somewhat late, and no remedy helps while it waits for its live job.
    long owedMs = (owner.allowedThrough() - committed()) * job.spec().settings().intervalMs();
    return Math.min(lagMs, owedMs) < LagTuning.BEHIND_MS ? 0 : lagMs;
  }

  BitSet holders() {
    return phase instanceof UnderWay now ? now.started().layout().holders() : new BitSet();
  }

  /** Its holders, or those of the attempt before it while it has no layout. */
  BitSet lastHolders() {
    return crew == null ? new BitSet() : crew.now().onFirsts().holders();
  }

  public BitSet seats() {
    return phase instanceof UnderWay now ? now.started().crew().seats() : new BitSet();
  }

  public boolean isPaired() {
    return keeper != null;
  }

  /** Whether each place has two members that have its state, and keep up. */
  boolean isWhole() {
    return keeper != null && keeper.isWhole();
  }

  /** Whether each place has a member in step beside these workers. */
  public boolean canDoWithout(IntStream workers) {
    return phase instanceof UnderWay now && now.started().crew().canDoWithout(workers);
  }

  /** See {@link takt.engine.coordinator.LedJob#standInFor}. */
  int standInFor(int seat) {
    return phase instanceof Running now && hasLivePartner(seat) && isLive() && lagMs() == 0
        ? now.started().crew().members().partnerOf(seat)
        : -1;
  }

  /** Whether a worker has a partner, so that its delays hold up no batch. */
  public boolean hasLivePartner(int seat) {
    return phase instanceof UnderWay now && now.started().crew().hasLivePartner(seat);
  }

  boolean hasCommitted() {
    return phase instanceof Reporting now && now.committed() > now.started().afterBatch();
  }

  boolean mayNeed(int seat) {
    return !(phase instanceof UnderWay now) || now.started().crew().has(seat);
  }

  void close() {
    scope.close();
    endWaits();
  }

  /** Lets a rebuild that is under way finish first, unless that takes too long. */
  void afterRebuild(Runnable action) {
    if (!phase.rebuilds() || isHeld) {
      action.run();
    } else {
      waitingForRebuild.add(action);
      scope.after(sparedMs, this::losePatience);
    }
  }

  private void losePatience() {
    wasCutShort |= phase.rebuilds();
    endWaits();
  }

  private void endWaits() {
    waitingForRebuild.forEach(term.scope()::execute);
    waitingForRebuild.clear();
  }

  void stopped(Control.Stopped answer) {
    if (phase instanceof Recovering now) {
      now.recovery().stopped(answer);
    }
  }

  void heard(LogAudit.Passed answer) {
    if (audit != null) {
      scope.run(() -> requireNonNull(audit).heard(answer));
    }
  }

  void heard(CopyAhead.Ready answer) {
    if (placement.completesMove(answer)) {
      review();
    }
  }

  void rosterChanged() {
    for (int seat : List.copyOf(sessions.keySet())) {
      if (scope.isOpen() && isLost(seat)) {
        goOnWithout(seat);
      }
    }
  }

  void heard(int seat) {
    if (isLost(seat)) {
      goOnWithout(seat);
      return;
    }
    Heartbeat.Job state = readyWorkers.stateOn(seat);
    if (state == null) {
      return;
    }
    PairKeeper pairs = keeper;
    if (pairs != null && state.member() != null && state.started().equals(job.fence())) {
      pairs.heard(seat, state.member());
    }
    if (!scope.isOpen() || (pairs != null && !mayNeed(seat))) {
      return;
    }
    if (state.trouble() != null && state.trouble().fence().equals(job.fence())) {
      if (pairs == null || !pairs.goOnWithout(seat, state.trouble())) {
        troubled(state.trouble());
      }
    } else if (phase instanceof UnderWay underWay && state.started().equals(job.fence())) {
      StartedAttempt now = underWay.started();
      boolean replanned =
          state.committer() != null && committerSays(underWay, seat, state.committer());
      if (!replanned
          && scope.isOpen()
          && state.plannedThrough() < now.planner().plan().throughBatch()) {
        term.send(seat, now.planner().plan());
        if (scope.millis() - plannedAtMs > FailureTuning.HEARD_WITHIN_MS) {
          term.membership().doubt(seat);
        }
      }
    }
  }

  private boolean runs(int seat) {
    Heartbeat.Job state = readyWorkers.stateOn(seat);
    return state != null && state.started().equals(job.fence());
  }

  private GroupPlanner plannerFrom(long committed) {
    return new GroupPlanner(
        term.epoch(),
        job,
        committed,
        term.context().clock(),
        term.room().pausesJobs() || owner.onlyPublishes(),
        owner.held().runsThrough(committed),
        owner::allowedThrough,
        term.room()::tailBytes);
  }

  private boolean isLost(int seat) {
    Long session = sessions.get(seat);
    return session != null && mayNeed(seat) && session != readyWorkers.sessionOn(seat);
  }

  private void goOnWithout(int seat) {
    if (keeper == null || !keeper.goOnWithout(seat, lossOf(seat))) {
      restartWithout(seat);
    }
  }

  private void restartWithout(int seat) {
    owner.replace(job.fence(), new RestartRequest(lossOf(seat)));
  }

  private String lossOf(int seat) {
    return term.roster().member(seat).id() + " is lost";
  }

  private void start(StartedAttempt started, List<TrimMarks.Spent> spent) {
    phase = new Starting(started);
    crew = started.crew();
    if (crew.now().isPaired()) {
      keeper = new PairKeeper(term, scope, owner, readyWorkers, started, sessions, spent);
    }
    started.starts().forEach(term::send);
    new TrimMarkSender(term, scope, job.id(), this::mayNeed).start(spent);
    resendAtMs = scope.millis() + Recovery.resendMs(sessions.size());
  }

  private void troubled(Heartbeat.Trouble trouble) {
    if (trouble.fatal()) {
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
      if (job.hasSchedule()) {
        owner.tries().failed(job.fence(), committed());
      }
      tryAgain(trouble.cutLost() ? 0 : RecoveryTuning.RETRY_SOURCE_MS, trouble);
    }
  }

  private void tryAgain(long afterMs, Heartbeat.Trouble trouble) {
    RestartRequest why =
        new RestartRequest("a batch failed, and is tried again: " + trouble.message());
    scope.after(afterMs, () -> owner.replace(job.fence(), why));
  }

  /** Returns whether a new plan has gone out. */
  private boolean committerSays(UnderWay before, int seat, Heartbeat.Commits latest) {
    StartedAttempt now = before.started();
    stalledRoots.set(seat, latest.metastoreStalledMs() >= FailureTuning.METASTORE_STALL_MS);
    if (keeper != null && isOutdone(before, seat, latest, keeper)) {
      return false;
    }
    if (before instanceof Running running && running.endsRebuildWith(latest)) {
      event(ClusterView.Kind.RECOVERY, "rebuilt in " + (scope.millis() - now.sinceMs()) + " ms");
    }
    phase = before.after(latest, scope.millis());
    if (!phase.rebuilds()) {
      endWaits();
    }
    if (fallback != null) {
      fallback.committerSays(latest);
    }
    if (latest.timing().resumedAtMs() != Heartbeat.Timing.NOT_YET) {
      long dueAtMs = job.dueAtMs(now.afterBatch() + 1);
      balancer.resumed(dueAtMs, latest.timing().resumedAtMs());
    }
    if (latest.checkpointed() > checkpointed) {
      checkpointed = latest.checkpointed();
      balancer.checkpointed(checkpointed);
      event(ClusterView.Kind.CHECKPOINT, "the checkpoint after batch " + checkpointed + " counts");
    }
    if (latest.metastoreStalledMs() >= FailureTuning.METASTORE_STALL_MS) {
      if (now.layout().places().length == 1) {
        // No other worker of the attempt could commit instead.
        readyWorkers.exclusions().add(now.committerSeat(), term.context().clock().millis());
      }
      owner.replace(
          job.fence(),
          new RestartRequest(
              "the committer cannot reach the metastore", Map.of(), now.committerSeat()));
    } else if (latest.ended()
        || (job.state() == JobState.STOPPING && latest.checkpointed() == latest.committed())) {
      end(latest);
    } else if (now.planner().committed(latest.committed())) {
      plannedAtMs = scope.millis();
      now.sendPlan(term);
      if (now.planner().groupSize() > 1) {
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

  /**
   * Whether the other committer of a paired attempt knows better, or writes in this one's place.
   */
  private boolean isOutdone(UnderWay now, int seat, Heartbeat.Commits latest, PairKeeper pairs) {
    Members members = now.started().crew().members();
    int partner = members.partnerOf(seat);
    if (!members.isLive(seat)) {
      return true;
    }
    if (stalledRoots.get(seat)) {
      return members.isLive(partner) && !stalledRoots.get(partner) && pairs.letPartnerLead(seat);
    }
    return now instanceof Reporting known
        && members.isLive(partner)
        && (latest.committed() < known.committed() || (latest.rebuilding() && !known.rebuilds()));
  }

  private void end(Heartbeat.Commits last) {
    if (phase instanceof Running running) {
      phase = new Ending(running.started(), last);
      audit = new SinkAudit(term, scope, job, seats());
      new AttemptEnding(scope, term.context(), job, audit, owner::change).begin(last);
    }
  }

  private void review() {
    long nowMs = scope.millis();
    if (phase instanceof UnderWay now && nowMs >= resendAtMs) {
      boolean resent = now.started().resendStarts(term, this::runs);
      resendAtMs = resent ? nowMs + Recovery.resendMs(sessions.size()) : Long.MAX_VALUE;
    }
    if (keeper != null) {
      keeper.review(phase instanceof Running && isLive() && job.state() == JobState.RUNNING);
    }
    if (phase instanceof Running now && !isHeld) {
      if (keeper == null && shouldBePaired()) {
        owner.replace(job.fence(), new RestartRequest("the job gets pairs"));
      } else {
        placement.review(now, keeper == null || !keeper.isBusy());
      }
    }
  }

  /** Whether the job has room for pairs, and its key groups are on few enough workers. */
  private boolean shouldBePaired() {
    if (job.state() != JobState.RUNNING || !isOnTime() || !owner.mayRearrange()) {
      return false;
    }
    BitSet others = holders();
    PairTeam.Choice team = readyWorkers.pairTeam(others);
    if (team == null) {
      return false;
    }
    others.andNot(team.firsts());
    return others.isEmpty() && readyWorkers.pairs().takeTurn();
  }

  private void event(ClusterView.Kind kind, String text) {
    term.context().events().add(kind, job.spec().name(), text);
  }
}

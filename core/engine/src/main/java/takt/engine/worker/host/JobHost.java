package takt.engine.worker.host;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.InputLostException;
import takt.base.Fence;
import takt.base.MessageCodec;
import takt.base.Messenger;
import takt.engine.commit.PartnerNews;
import takt.engine.commit.PendingPuts;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.job.Promotion;
import takt.engine.log.KeyRead;
import takt.engine.meta.Scope;
import takt.engine.migrations.Twins;
import takt.engine.policy.Intervals;
import takt.engine.policy.PairTuning;
import takt.engine.policy.RecoveryTuning;
import takt.engine.policy.WarmUpTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.Control;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.DryRounds;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Hold;
import takt.engine.protocol.Members;
import takt.engine.protocol.Preload;
import takt.engine.shuffle.LargeFrame;
import takt.engine.shuffle.ShuffleFrame;
import takt.engine.worker.WorkerContext;
import takt.engine.worker.batch.Attempt;
import takt.engine.worker.batch.CutLostException;
import takt.engine.worker.batch.PartnersDifferException;
import takt.engine.worker.batch.Rest;
import takt.engine.worker.move.JoinMessages;
import takt.engine.worker.move.Joining;
import takt.engine.worker.replay.StateDroppedException;
import takt.runtime.BatchHeldException;
import takt.runtime.JobFailedException;

/**
 * A job on a worker, through all its attempts. It loads the code, starts and stops attempts, and
 * ignores every message whose fence is not the highest that it has been stopped with.
 */
public final class JobHost {
  private static final Logger LOG = LoggerFactory.getLogger(JobHost.class);

  private final WorkerContext node;
  private final Control.Load load;
  private JobSpec spec;
  private final Scope scope;
  private final Revisions revisions;
  private final PendingPuts puts;
  private final Consumer<Throwable> onDefect;

  private final EarlyFrames early;

  private @Nullable LocalJobState localState;

  /** Until the code is loaded. */
  private @Nullable JobHost shadow;

  private @Nullable LaneWatch watch;
  private @Nullable WarmUp warmUp;
  private @Nullable DryHost dryRun;
  private @Nullable NextCode next;
  private long nextNumber;
  private @Nullable Hold hold;
  private @Nullable SourceAccess access;
  private long session;
  private long closedAtMs = Long.MIN_VALUE;
  private Fence fence = Fence.NONE;
  private Control.@Nullable Stopped stopped;
  private @Nullable Attempt attempt;
  private Fence layoutOf = Fence.NONE;
  private @Nullable AttemptLayout layout;
  private Heartbeat.@Nullable Trouble trouble;

  /** The latest list, while this worker is a member of a paired attempt. */
  private @Nullable Members members;

  /** Is open while it joins one. */
  private @Nullable Scope joining;

  private @Nullable Joining copying;

  /** The furthest that has come since a member's start, for when it has joined. */
  private Control.@Nullable Plan plan;

  /** The {@linkplain Control.Stop#hashOf hash} of the last attempt's skips, or 0. */
  private int startedWith;

  /** A batch may be tried for days, and one stack trace tells as much as all. */
  private String lastLogged = "";

  /**
   * @param ready the job's code, if it was loaded ahead
   * @param shadow the one that the job's code was promoted from, if that is loaded here
   * @param onDefect gets an exception that nothing foresaw, and must unload or fail the job
   */
  public JobHost(
      WorkerContext node,
      Control.Load load,
      NextCode.@Nullable Ready ready,
      @Nullable JobHost shadow,
      Consumer<Throwable> onDefect) {
    this.shadow = shadow;
    this.onDefect = onDefect;
    this.node = node;
    this.load = load;
    spec = load.spec();
    scope = new Scope(node.world()).containing(this::broke);
    early = new EarlyFrames(node.world());
    puts = new PendingPuts(node.blocks());
    revisions = new Revisions(node, scope, spec, ready, this::loaded, this::notLoaded);
  }

  /** Runs one round of a dry run. */
  JobHost(
      WorkerContext node,
      Scope dry,
      AttemptStart start,
      Revisions.Revision code,
      Consumer<Throwable> onDefect) {
    this.onDefect = onDefect;
    this.node = node;
    spec = start.job().spec();
    load = new Control.Load(start.fence().epoch(), spec, start.job().originMs(), false);
    scope = dry.containing(this::broke);
    early = new EarlyFrames(node.world());
    puts = new PendingPuts(node.blocks());
    revisions = new Revisions(node, scope, spec, code);
    session = start.session();
    openLanes();
    scope.run(() -> start(start));
  }

  /** Takes part in the job's dry run, unless a true attempt has come here. */
  public void dryRun(DryRounds order) {
    if (localState != null && fence.equals(Fence.NONE) && order.first().session() == session) {
      if (dryRun == null) {
        dryRun = new DryHost(node, scope, localState);
      }
      dryRun.follow(order);
    }
  }

  public void endDryRun() {
    if (dryRun != null) {
      dryRun.end();
    }
  }

  /**
   * Ends a round of a dry run, and calls back once its lanes are idle. They are not interrupted,
   * since that could spoil what the job's code sets up only once.
   */
  void drain(Runnable idle) {
    endAttempt();
    fence = Fence.NONE;
    if (localState == null) {
      idle.run();
    } else {
      requireNonNull(watch).close();
      localState.lanes().afterAll(idle);
    }
  }

  /** The round of its dry run that is under way. */
  public @Nullable JobHost dryRound() {
    return dryRun == null ? null : dryRun.round();
  }

  /** See {@link Attempt#longestDelayMs}. */
  long longestDelayMs() {
    return attempt == null ? Long.MAX_VALUE : attempt.longestDelayMs();
  }

  /** Handles a message for the job, so that an exception ends the job and not the worker. */
  public void handle(Consumer<JobHost> action) {
    if (scope.isOpen()) {
      scope.run(() -> action.accept(this));
    } else {
      action.accept(this);
    }
  }

  public JobSpec spec() {
    return spec;
  }

  public Heartbeat.Job state() {
    Attempt running = attempt;
    return new Heartbeat.Job(
        spec.id(),
        spec.code().revision(),
        spec.loginHash(),
        session,
        warmUp != null && warmUp.isNeeded(),
        next != null && next.isSettled() ? nextNumber : 0,
        hold,
        running == null && members == null ? Fence.NONE : fence,
        running != null ? running.plannedThrough() : plan != null ? plan.throughBatch() : -1,
        running == null ? null : running.commits(),
        trouble,
        localState == null ? Heartbeat.Load.NONE : localState.load(),
        node.followers().milestones(spec.id()),
        memberState(),
        node.config().coldHotRecordsPerMs());
  }

  public void preload(Preload order) {
    boolean known = next != null && next.spec().equals(order.spec());
    if (scope.isOpen()
        && !(known && nextNumber == order.number())
        && order.spec().code().revision() > spec.code().revision()) {
      if (!known) {
        dropNext();
        next = new NextCode(node, order);
      }
      nextNumber = order.number();
      scope.after(
          WarmUpTuning.PRELOAD_KEPT_MS,
          () -> {
            if (nextNumber == order.number()) {
              dropNext();
            }
          });
    }
    node.coordinators().report();
  }

  public void hold(Hold asked) {
    boolean isReady = next != null && next.isReady() && nextNumber == asked.preload();
    if (isReady
        && hold == null
        && attempt != null
        && asked.fence().equals(fence)
        && attempt.holdAfter(asked.lastBatch())) {
      hold = asked;
    }
    node.coordinators().report();
  }

  /** Goes on to the code that was loaded ahead without a pause, and returns whether it could. */
  public boolean switchTo(JobSpec upgraded) {
    List<JobSpec.Predecessor> before = upgraded.predecessors();
    LocalJobState held = localState;
    if (held == null
        || before.isEmpty()
        || before.get(before.size() - 1).code().revision() != spec.code().revision()) {
      return false;
    }
    NextCode.Ready ready = takeNext(upgraded);
    if (ready == null) {
      return false;
    }
    if (attempt == null) {
      // A worker outside the attempt gets no news. It can tell that a checkpoint has passed a
      // revision only from the record's no longer listing it.
      revisions.all().stream()
          .filter(one -> one.number() == before.get(0).code().revision())
          .forEach(oldest -> revisions.checkpointCounted(oldest.afterBatch(), -1, held.lanes()));
    }
    spec = upgraded;
    long lastBatch = before.get(before.size() - 1).lastBatch();
    held.lanes().switchTo(revisions.add(spec.code().revision(), lastBatch, ready));
    hold = null;
    if (attempt != null) {
      attempt.liftHold(lastBatch);
    }
    return true;
  }

  /** Gives away the code that was loaded ahead, if it is this one. */
  public NextCode.@Nullable Ready takeNext(JobSpec upgraded) {
    NextCode taken = next;
    next = null;
    return taken == null ? null : taken.takeFor(upgraded);
  }

  /** See {@link Twins.Halt}. */
  public void halt(Fence fenced) {
    if (localState != null && attempt != null && fenced.equals(fence)) {
      attempt.halt();
      unfollowIfLeftOut(localState);
    }
  }

  public void stop(Control.Stop stop) {
    stop(stop, this::answerStop);
  }

  private void stop(Control.Stop stop, Runnable done) {
    LocalJobState held = localState;
    if (held == null || stop.fence().isBelow(fence)) {
      return;
    }
    if (stop.fence().equals(fence)) {
      answerStop();
      return;
    }
    fence = stop.fence();
    stopped = null;
    trouble = null;
    long confirmed = confirmed();
    boolean hasRun = attempt != null && attempt.hasRun(stop.returnTo(), stop.basis());
    endAttempt();
    requireNonNull(watch)
        .nextAttempt(
            stop.stopping(),
            stop.skipsHash() != 0 && startedWith != 0 && stop.skipsHash() != startedWith);
    puts.cancelAfter(stop.committed());
    unfollowIfLeftOut(held);
    held.returnTo(
        stop,
        confirmed,
        hasRun,
        scope.guard(
            () -> {
              if (fence.equals(stop.fence())) {
                stopped =
                    held.describe(spec.id(), fence, node.coordinators().seat(), session, layoutOf);
                done.run();
              }
            }));
  }

  public void start(AttemptStart start) {
    if (start.joins()) {
      invited(start, requireNonNull(start.members()));
      return;
    }
    if (start.committed().batch() < 0
        && fence.isBelow(start.fence())
        && start.session() == session) {
      // A new job's start comes with no stop before it.
      int skipsHash = Control.Stop.hashOf(start.job());
      stop(
          new Control.Stop(spec.id(), start.fence(), -1, -1, Fence.NONE, false, skipsHash, 0),
          () -> start(start));
      return;
    }
    boolean expected =
        start.fence().equals(fence)
            && start.session() == session
            && start.job().spec().code().revision() == spec.code().revision()
            && stopped != null
            && attempt == null;
    if (expected && Twins.areIn(start.job())) {
      fail(new IOException(Twins.REFUSAL));
    } else if (expected
        && localState != null
        && node.coordinators().roster().version() >= start.rosterVersion()) {
      AttemptLayout sent = MessageCodec.unpack(AttemptLayout.class, start.layout());
      layout =
          start.relativeTo().equals(Fence.NONE)
              ? sent
              : sent.differenceFrom(requireNonNull(layout));
      layoutOf = fence;
      members = start.members();
      begin(start, null);
    }
    node.coordinators().report();
  }

  public void heard(Control.MembersAre news) {
    Members known = members;
    if (known == null || !news.fence().equals(fence) || !news.members().isNewerThan(known)) {
      return;
    }
    if (node.coordinators().roster().version() < news.rosterVersion()) {
      node.coordinators().report(); // The leader then sends both again.
      return;
    }
    if (!keepsItsSide(known, news.members())) {
      leave(() -> {});
      node.coordinators().report();
      return;
    }
    members = news.members();
    if (attempt != null) {
      attempt.membersAre(news.members());
    }
  }

  public void receive(PartnerNews news) {
    if (attempt != null && news.fence().equals(fence)) {
      attempt.receive(news);
    }
  }

  /** A member that was dropped and gets its side back goes on, and has only to catch up. */
  private void invited(AttemptStart start, Members listed) {
    Members known = start.fence().equals(fence) ? members : null;
    if (known != null
        && (!listed.isNewerThan(known) || (keepsItsSide(known, listed) && trouble == null))) {
      heard(new Control.MembersAre(spec.id(), fence, listed, start.rosterVersion()));
    } else if (localState != null
        && !start.fence().isBelow(fence)
        && start.session() == session
        && start.job().spec().code().revision() == spec.code().revision()
        && node.coordinators().roster().version() >= start.rosterVersion()) {
      Scope its = scope.child();
      leave(its.guard(() -> join(its, start)));
      joining = its;
      fence = start.fence();
      layout = MessageCodec.unpack(AttemptLayout.class, start.layout());
      layoutOf = fence;
      members = listed;
    }
    node.coordinators().report();
  }

  /** Gets the partner's state into lanes that are empty. */
  private void join(Scope its, AttemptStart start) {
    copying =
        new Joining(
            node,
            its.child(),
            start,
            requireNonNull(localState),
            () -> requireNonNull(members).partnerOf(node.coordinators().seat()),
            joined -> {
              copying = null;
              joined(its, start, joined);
            });
  }

  /** For a member that cannot go on from its own state. It keeps its side. */
  private void joinAnew(Attempt astray, AttemptStart start) {
    if (astray.equals(attempt) && !spec.isDry()) {
      Members known = members;
      Control.Plan latest = plan;
      Scope its = scope.child();
      leave(its.guard(() -> join(its, start)));
      joining = its;
      members = known;
      plan = latest;
      node.coordinators().report();
    }
  }

  /** Runs the attempt from the batch whose state the lanes have. */
  private void joined(Scope its, AttemptStart start, Joining.Joined joined) {
    Rest rest = joined.rest();
    Consumer<AttemptStart.@Nullable Root> begin =
        root -> {
          LOG.info(
              "Job {} has its partner's state after batch {}", spec.name(), rest.point().batch());
          begin(start.joinedAt(rest.point(), root, requireNonNull(members)), joined);
          node.coordinators().report();
        };
    int rank = requireNonNull(members).slotOf(node.coordinators().seat()) / Members.SIDES;
    if (rank == requireNonNull(layout).committer()) {
      RootReading.read(its, start.job(), begin);
    } else {
      begin.accept(null);
    }
  }

  private void begin(AttemptStart start, Joining.@Nullable Joined joined) {
    startedWith = Control.Stop.hashOf(start.job());
    Attempt started =
        new Attempt(
            node,
            scope.child(),
            requireNonNull(localState),
            puts,
            start,
            requireNonNull(layout),
            joined,
            this::fail,
            astray -> scope.execute(() -> joinAnew(astray, start)));
    attempt = started;
    if (plan != null) {
      started.plan(plan);
    }
    early.handTo(started::receive);
  }

  /** Ends its part in an attempt that goes on without it, and drops all state. */
  private void leave(Runnable done) {
    LocalJobState held = requireNonNull(localState);
    long confirmed = confirmed();
    stopped = null;
    trouble = null;
    endAttempt();
    // Its partner may have named any block that is durable.
    puts.cancelAfter(Long.MAX_VALUE);
    requireNonNull(watch).nextAttempt(false, false);
    node.followers().unfollow(held.code(), () -> {});
    held.dropAll(confirmed, done);
  }

  private boolean keepsItsSide(Members known, Members next) {
    int seat = node.coordinators().seat();
    return next.slotOf(seat) == known.slotOf(seat);
  }

  private Heartbeat.@Nullable Member memberState() {
    return members == null
        ? null
        : new Heartbeat.Member(
            members.epoch(),
            members.version(),
            members.slotOf(node.coordinators().seat()),
            attempt != null,
            attempt != null && attempt.isInStep(),
            attempt == null ? 0 : attempt.latePercent());
  }

  public void tellLayout() {
    if (layout != null) {
      node.coordinators()
          .tellLeader(
              new Control.LayoutIs(spec.id(), layoutOf, MessageCodec.pack(layout), members));
    }
  }

  public void plan(Control.Plan later) {
    if (later.fence().equals(fence)) {
      if (members != null && (plan == null || later.throughBatch() >= plan.throughBatch())) {
        plan = later;
      }
      if (attempt != null) {
        attempt.plan(later);
      }
    }
  }

  public void hastenCheckpoint() {
    if (attempt != null) {
      attempt.hastenCheckpoint(spec.isShadow() ? attempt.done() : spec.firstBatchOfCode() - 1);
    }
  }

  public void copyAhead(CopyAhead.Order order) {
    if (attempt != null && order.fence().equals(fence)) {
      attempt.copyAhead(order);
    }
  }

  /** A taker may have no part in the attempt yet. Its fence then says nothing. */
  public void receive(Messenger.Route from, CopyAhead.Piece piece) {
    if (localState != null && (attempt == null || piece.fence().equals(fence))) {
      var answer = new CopyAhead.Loaded(spec.id(), piece.fence(), piece.reached());
      localState.receive(piece, () -> node.messenger().send(from, answer));
    }
  }

  public void receive(Messenger.Route from, JoinMessages.Ask ask) {
    if (attempt != null && ask.fence().equals(fence)) {
      attempt.receive(from, ask);
    }
  }

  public void receive(JoinMessages.Snapshot snapshot) {
    if (copying != null && snapshot.fence().equals(fence)) {
      copying.receive(snapshot);
    }
  }

  public void receive(CopyAhead.Loaded answer) {
    if (attempt != null && answer.fence().equals(fence)) {
      attempt.receive(answer);
    }
  }

  public void receive(ShuffleFrame frame) {
    if (localState == null || !frame.fence().equals(fence)) {
      return;
    }
    if (attempt != null) {
      attempt.receive(frame);
    } else {
      early.add(frame, joining != null);
    }
  }

  public void receive(Messenger.Route from, ShuffleFrame.Ask ask) {
    if (!ask.fence().equals(fence)) {
      return;
    }
    if (attempt != null) {
      attempt.transport().receive(from, ask);
    }
    if (ask.needsAnswer()) {
      node.messenger()
          .send(from, new ShuffleFrame.NotYet(spec.id(), fence, node.coordinators().seat()));
    }
  }

  public void receive(Messenger.Route from, LargeFrame message) {
    if (attempt != null && message.fence().equals(fence)) {
      attempt.receive(from, message);
    }
  }

  public void receive(ShuffleFrame.NotYet answer) {
    if (attempt != null && answer.fence().equals(fence)) {
      attempt.transport().receive(answer);
    }
  }

  /** Answers with a key's state, or says where to ask. */
  public void readKey(Messenger.Route from, KeyRead.Ask ask) {
    boolean hasSameCode = ask.query().revision() == spec.code().revision();
    if (localState == null || !hasSameCode || !localState.keyReads().offer(from, ask)) {
      String owner =
          attempt == null
              ? null
              : node.coordinators()
                  .roster()
                  .member(attempt.seatOfGroup(ask.query().group()))
                  .address();
      node.messenger().send(from, new KeyRead.NotHere(ask.ticket(), owner));
    }
  }

  public void linkBroke(String address) {
    if (attempt != null) {
      attempt.linkBroke(address);
    }
  }

  /** What the job's state took here a moment ago, in memory and on disk. */
  public long stateBytes() {
    return localState == null ? 0 : Arrays.stream(localState.load().stateBytes()).sum();
  }

  /** Likewise its copies of broadcast tables. */
  public long tableBytes() {
    return localState == null ? 0 : localState.load().tableBytes();
  }

  /** When the job was closed here, or {@link Long#MIN_VALUE} while it is open. */
  public long closedAtMs() {
    return closedAtMs;
  }

  public boolean holdsMemory() {
    return localState != null;
  }

  /** Gives the job up if one of its lanes has run out of memory, and returns whether one has. */
  public boolean maybeGiveUp() {
    Throwable thrown = localState == null ? null : localState.lanes().outOfMemory();
    if (thrown != null) {
      giveUp(thrown instanceof JobFailedException ? thrown.getMessage() + "." : thrown + ".");
    }
    return thrown != null;
  }

  /**
   * Frees all the job's memory here, and has the coordinator fail the job in whatever attempt it
   * is, unless some job can catch up more slowly. Moving it would only exhaust the next worker.
   */
  public void giveUp(String why) {
    String message =
        "%s ran out of memory. %s Its state took %d MB there. Give the cluster more memory or have the job keep less, and resume it."
            .formatted(node.config().id(), why, stateBytes() >> 20);
    String refusal = node.stateRoom().refusal();
    failAtOnce(
        refusal.isEmpty() ? message : message + " Its disk takes no more state: " + refusal + ".",
        true);
  }

  /**
   * Meets an exception that nothing foresaw. The attempt halts at once, so that nothing half made
   * is committed. The rest is freed once the calls that were under way have returned.
   */
  private void broke(Throwable defect) {
    LOG.error("Job {} has met an error on this worker", spec.name(), defect);
    if (attempt != null) {
      attempt.halt();
    }
    node.world()
        .loop()
        .execute(
            () -> {
              if (scope.isOpen()) {
                onDefect.accept(defect);
              }
            });
  }

  /** Frees all that the job has here, and has the coordinator fail it. */
  public void failAtOnce(String message) {
    failAtOnce(message, false);
  }

  private void failAtOnce(String message, boolean lacksMemory) {
    close();
    localState = null;
    warmUp = null;
    session = 0;
    trouble = new Heartbeat.Trouble(Fence.NONE, message, true, false, false, null, lacksMemory);
    node.coordinators().report();
    LOG.warn("Job {} cannot go on: {}", spec.name(), message);
  }

  public void close() {
    if (!scope.isOpen()) {
      return;
    }
    closedAtMs = scope.millis();
    long committed = confirmed();
    closeDryRun();
    endAttempt();
    if (warmUp != null) {
      warmUp.close();
    }
    dropNext();
    if (access != null) {
      access.close();
    }
    scope.close();
    puts.cancelAfter(committed);
    if (localState == null) {
      revisions.close();
    } else {
      LoadedJob loaded = localState.code();
      localState.close(() -> node.followers().unfollow(loaded, revisions::close));
    }
  }

  /** The last batch that is known here to be committed. The lanes cannot undo it. */
  private long confirmed() {
    return attempt != null ? attempt.done() : localState != null ? localState.batch() : -1;
  }

  private void unfollowIfLeftOut(LocalJobState held) {
    Fence since = fence;
    Attempt halted = attempt;
    scope.after(
        RecoveryTuning.LEFT_OUT_MS,
        () -> {
          if (attempt == halted && fence.equals(since)) {
            node.followers().unfollow(held.code(), () -> {});
          }
        });
  }

  private void closeDryRun() {
    if (dryRun != null) {
      dryRun.close();
      dryRun = null;
    }
  }

  private void dropNext() {
    if (next != null) {
      next.close();
      next = null;
    }
  }

  private void loaded() {
    LocalJobState held = openLanes();
    maybeInherit(held, () -> node.clock().whenSet(scope.guard(() -> getReady(held))));
  }

  private LocalJobState openLanes() {
    LocalJobState held = new LocalJobState(node, scope, spec, revisions, this::fail);
    localState = held;
    watch = new LaneWatch(scope.child(), node.reasons(), spec.id(), held.lanes(), this::fail);
    trouble = null;
    scope.every(
        Intervals.UPKEEP_MS,
        () -> {
          if (!maybeGiveUp()) {
            held.measure();
          }
        });
    SourceAccess its = new SourceAccess(node, scope, spec.id(), held.code().source());
    access = its;
    scope.every(Intervals.SLOW_LOOK_MS, () -> reviewReads(its));
    return held;
  }

  /**
   * The shadow's lanes have the state that the job goes on from, if they have stopped where it did.
   */
  private void maybeInherit(LocalJobState held, Runnable then) {
    JobHost from = shadow;
    shadow = null;
    Promotion promotion = spec.promotionOfCode().orElse(null);
    LocalJobState theirs = from == null || !from.scope.isOpen() ? null : from.localState;
    if (from == null
        || theirs == null
        || promotion == null
        || from.trouble != null
        || from.spec.code().revision() != promotion.shadowRevision()
        || theirs.batch() != promotion.afterBatch()
        || !held.code()
            .program()
            .sharesStateWith(from.spec.code().shape(), from.spec.code().stages())) {
      then.run();
      return;
    }
    from.endAttempt();
    held.inherit(theirs, spec, promotion.afterBatch(), then);
    from.close();
    from.localState = null;
  }

  private void reviewReads(SourceAccess its) {
    if (attempt != null && attempt.reads().isActive()) {
      attempt.reads().review(its);
    } else {
      its.isUnused();
    }
  }

  private void getReady(LocalJobState held) {
    LoadedJob latest = revisions.latest().job();
    if (WarmUp.suits(load, latest)) {
      warmUp =
          new WarmUp(
              node,
              scope.child(),
              load,
              spec.code().revision(),
              latest,
              held.lanes(),
              this::offerToTakePart);
    } else {
      offerToTakePart();
    }
  }

  private void offerToTakePart() {
    session = node.world().random().nextLong() | 1;
    node.coordinators().report();
  }

  private void notLoaded(String why) {
    trouble = new Heartbeat.Trouble(Fence.NONE, why, false);
    node.coordinators().report();
  }

  /**
   * Reports a failure. Only an I/O failure or a held batch is retried, since any other would happen
   * again in the same way.
   */
  private void fail(Exception cause) {
    if (trouble != null) {
      return;
    }
    if (cause instanceof PartnersDifferException difference) {
      haltAndBlame(difference);
      return;
    }
    boolean fatal = !(cause instanceof IOException) || cause instanceof InputLostException;
    boolean foreseen = cause instanceof IOException || cause instanceof JobFailedException;
    String message = foreseen ? String.valueOf(cause.getMessage()) : cause.toString();
    if (fatal || !message.equals(lastLogged)) {
      LOG.warn(
          "Job {} cannot go on: {}", spec.name(), message, foreseen ? cause.getCause() : cause);
    }
    lastLogged = message;
    Heartbeat.Held held =
        cause instanceof BatchHeldException by ? new Heartbeat.Held(by.batch(), by.skip()) : null;
    boolean cutLost =
        cause instanceof CutLostException && localState != null && confirmed() > localState.batch();
    trouble =
        new Heartbeat.Trouble(
            fence, message, fatal, cause instanceof InputLostException, cutLost, held, false);
    if (attempt != null) {
      if (cause instanceof BatchHeldException by && by.isOutage()) {
        requireNonNull(watch).metOutage(message);
      } else if (!fatal && !cutLost && held == null && !(cause instanceof StateDroppedException)) {
        attempt.reads().failed(requireNonNull(access), message);
      }
      attempt.halt();
    }
    node.coordinators().report();
  }

  /** The job fails with the first report, so those that are nearer to the cause go first. */
  private void haltAndBlame(PartnersDifferException difference) {
    if (attempt != null) {
      attempt.halt();
    }
    scope.after(
        difference.stage() * PairTuning.BLAME_MS,
        () -> fail(new JobFailedException(String.valueOf(difference.getMessage()))));
  }

  private void answerStop() {
    if (stopped != null) {
      node.coordinators().tellLeader(stopped);
    }
  }

  private void endAttempt() {
    if (attempt != null) {
      closeDryRun(); // A call that is stuck there is interrupted when the job's own are.
    }
    endDryRun();
    hold = null;
    members = null;
    plan = null;
    copying = null;
    if (joining != null) {
      joining.close();
      joining = null;
    }
    if (attempt != null) {
      attempt.close();
      attempt = null;
    }
    early.handTo(frame -> {});
  }
}

package takt.engine.worker.batch;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.ReaderContext;
import takt.base.Messenger;
import takt.base.Roster;
import takt.engine.commit.CommitNews;
import takt.engine.commit.Committer;
import takt.engine.commit.IndexParts;
import takt.engine.commit.PartnerNews;
import takt.engine.commit.PendingPuts;
import takt.engine.commit.PossibleLoss;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.CheckpointTuning;
import takt.engine.policy.Intervals;
import takt.engine.policy.LagTuning;
import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.CheckpointOrder;
import takt.engine.protocol.Control;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Members;
import takt.engine.protocol.PlaceMembers;
import takt.engine.shuffle.FrameKeys;
import takt.engine.shuffle.FrameTransport;
import takt.engine.shuffle.LargeFrame;
import takt.engine.shuffle.ShuffleFrame;
import takt.engine.shuffle.ShuffleRoutes;
import takt.engine.worker.WorkerContext;
import takt.engine.worker.checkpoint.CheckpointOrders;
import takt.engine.worker.checkpoint.CheckpointTaker;
import takt.engine.worker.host.LocalJobState;
import takt.engine.worker.move.CopySender;
import takt.engine.worker.move.JoinMessages;
import takt.engine.worker.move.Joining;
import takt.engine.worker.move.PartnerCopy;
import takt.engine.worker.replay.Replay;
import takt.engine.worker.replay.StatePreparation;
import takt.store.TrimMarks;

/**
 * One worker's part in an attempt, which is a job's run under one fence and one layout. It loads
 * any missing state, has it replayed, starts the {@link BatchSchedule}, and acts on the committer's
 * news.
 */
public final class Attempt implements Committer.Host {
  private static final Logger LOG = LoggerFactory.getLogger(Attempt.class);

  private final AttemptContext context;
  private final StatePreparation preparation;
  private final CopySender copies;
  private final PartnerCopy partnerCopy;
  private final Headroom headroom;
  private final LateBatches lateBatches;
  private final Verification verification;
  private final Consumer<Attempt> onAstray;
  private final @Nullable Committer committer;
  private final BatchSchedule schedule;
  private final Map<String, Integer> seatOfPeer = new HashMap<>();
  private final Consumer<Exception> onFailure;
  private final long startedMs;
  private final ReadWatch reads;
  private final CheckpointOrders checkpoints;
  private final FollowerPlace followers;
  private long batchGroupEnd;
  private long tailBytes;

  /** The last batch that has been acted on as verified. */
  private long done;

  private long longestDelayMs;
  private long checkpointed = Long.MIN_VALUE;
  private @Nullable TrimMarks trimMarks;
  private @Nullable Replay replay;
  private long @Nullable [] tables;
  private @Nullable CommitNews latestNews;
  private @Nullable CommitNews actedOn;
  private boolean wasInStep;
  private boolean willVerify;
  private boolean hasDoubt;
  private boolean isAstray;
  private boolean ready;

  /**
   * @param joined present for a member that has joined
   * @param onAstray hears, once the attempt has halted, that this member cannot go on from its own
   *     state, and must join anew
   */
  public Attempt(
      WorkerContext node,
      Scope scope,
      LocalJobState localState,
      PendingPuts puts,
      AttemptStart start,
      AttemptLayout layout,
      Joining.@Nullable Joined joined,
      Consumer<Exception> onFailure,
      Consumer<Attempt> onAstray) {
    this.onAstray = onAstray;
    tables = joined == null ? null : joined.tables();
    long base = start.committed().batch();
    this.onFailure = onFailure;
    Scope failing = scope.catching(onFailure::accept);
    context =
        new AttemptContext(
            node,
            failing,
            localState,
            puts,
            start,
            layout,
            joined == null ? Basis.Mark.before(base + 1) : joined.rest().mark(),
            this::suspect,
            this::doubt);
    verification = new Verification(layout.isPaired(), start.firstDone(), base, context.basis::at);
    ShuffleRoutes routes = context.transport.routes();
    preparation = new StatePreparation(context, onFailure);
    checkpoints =
        new CheckpointOrders(
            context, () -> isBehind(CheckpointTuning.GIVE_WAY_BEHIND_MS), this::checkpointStored);
    tailBytes = start.plan().tailBytes();
    committer =
        routes.isRoot()
            ? new Committer(failing, node.clock(), puts, start, layout, context.program, this)
            : null;
    schedule = new BatchSchedule(context, committer, verification, this::maybeVerify);
    headroom = new Headroom(context.job, () -> node.world().cpuUse().leftMillicores());
    copies = new CopySender(context, this::done, checkpoints, headroom);
    lateBatches = new LateBatches(context.job);
    partnerCopy = new PartnerCopy(context, this::done, schedule::atRest, headroom);
    batchGroupEnd = start.plan().batchGroupEnd();
    done = start.firstDone();
    startedMs = scope.millis();
    reads = new ReadWatch(context, schedule);
    notePeers();
    context.members.onChange(this::notePeers);
    if (start.joins()) {
      context.transport.forgetThrough(FrameKeys.receipt(base));
    }
    // Reports silent holders of blocks. A holder may have no part in the attempt, and then no
    // shuffle would miss it.
    failing.every(
        Intervals.HOLDERS_MS,
        () -> Arrays.stream(node.blocks().silentHolders()).forEach(seat -> suspect(seat, true)));
    if (layout.isPaired()) {
      failing.every(
          ShuffleTuning.SLOW_ASK_MS,
          () -> {
            if (context.transport.hasLostTouch()) {
              goAstray("it is too far behind to catch up");
            }
          });
    }
    context.tree.onNews(CommitNews.class, this::heard);
    followers = new FollowerPlace(context, onFailure, this::suspect);
    followers.update();
    if (context.job.hasSchedule() && node.clock().millis() < context.job.originMs()) {
      // A handshake takes a core for some milliseconds, and the first batch would need dozens.
      new TreeSet<>(seatOfPeer.keySet()).forEach(scope.world().network()::connect);
    }
    if (!start.ended()) {
      prepare();
    }
  }

  private void notePeers() {
    Roster roster = context.node.coordinators().roster();
    seatOfPeer.clear();
    IntStream.concat(
            IntStream.of(context.transport.routes().peers()), IntStream.of(context.members.rank()))
        .flatMap(rank -> IntStream.of(context.members.seatsOf(rank)))
        .filter(seat -> seat != context.seat && seat < roster.members().size())
        .forEach(seat -> seatOfPeer.put(roster.member(seat).address(), seat));
  }

  public FrameTransport transport() {
    return context.transport;
  }

  /**
   * The last batch that is known to be committed, and with pairs is {@linkplain Verification
   * verified}.
   */
  public long done() {
    return Math.max(done, context.start.committed().batch());
  }

  /**
   * Whether the lanes have run a batch as it is committed, given that this attempt committed it.
   */
  public boolean hasRun(long batch, long basis) {
    return !(isAstray && batch > done())
        && verification.holds(batch, basis, schedule.confirmedThrough());
  }

  /** Whether this member could go on without its partner, with no batch late for that. */
  public boolean isInStep() {
    long behindMs = (verification.committed() - done) * context.job.spec().settings().intervalMs();
    return ready
        && actedOn != null
        && context.scope.isOpen()
        && done >= context.start.committed().batch()
        && (verification.committed() <= done + 1 || behindMs <= ShuffleTuning.IN_STEP_MS);
  }

  public int latePercent() {
    return lateBatches.percent();
  }

  public Heartbeat.@Nullable Commits commits() {
    return committer == null ? null : committer.state().with(schedule.milestones());
  }

  /** The longest time so far from the close of a planned batch until it was {@link #done}. */
  public long longestDelayMs() {
    return Math.max(
        longestDelayMs,
        done < plannedThrough() && (actedOn == null || !actedOn.ended())
            ? context.sinceCloseMs(done + 1)
            : 0);
  }

  public ReadWatch reads() {
    return reads;
  }

  public void receive(Messenger.Route from, LargeFrame message) {
    context.scope.run(() -> context.transport.receive(from, message));
  }

  public void receive(ShuffleFrame frame) {
    context.scope.run(() -> context.transport.receive(frame));
  }

  public void receive(PartnerNews news) {
    int rank = context.members.rankOf(news.seat());
    if (rank >= 0 && rank != context.members.rank()) {
      return; // One of the two has changed places, and the other has not heard of that.
    }
    context.scope.run(
        () -> {
          context.partner.heard(news);
          if (news.stored() != null && context.pairedOutput != null) {
            context.pairedOutput.heard(news.stored());
          }
          if (news.commits() != null && committer != null) {
            committer.heard(news.commits());
            heard(news.commits());
          }
        });
  }

  public void membersAre(Members latest) {
    context.scope.run(
        () -> {
          context.members.update(latest);
          followers.update();
          if (ready) {
            checkpoints.proceed(done);
          }
        });
  }

  /** The seat of a worker that has a key group, other than this one if it can be. */
  public int seatOfGroup(int group) {
    int rank = context.transport.routes().rankOfPlace(context.layout.placeOfGroup(group));
    Members members = context.members.latest();
    return rank == context.members.rank()
        ? members.preferred(rank, 1 - context.members.side())
        : members.first(rank);
  }

  public void plan(Control.Plan plan) {
    batchGroupEnd = Math.max(batchGroupEnd, plan.batchGroupEnd());
    tailBytes = plan.tailBytes();
    context.scope.run(() -> schedule.plan(plan.throughBatch()));
  }

  /** Promises to start or skip no batch after this one. Returns false if it already has. */
  public boolean holdAfter(long batch) {
    return schedule.holdAfter(batch);
  }

  /** Asks for a checkpoint that covers this batch, as soon as it is committed. */
  public void hastenCheckpoint(long batch) {
    if (committer != null) {
      committer.hastenCheckpoint(batch);
    }
  }

  public void copyAhead(CopyAhead.Order order) {
    if (hasLiveState()) {
      context.scope.run(() -> copies.follow(order));
    }
  }

  public void receive(CopyAhead.Loaded answer) {
    context.scope.run(() -> copies.heard(answer));
    context.scope.run(() -> partnerCopy.heard(answer));
  }

  public void receive(Messenger.Route from, JoinMessages.Ask ask) {
    if (hasLiveState() && ask.seat() == context.members.partner()) {
      context.scope.run(() -> partnerCopy.asked(from, ask));
    }
  }

  /** Until then some lanes may still replay. */
  private boolean hasLiveState() {
    return ready && done >= context.start.committed().batch();
  }

  /** Hears that other code runs the batches after this one. */
  public void liftHold(long lastBatch) {
    if (!context.layout.isPaired()) {
      context.scope.run(schedule::liftHold);
    } else if (schedule.closed() > lastBatch) {
      // One that has halted needs this too: its bases now name code that it has not run.
      isAstray = true;
      context.scope.run(() -> goAstray("it has run on with the code before an upgrade"));
    } else {
      context.scope.run(() -> context.transport.revisedAfter(lastBatch));
      context.scope.run(schedule::liftHold);
    }
  }

  public void linkBroke(String address) {
    Integer seat = seatOfPeer.get(address);
    if (seat != null) {
      suspect(seat, false);
    }
  }

  /** Does no more work, but still answers its peers, so that they don't take it for dead. */
  public void halt() {
    context.scope.close();
  }

  public void close() {
    halt();
    if (committer != null) {
      committer.close();
    }
    checkpoints.close();
    if (context.pairedOutput != null) {
      context.pairedOutput.close();
    }
    schedule.close();
    if (replay != null) {
      replay.close();
    }
    context.transport.close();
    copies.close();
    partnerCopy.close();
    preparation.release();
    for (int index = 0; index < context.laneInputs.length; index++) {
      LaneInput laneInput = context.laneInputs[index];
      context.lanes.change(index, lane -> laneInput.close());
    }
  }

  @Override
  public long plannedThrough() {
    return schedule.plannedThrough();
  }

  @Override
  public int revisionAt(long batch) {
    return context.revisionAt(batch);
  }

  @Override
  public long keptAfter() {
    return context.localState.shuffleBackup().keptAfter();
  }

  @Override
  public int firstRevision() {
    return context.localState.revisions().firstNumber();
  }

  /** What is on disk shrinks no further. This worker's key groups stand for all. */
  @Override
  public long leastStateBytes() {
    double onDisk = context.node.stateRoom().shareOnDisk();
    if (onDisk == 0) {
      return 0;
    }
    double bytesAGroup =
        onDisk * Arrays.stream(context.localState.load().stateBytes()).average().orElse(0);
    return (long) (bytesAGroup * context.job.spec().settings().keyGroups());
  }

  @Override
  public long pieceBytes() {
    long ofLanes = CheckpointTuning.PIECE_BYTES_A_LANE * context.lanes.count();
    return Math.min(ofLanes, context.node.stateRoom().limitBytes() / 2)
        * context.layout.places().length
        / context.node.world().recordScale();
  }

  @Override
  public PossibleLoss copiesDoubt() {
    return context.node.coordinators().copiesDoubt(context.job.spec().settings().keyGroups());
  }

  @Override
  public PossibleLoss outputDoubt() {
    return context.node.coordinators().outputDoubt();
  }

  @Override
  public long rosterVersion() {
    return context.node.coordinators().roster().version();
  }

  @Override
  public long tailBytes() {
    return tailBytes;
  }

  @Override
  public boolean mayBeOnOneHost() {
    return context.node.coordinators().mayBeOnOneHost();
  }

  @Override
  public long batchGroupEnd() {
    return batchGroupEnd;
  }

  @Override
  public void report() {
    context.node.coordinators().report();
  }

  @Override
  public long heartbeatMs() {
    return Heartbeat.intervalMs(context.node.coordinators().roster().members().size());
  }

  @Override
  public PlaceMembers members() {
    return context.members;
  }

  @Override
  public long basisAt(long batch) {
    return batch <= verification.committed() ? 0 : context.basis.at(batch);
  }

  @Override
  public void startOver(String why) {
    onFailure.accept(new IOException(why));
  }

  @Override
  public void announce(CommitNews news) {
    context.partner.announced(news);
    heard(news);
  }

  private void heard(CommitNews news) {
    if (latestNews == null || news.supersedes(latestNews, context.layout.isPaired())) {
      latestNews = news;
      context.tree.spreadNews(news, news.done());
      if (context.layout.isPaired()) {
        context.transport.committedThrough(news.done());
      }
      if (ready) {
        // Deferred, because at the root the news arrives in a call from the very batch that it
        // releases.
        context.scope.execute(() -> actOn(news));
      }
    }
  }

  private void prepare() {
    ReaderContext readerContext =
        context.job.readerContext(
            context.node.clock()::millis, () -> context.scope.execute(schedule::advanced));
    Runnable one =
        Countdown.of(
            context.laneInputs.length + 1,
            () -> {
              ready = true;
              begin();
              if (latestNews != null) {
                actOn(latestNews);
              } else {
                context.tree.expectNews();
              }
            });
    preparation.run(checkpoints.taker(), one);
    for (int index = 0; index < context.laneInputs.length; index++) {
      LaneInput laneInput = context.laneInputs[index];
      context.lanes.run(
          index,
          context.scope,
          List.of(),
          lane -> laneInput.open(readerContext, lane),
          opened -> one.run(),
          opened -> {});
    }
  }

  private void begin() {
    AttemptStart.Rebuild rebuild = context.start.rebuild();
    if (rebuild == null) {
      if (!context.start.moves().isEmpty()) {
        LOG.info(
            "Job {} moved key groups in {} ms",
            context.job.spec().name(),
            context.scope.millis() - startedMs);
      }
      beginLive();
    } else {
      long loadedMs = context.scope.millis();
      replay =
          new Replay(
              context,
              rebuild,
              whole -> requireNonNull(committer).replayed(whole),
              this::maybeVerify,
              () -> {
                LOG.info(
                    "Job {} loaded its checkpoint in {} ms, and replayed in {} ms",
                    context.job.spec().name(),
                    loadedMs - startedMs,
                    context.scope.millis() - loadedMs);
                beginLive();
              });
      CheckpointTaker resumed = checkpoints.taker();
      if (resumed != null) {
        resumed.begin(replay.groups);
      }
      // The first news of an iterative job may order a checkpoint early in its replay.
      if (!context.job.mode().iterates()) {
        replay.proceed();
      }
    }
  }

  /** The last batch that this member has computed, and needs no more frames for. */
  private long settledThrough() {
    return replay == null || schedule.hasBegun()
        ? schedule.settledThrough()
        : replay.computedThrough();
  }

  /** A member that is late hears of a commit before it has run the batch. */
  private void maybeVerify() {
    if (!willVerify && verification.awaits(schedule.computedThrough(), settledThrough())) {
      willVerify = true;
      context.scope.execute(
          () -> {
            willVerify = false;
            actOn(requireNonNull(actedOn));
          });
    }
  }

  private void doubt(long batch) {
    if (!hasDoubt) {
      hasDoubt = true;
      context.scope.after(
          ShuffleTuning.DOUBT_MS,
          () -> {
            hasDoubt = false;
            if (verification.committed() < batch) {
              onFailure.accept(
                  new CutLostException("members have run batch " + batch + " on different cuts"));
            }
          });
    }
  }

  private void goAstray(String why) {
    LOG.info("Job {} copies its state anew, since {}", context.job.spec().name(), why);
    isAstray = true;
    halt();
    onAstray.accept(this);
  }

  private void beginLive() {
    schedule.begin(
        () -> {
          resumeTables();
          if (latestNews != null) {
            maybeTakeOrder(latestNews);
          }
        });
    checkpoints.proceed(done);
  }

  private void resumeTables() {
    long[] copied = tables;
    tables = null;
    for (int index = 0; copied != null && index < context.groups.length; index++) {
      if (!context.groups[index].isEmpty()) {
        context.lanes.change(
            index, lane -> lane.resumeTables(context.start.committed().batch(), copied));
      }
    }
  }

  /** A member may hear an order while it still replays, since its partner was quicker. */
  private void maybeTakeOrder(CommitNews news) {
    if (schedule.hasBegun()) {
      checkpoints.heard(news.order(), schedule.reached());
    }
  }

  private void actOn(CommitNews news) {
    context.traceCommits(actedOn == null ? -1 : actedOn.done(), news.done());
    actedOn = news;
    verification.heard(news.done(), news.basis());
    verification.advance(schedule.computedThrough(), settledThrough());
    if (verification.isMisled()) {
      goAstray("a batch was committed from other cuts or code than it ran here");
      return;
    }
    long base = context.start.committed().batch();
    if (context.pairedOutput != null) {
      context.pairedOutput.committed(news.done());
    }
    if (replay != null && !schedule.hasBegun() && context.job.mode().iterates()) {
      // Before the replay goes on. Such a job rebuilds all key groups, so all can be saved on the
      // way.
      CheckpointOrder order = news.order();
      if (order != null && order.batch() < base) {
        checkpoints.heard(order, replay.computedThrough());
      }
      replay.proceed();
    }
    if (verification.verified() > done) {
      longestDelayMs = Math.max(longestDelayMs, context.sinceCloseMs(done + 1));
      if (context.layout.isPaired() && !context.members.isJoining(context.seat)) {
        lateBatches.done(done(), verification.verified(), context.node.clock().millis());
      }
      done = verification.verified();
      headroom.done(done, context.node.clock().millis());
      context.transport.forgetThrough(FrameKeys.receipt(done));
      if (replay != null) {
        replay.confirmed(done);
      }
      if (done > base) {
        preparation.release();
        long committed = done;
        context.lanes.changeAll(lane -> lane.committed(committed));
      }
    }
    if (news.checkpointed() <= done) {
      checkpointCounted(news.checkpointed(), news.firmBatch());
    }
    if (done >= base) {
      context.localState.reached(done);
    }
    // This comes before the schedule hears the new limit, so that no lane runs past the
    // checkpoint's batch before it has begun the checkpoint. A replay also writes one as soon as it
    // has passed that batch, or repeated losses could keep any checkpoint from finishing.
    maybeTakeOrder(news);
    checkpoints.proceed(done);
    schedule.progress(news);
    copies.proceed();
    partnerCopy.proceed();
    if (context.members.isJoining(context.seat) && !wasInStep && isInStep()) {
      report();
    }
    wasInStep = isInStep();
    paceRepair();
    if (!news.trimMarks().equals(trimMarks)) {
      trimMarks = news.trimMarks();
      context.node.store().trim(news.trimMarks());
    }
    if (schedule.awaitsNews()
        || (replay != null && replay.awaitsNews())
        || context.start.runsNoBatch()) {
      context.tree.expectNews();
    }
  }

  private void paceRepair() {
    if (isBehind(LagTuning.BEHIND_MS)) {
      context.node.store().giveWay();
    } else {
      boolean isLone =
          context.layout.isPaired() && !context.members.latest().isLive(context.members.partner());
      context.node.store().allowRepair(headroom.share(isLone));
    }
  }

  private void checkpointCounted(long counted, long firmBatch) {
    if (counted > checkpointed) {
      checkpointed = counted;
      checkpoints.counted(counted);
      context.localState.shuffleBackup().checkpointCounted(counted);
      if (counted >= 0) {
        context.localState.revisions().checkpointCounted(counted, firmBatch, context.lanes);
        context.transport.forgetThrough(FrameKeys.checkpoint(counted));
      }
    }
  }

  private void checkpointStored(CheckpointOrder order, IndexParts index) {
    requireNonNull(committer).checkpointStored(order, index);
  }

  private boolean isBehind(long byMs) {
    return context.job.isBehind(done, context.node.clock().millis() - byMs);
  }

  private void suspect(int seat, boolean silent) {
    context.node.coordinators().suspect(context.job.id(), context.job.fence(), seat, silent);
  }
}

package takt.engine.commit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import takt.base.Grid;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.log.Published;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.Scope;
import takt.engine.migrations.Twins;
import takt.engine.policy.CheckpointTuning;
import takt.engine.policy.CommitTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.CheckpointOrder;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Members;
import takt.engine.protocol.PlaceMembers;
import takt.runtime.Advance;
import takt.runtime.Program;
import takt.store.BlockId;

/**
 * The task at the root of an attempt's tree. It checks replayed batches, commits new ones in order,
 * orders checkpoints and adds them to the log's head, and tells the workers how far they may run.
 *
 * <p>Both members of a paired attempt's root run one. Either may commit, and both send news. Only
 * the first seals the log and orders checkpoints. For a while both may take themselves for that, so
 * no edit of the head outlasts an edit by the other.
 */
public final class Committer {

  /** What the committer needs of its worker. */
  public interface Host {
    /** Passes news to this worker and down the tree. */
    void announce(CommitNews progress);

    /** Has a new attempt start, or the partner go on alone. */
    void startOver(String why);

    /** The attempt's members, as the worker knows them. */
    PlaceMembers members();

    /** See {@link Head#basis}. For a batch that is finished, and not known to be committed. */
    long basisAt(long batch);

    /** Has the worker send a heartbeat now. */
    void report();

    /** The time between the worker's routine heartbeats. */
    long heartbeatMs();

    /** The last batch that the worker has a plan for. */
    long plannedThrough();

    /**
     * The last batch of the current group of batches. The coordinator is told when it is committed.
     */
    long batchGroupEnd();

    /** When checkpoints or lineage may last have lost all copies of a block. */
    PossibleLoss copiesDoubt();

    /** The same for any block, and so for output. */
    PossibleLoss outputDoubt();

    long rosterVersion();

    /** Whether only one of several hosts has workers up, or lately had. */
    boolean mayBeOnOneHost();

    /** See {@link takt.engine.protocol.Control.Plan#tailBytes}. */
    long tailBytes();

    /** The revision of the code that runs a batch. */
    int revisionAt(long batch);

    /**
     * See {@link takt.engine.worker.replay.ShuffleBackup#keptAfter}. This worker stands for all.
     */
    long keptAfter();

    /** The oldest revision that is known to keep its state as the latest does. */
    int firstRevision();

    /** See {@link LayerPlanner#pieceBytes}. */
    long pieceBytes();

    /** See {@link LayerPlanner#leastStateBytes}. */
    long leastStateBytes();
  }

  /** Leaves 47 bits of a paired attempt's {@link CommitNews#sequence} to the batch. */
  private static final int NEWS_BITS = 16;

  private final Scope scope;
  private final ClusterClock clock;
  private final AttemptStart start;
  private final JobRecord job;
  private final Host host;
  private final ReplayCheck check;
  private final PrecedentCheck precedents;
  private final ManifestMaker maker;
  private final MetastoreCalls meta;
  private final LogWriter log;
  private final CommitterBlocks blocks;
  private final OutageCopies outage;
  private final LogReader reader;
  private final CheckpointPolicy policy;
  private final OwnerNotes owners;
  private final Punctuality punctuality;
  private final Deque<RangeReceipt> finished = new ArrayDeque<>();
  private final CommitWindow window;
  private final LineageMeter lineage;
  private final boolean isPaired;

  /** Ends with the sealer. */
  private Scope sealing;

  /** Null in the root's second member, which neither seals the log nor takes checkpoints. */
  private @Nullable LogSealer sealer;

  private long checkpointed;
  private long sequence;
  private long finishedThrough;

  /** When the lineage next gets a point at which a replay may take a checkpoint. */
  private long savableAtMs = Long.MIN_VALUE;

  private long reportedThrough = Long.MIN_VALUE;

  /**
   * Whether the first commit is yet to be reported. Among many workers heartbeats are seconds
   * apart, and the attempt would seem stuck until the next.
   */
  private boolean owesFirstReport;

  /**
   * Whether the window stays shut until a checkpoint of the committed batch is ordered. That order
   * outlasts the attempt, so attempts cannot follow each other too quickly for checkpoints.
   */
  private boolean beginsWithCheckpoint;

  private boolean holdsWindow;
  private @Nullable CheckpointOrder order;

  /** The batch of the checkpoint that counted when that order was given. */
  private long orderedOn;

  /** The highest batch of any order so far. */
  private long orderedThrough = Long.MIN_VALUE;

  /** What the order has made, until it counts. */
  private @Nullable Checkpoint made;

  /** An index comes only once, and a member that is the second by then may be the first again. */
  private Runnable onceFirst = () -> {};

  /** The last batch that a partner has called committed. Receipts up to it may never come. */
  private long partnersDone;

  private long partnersLimit = Long.MIN_VALUE;

  public Committer(
      Scope scope,
      ClusterClock clock,
      PendingPuts puts,
      AttemptStart start,
      AttemptLayout layout,
      Program program,
      Host host) {
    this.scope = scope;
    this.clock = clock;
    this.start = start;
    this.host = host;
    job = start.job();
    isPaired = layout.isPaired();
    sealing = scope;
    finishedThrough = start.committed().batch();
    partnersDone = start.committed().batch();
    meta = new MetastoreCalls(scope);
    AttemptStart.Root root = requireNonNull(start.root());
    check = new ReplayCheck(start, layout, program);
    precedents = new PrecedentCheck(meta, job.spec(), this::commitWhatIsReady);
    maker = new ManifestMaker(clock, start, program, host::revisionAt, this::append);
    owners =
        new OwnerNotes(
            start,
            layout,
            job.mode().paced()
                ? job.batchesClosedBy(clock.millis() + CommitTuning.WINDOW_AHEAD_MS)
                : -1);
    reader = LogReader.ofLineage(scope, puts.blocks(), job.id());
    owesFirstReport = layout.places().length > Grid.DIRECT_LIMIT;
    checkpointed = start.joins() ? root.head().checkpoint().batch() : start.firstDone();
    log =
        new LogWriter(scope, clock, start, reader, owners, host, this::written, this::editsDropped);
    blocks = new CommitterBlocks(scope, puts, job, host.members().seat());
    outage = new OutageCopies(scope, puts.blocks(), job.id());
    // One that joins is yet to be told of the log's last manifest, which a sealer would have twice.
    if (!start.joins()) {
      maybeStartSealing();
    }
    scope.every(
        CommitTuning.EXPIRY_MS,
        () -> {
          if (sealer != null && check.isComplete()) {
            sealer.maybeExpire();
          }
        });
    order = start.checkpoint();
    orderedOn = root.head().checkpoint().batch();
    lineage = new LineageMeter(start, layout.places().length);
    policy =
        new CheckpointPolicy(
            scope,
            clock,
            job,
            host.firstRevision(),
            new LayerPlanner(host.pieceBytes(), host::leastStateBytes),
            lineage,
            root,
            order);
    beginsWithCheckpoint =
        start.waitsForWindow()
            && !start.joins()
            && mayOrderAtCommitted()
            && (policy.cannotWait(root.head()) || policy.makesRoomForValues(root.head()));
    punctuality = new Punctuality(clock, job);
    window = new CommitWindow(start, clock, root.head());
    scope.execute(this::announce);
    host.members().onChange(scope.guard(log::membersChanged));
    scope.every(
        CommitTuning.STALL_REPORT_MS,
        () -> {
          // A leader that heard of the lag more rarely would take old news for a lack of progress.
          boolean lagIsNews =
              host.heartbeatMs() > CommitTuning.STALL_REPORT_MS
                  && punctuality.takeNeedToReport(log.confirmed());
          if (lagIsNews || log.stalledMs() >= CommitTuning.STALL_REPORT_MS) {
            host.report();
          }
          if (holdsWindow && heldAfter() == Long.MAX_VALUE) {
            announce();
          }
        });
  }

  public void close() {
    log.close();
    outage.close();
  }

  public void hastenCheckpoint(long batch) {
    policy.want(batch);
  }

  public Heartbeat.Commits state() {
    Head head = log.head();
    return new Heartbeat.Commits(
        log.confirmed(),
        !check.isComplete(),
        check.donePermille(),
        hasEnded(),
        head.checkpoint().batch(),
        policy.isLost(head.checkpoint()),
        punctuality.timing(log.confirmed()),
        log.stalledMs());
  }

  /** Takes the result of a batch that changes the carry, before the batch's receipt. */
  public void advanced(long batch, Advance advance) {
    maker.advanced(batch, advance);
  }

  /** Takes the whole cluster's digests of a batch range of the replay. */
  public void replayed(ReplayDigests batchRange) {
    check.replayed(batchRange);
    replayWentOn();
  }

  private void replayWentOn() {
    announce();
    if (check.isComplete()) {
      host.report();
      commitWhatIsReady();
    }
  }

  /** Takes the whole cluster's receipt for the next batches. */
  public void finished(RangeReceipt batchRange) {
    finished.add(batchRange);
    commitWhatIsReady();
  }

  /** Takes what the other committer of a paired attempt has announced. */
  public void heard(CommitNews news) {
    log.heardOfPartner();
    if (news.done() >= log.confirmed()) {
      partnersDone = Math.max(partnersDone, news.done());
      partnersLimit = news.limit();
    }
    CheckpointOrder its = news.order();
    beginsWithCheckpoint &= news.term() == null || (its == null && news.limit() <= news.done());
    // The second keeps the order, so that it can finish the checkpoint in the first one's place.
    boolean fitsHead = news.checkpointed() >= log.head().checkpoint().batch();
    if (sealer == null
        && news.term() != null
        && fitsHead
        && its != null
        && its.batch() > orderedThrough) {
      order = its;
      orderedOn = news.checkpointed();
      orderedThrough = its.batch();
      made = null;
      owners.checkpointOrdered(its.batch());
    }
    if (!check.isComplete() && news.done() > check.confirmed()) {
      check.passedElsewhere(news.done());
      replayWentOn();
    }
  }

  /** Takes the index of a checkpoint, all of whose chunks have their copies. */
  public void checkpointStored(CheckpointOrder taken, IndexParts index) {
    if (!taken.equals(order)) {
      return;
    }
    if (sealer == null) {
      onceFirst = () -> checkpointStored(taken, index);
      return;
    }
    if (isPaired && index.order() != taken.hash()) {
      replaceOrder();
      return;
    }
    blocks.put(
        BlockId.Kind.CHECKPOINT,
        taken.batch(),
        Checkpoint.indexBlockOn(taken.sideOf(0)),
        () -> Checkpoint.Index.FORMAT.encode(index.whole()),
        block -> {
          if (taken.equals(order)) {
            made = policy.made(log.head(), taken, host.revisionAt(taken.batch()), block, index);
            maybeCount();
          }
        });
  }

  /** Some place has not saved by this order. An attempt that runs no batch has no later one. */
  private void replaceOrder() {
    order = null;
    policy.want(log.confirmed());
    if (start.runsNoBatch()) {
      host.startOver("the committers have ordered different checkpoints");
    }
    announce();
  }

  private void maybeCount() {
    Checkpoint checkpoint = made;
    if (checkpoint != null && sealer != null) {
      Published.read(
          new MetastoreCalls(sealing),
          job.spec(),
          published -> {
            if (checkpoint.equals(made)) {
              count(checkpoint, published);
            }
          });
    }
  }

  /** The sealer starts anew once the listener has heard of the head, if this is still the first. */
  private void editsDropped() {
    if (sealer != null) {
      sealing.close();
      sealer = null;
    }

    if (log.head().checkpoint().batch() > orderedOn) {
      order = null;
      made = null;
    }
  }

  private void count(Checkpoint checkpoint, long published) {
    PossibleLoss doubt = host.outputDoubt();
    boolean onOneHost = outage.mayBeLacking(log.head(), host.mayBeOnOneHost(), doubt);
    log.edit(
        new LogWriter.Edit(
            policy.count(checkpoint, published, onOneHost, doubt),
            List.of(),
            () -> {
              order = null;
              made = null;
              host.report();
            }));
  }

  private void commitWhatIsReady() {
    while (check.isComplete()
        && precedents.isReady()
        && maker.next() > partnersDone
        && !finished.isEmpty()) {
      RangeReceipt batchRange = finished.remove();
      window.finished(finishedThrough + 1, batchRange, lineage.latestBytes());
      finishedThrough = batchRange.progress().through();
      policy.ran(batchRange, host.keptAfter());
      maker.take(batchRange);
    }
    log.flush();
  }

  private void append(LogWriter.Entry entry) {
    Manifest manifest = entry.manifest();
    precedents.require(manifest);
    long counted = log.head().checkpoint().batch();
    if (job.mode().iterates() && scope.millis() >= savableAtMs) {
      savableAtMs = scope.millis() + CheckpointTuning.SAVABLE_MS;
      owners.checkpointOrdered(manifest.batch() - 1);
    }
    LogWriter.Entry noted =
        manifest.isSkipped()
            ? entry
            : entry.with(owners.maybeNote(manifest, !log.isFirst(), counted));
    log.append(isPaired ? noted.withBasis(host.basisAt(manifest.lastBatch())) : noted);
  }

  private void maybeStartSealing() {
    if (log.isFirst()) {
      boolean paused = start.runsNoBatch() && job.state() == JobState.RUNNING;
      sealing = scope.child();
      CommitterBlocks pages = new CommitterBlocks(sealing, blocks.puts(), job, blocks.seat());
      LogReader tail = LogReader.ofLineage(sealing, blocks.puts().blocks(), job.id());
      sealer = new LogSealer(sealing, clock, job, log, pages, tail, paused);
      maybeCount();
      scope.execute(onceFirst);
      onceFirst = () -> {};
    }
  }

  private void written(List<Manifest> logged, List<Manifest> confirmed) {
    lineage.logged(logged, log.head());
    if (isPaired) {
      followPartner(logged);
    }
    if (sealer == null) {
      maybeStartSealing();
    } else {
      sealer.written(logged);
    }
    long done = log.confirmed();
    if (!confirmed.isEmpty()) {
      confirmed.forEach(punctuality::committed);
      maybeOrderCheckpoint();
      window.committed(done, confirmed.size(), log.head());
    } else if (holdsWindow && order == null && check.isComplete()) {
      maybeOrderCheckpoint();
    }
    announce();
    boolean first = owesFirstReport && !confirmed.isEmpty();
    owesFirstReport &= !first;
    if (first
        || hasEnded()
        || (done >= host.batchGroupEnd() && reportedThrough < host.batchGroupEnd())
        || done >= host.plannedThrough()) {
      reportedThrough = host.batchGroupEnd();
      host.report();
    }
  }

  private void followPartner(List<Manifest> logged) {
    if (sealer == null) {
      policy.follow(log.head().checkpoint());
    }
    if (!logged.isEmpty()) {
      check.passedElsewhere(Long.MAX_VALUE);
      beginsWithCheckpoint = false;
      maker.follow(logged.get(logged.size() - 1), log.head());
    }
    if (!finished.isEmpty()) {
      scope.execute(this::commitWhatIsReady);
    }
  }

  private boolean hasEnded() {
    return log.head().ended() && log.confirmed() == log.head().committed();
  }

  /**
   * An order is replaced if the window has since drawn far back from it, as it does where sparse
   * input turns dense.
   */
  private void maybeOrderCheckpoint() {
    Head head = log.head();
    long done = log.confirmed();
    if (sealer == null || head.ended() || head.checkpoint().batch() >= done || job.spec().isDry()) {
      return;
    }
    // The partner has let workers go further than is known here, so they would hear it too late.
    if (isPaired && done > Math.max(window.frontier(), partnersLimit)) {
      return;
    }
    // Empty batches get their manifests even beyond the window.
    long earliest = Math.max(window.frontier(), Math.max(head.committed(), maker.next() - 1));
    if (isPaired) {
      earliest = Math.max(earliest, Math.max(partnersLimit, orderedThrough + 1));
    }
    long batch = owners.checkpointBatch(earliest);
    boolean isDue =
        order != null
            ? order.batch() - batch > 8 * (batch - done)
            : policy.isDue(done, head, host.copiesDoubt());
    if (isDue) {
      orderCheckpoint(batch, false);
    }
  }

  private void orderCheckpoint(long batch, boolean awaited) {
    beginsWithCheckpoint &= batch < log.head().committed();
    order = policy.order(batch, log.head(), host.copiesDoubt(), host.rosterVersion(), awaited);
    orderedOn = log.head().checkpoint().batch();
    orderedThrough = batch;
    owners.checkpointOrdered(batch);
  }

  private boolean mayOrderAtCommitted() {
    Head head = log.head();
    return order == null && !head.ended() && head.checkpoint().batch() < head.committed();
  }

  /** The batch after which workers wait for a checkpoint to be ordered, or to count. */
  private long heldAfter() {
    if (beginsWithCheckpoint) {
      return log.confirmed();
    }
    // A long batch is let in only shortly before its close, so that another checkpoint may fit in.
    boolean waits =
        lineage.isFull() || policy.untilNextCloseMs(log.head()) > CommitTuning.WINDOW_AHEAD_MS;
    return order != null && waits && start.waitsForWindow()
        ? Math.max(order.batch(), window.frontier())
        : Long.MAX_VALUE;
  }

  /**
   * Where a loss rebuilds everything, losses that come faster than the replay ends would each begin
   * it anew. So once a checkpoint has been missed, the replay saves how far it has come.
   */
  private void maybeOrderInReplay() {
    if (order == null && !check.isComplete() && policy.hasMissedOne()) {
      long earliest = sequence == 0 ? check.confirmed() : check.frontier();
      LongStream.of(requireNonNull(start.root()).savable())
          .filter(batch -> batch >= earliest && batch > orderedThrough)
          .findFirst()
          .ifPresent(batch -> orderCheckpoint(batch, true));
    }
  }

  private void announce() {
    maybeOrderInReplay();
    Head head = log.head();
    if ((start.runsNoBatch() || beginsWithCheckpoint)
        && check.isComplete()
        && sealer != null
        && mayOrderAtCommitted()) {
      orderCheckpoint(head.committed(), start.runsNoBatch());
    }
    long done = check.isComplete() ? log.confirmed() : check.confirmed();
    if (check.isComplete() && head.checkpoint().batch() <= done) {
      checkpointed = head.checkpoint().batch();
    }
    long heldAfter = heldAfter();
    holdsWindow = heldAfter < Long.MAX_VALUE;
    // Two committers' numbers then agree but for the news since the last commit.
    sequence = Math.max(sequence + 1, isPaired ? (done + 1) << NEWS_BITS : 0);
    Members members = host.members().latest();
    host.announce(
        new CommitNews(
            sequence,
            done,
            window.tell(sequence, heldAfter),
            hasEnded(),
            order,
            checkpointed,
            Math.min(checkpointed, head.checkpoint().firmBatch()),
            head.trimMarks(job.id(), start.spent()),
            Twins.News.alone(head.committed()),
            head.writtenBy().equals(job.fence()) ? head.basis() : 0,
            isPaired && sealer != null
                ? new CommitNews.Term(members.epoch(), members.version())
                : null));
  }
}

package takt.engine.commit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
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
import takt.engine.policy.CommitTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.CheckpointOrder;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.Heartbeat;
import takt.engine.shuffle.ShuffleRoutes;
import takt.runtime.Advance;
import takt.runtime.Program;
import takt.store.BlockId;

/**
 * The task at the root of an attempt's tree. It checks replayed batches, commits new ones in order,
 * orders checkpoints and adds them to the log's head, and tells the workers how far they may run.
 */
public final class Committer {

  /** What the committer needs of its worker. */
  public interface Host {
    /** Passes news to this worker and down the tree. */
    void announce(CommitNews progress);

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

    /** Whether all nodes have this version of the protocol. */
    boolean hasLevel(int level);

    /** Whether only one of several hosts has workers up, or lately had. */
    boolean mayBeOnOneHost();

    /** See {@link takt.engine.protocol.Control.Plan#tailBytes}. */
    long tailBytes();

    /** The revision of the code that runs a batch. */
    int revisionAt(long batch);

    /** The oldest revision that is known to keep its state as the latest does. */
    int firstRevision();

    /** See {@link LayerPlanner#pieceBytes}. */
    long pieceBytes();

    /** See {@link LayerPlanner#leastStateBytes}. */
    long leastStateBytes();
  }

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
  private final TwinStoreDelay storeDelay;
  private final RecentWinners winners = new RecentWinners();
  private final CheckpointPolicy policy;
  private final OwnerNotes owners;
  private final Punctuality punctuality;
  private final Deque<RangeReceipt> finished = new ArrayDeque<>();
  private final CommitWindow window;
  private final LineageMeter lineage;

  /** Null in a second twin, which neither seals the log nor takes checkpoints. */
  private @Nullable LogSealer sealer;

  private boolean hasTwin;

  /**
   * The batch whose commit is reported to the coordinator at once, so that it can start a new twin.
   */
  private long reportAt = Long.MAX_VALUE;

  private long checkpointed;
  private long sequence;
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

  public Committer(
      Scope scope,
      ClusterClock clock,
      PendingPuts puts,
      AttemptStart start,
      AttemptLayout layout,
      ShuffleRoutes routes,
      Program program,
      Host host) {
    this.scope = scope;
    this.clock = clock;
    this.start = start;
    this.host = host;
    job = start.job();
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
    storeDelay = new TwinStoreDelay(job);
    owesFirstReport = layout.places().length > Grid.DIRECT_LIMIT;
    checkpointed = start.firstDone();
    log =
        new LogWriter(
            scope,
            clock,
            start,
            reader,
            new TwinCheck(program::stages),
            owners,
            host,
            this::written);
    blocks = new CommitterBlocks(scope, puts, job, routes.seat(routes.self()));
    outage = new OutageCopies(scope, puts.blocks(), job.id());
    maybeStartSealing();
    scope.every(
        CommitTuning.EXPIRY_MS,
        () -> {
          if (sealer != null && check.isComplete()) {
            sealer.maybeExpire();
          }
        });
    order = start.checkpoint();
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
            && sealer != null
            && mayOrderAtCommitted()
            && (policy.cannotWait(root.head()) || policy.makesRoomForValues(root.head()));
    punctuality = new Punctuality(clock, job);
    window = new CommitWindow(start, clock, root.head());
    scope.execute(this::announce);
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

  /** Takes the index of the checkpoint that was ordered, all of whose chunks have their copies. */
  public void checkpointStored(IndexParts index) {
    CheckpointOrder taken = requireNonNull(order);
    blocks.put(
        BlockId.Kind.CHECKPOINT,
        taken.batch(),
        Checkpoint.indexBlockOn(taken.sideOf(0)),
        () -> Checkpoint.Index.FORMAT.encode(index.whole()),
        block -> {
          Checkpoint checkpoint =
              policy.made(log.head(), taken, host.revisionAt(taken.batch()), block, index);
          Published.read(meta, job.spec(), published -> count(checkpoint, published));
        });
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
              host.report();
            }));
  }

  private void commitWhatIsReady() {
    while (check.isComplete() && precedents.isReady() && !finished.isEmpty()) {
      RangeReceipt batchRange = finished.remove();
      window.finished(maker.next(), batchRange, lineage.latestBytes());
      policy.ran(batchRange);
      maker.take(batchRange);
    }
    log.flush();
  }

  private void append(LogWriter.Entry entry) {
    Manifest manifest = entry.manifest();
    precedents.require(manifest);
    long counted = log.head().checkpoint().batch();
    log.append(
        manifest.isSkipped() ? entry : entry.with(owners.maybeNote(manifest, log.role(), counted)));
  }

  private void maybeStartSealing() {
    if (log.role() != TwinRole.SECOND_TWIN) {
      boolean paused = start.runsNoBatch() && job.state() == JobState.RUNNING;
      sealer = new LogSealer(scope, clock, job, log, blocks, reader, paused);
    }
  }

  private void written(List<Manifest> logged, List<LogWriter.Entry> confirmed) {
    lineage.logged(logged, log.head());
    if (sealer == null) {
      maybeStartSealing();
    } else {
      sealer.written(logged);
    }
    if (log.role() != TwinRole.ALONE) {
      hasTwin = true;
      logged.forEach(manifest -> storeDelay.seen(manifest, clock.millis()));
      logged.forEach(winners::committed);
    } else if (hasTwin) {
      hasTwin = false;
      winners.clear();
      policy.isAloneNow(log.head().checkpoint());
      reportAt = log.head().committed() + 3;
    }
    if (log.confirmed() >= reportAt) {
      reportAt = Long.MAX_VALUE;
      host.report();
    }
    long done = log.confirmed();
    if (!confirmed.isEmpty()) {
      confirmed.forEach(entry -> punctuality.committed(entry.manifest()));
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
    if (sealer == null || head.ended() || head.checkpoint().batch() >= done) {
      return;
    }
    // Empty batches get their manifests even beyond the window.
    long earliest = Math.max(window.frontier(), Math.max(head.committed(), maker.next() - 1));
    long batch = owners.checkpointBatch(earliest, log.role(), host.hasLevel(5));
    boolean isDue =
        order != null
            ? order.batch() - batch > 8 * (batch - done)
            : policy.isDue(done, head, host.copiesDoubt());
    if (isDue) {
      orderCheckpoint(batch, false);
    }
  }

  private void orderCheckpoint(long batch, boolean awaited) {
    order = policy.order(batch, log.head(), host.copiesDoubt(), host.rosterVersion(), awaited);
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

  private void announce() {
    Head head = log.head();
    if ((start.runsNoBatch() || beginsWithCheckpoint)
        && check.isComplete()
        && mayOrderAtCommitted()) {
      beginsWithCheckpoint = false;
      orderCheckpoint(head.committed(), start.runsNoBatch());
    }
    long done = check.isComplete() ? log.confirmed() : check.confirmed();
    if (check.isComplete() && head.checkpoint().batch() <= done) {
      checkpointed = head.checkpoint().batch();
    }
    long heldAfter = heldAfter();
    holdsWindow = heldAfter < Long.MAX_VALUE;
    host.announce(
        new CommitNews(
            ++sequence,
            done,
            window.tell(sequence, heldAfter),
            hasEnded(),
            order,
            checkpointed,
            Math.min(checkpointed, head.checkpoint().firmBatch()),
            head.trimMarks(job.id(), start.spent()),
            new CommitNews.Twin(
                head.committed(),
                log.leads() ? 0 : storeDelay.waitMs(),
                sealer != null,
                winners.latest()),
            head.writtenBy().equals(job.fence()) ? head.basis() : 0));
  }
}

package takt.engine.worker.batch;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import takt.engine.commit.CommitNews;
import takt.engine.commit.Committer;
import takt.engine.commit.Progress;
import takt.engine.commit.RangeReceipt;
import takt.engine.commit.Receipt;
import takt.engine.policy.CommitTuning;
import takt.engine.policy.Intervals;
import takt.engine.protocol.Heartbeat;
import takt.engine.worker.replay.ShuffleBackup;

/**
 * Lets batches into this worker's {@link StationChain} once they have closed, are planned and lie
 * in the committer's window, and hands on those that come out. Batches get no other scheduling.
 */
final class BatchSchedule implements StationChain.Listener {
  private final AttemptContext context;
  private final CarryChain carries;
  private final CarryExchange carryExchange;
  private final OpenBatches open;
  private final RangeOutput output;
  private final ReceiptTree receipts;
  private @Nullable LiveBatches liveBatches;
  private @Nullable StationChain pipeline;

  /** The last batches of revisions, which the worker forgets once a checkpoint covers them. */
  private final NavigableSet<Long> revisionEnds = new TreeSet<>();

  private long committed;

  /** The last batch that has been let in. */
  private long closed;

  /** The last batch that has gone to the output. */
  private long handedOn;

  private long limit;
  private long newsHeard;
  private long plannedThrough;
  private long heldAfter = Long.MAX_VALUE;
  private boolean ended;
  private long timerFor = Long.MIN_VALUE;
  private boolean proceeding;
  private boolean again;

  BatchSchedule(AttemptContext context, @Nullable Committer committer) {
    this.context = context;
    carries = new CarryChain(context, committer);
    carryExchange = new CarryExchange(context, carries, this::advanced);
    open = new OpenBatches(context);
    receipts = new ReceiptTree(context, committer);
    output = new RangeOutput(context, this::report);
    committed = context.start.committed().batch();
    if (context.start.rebuild() != null && committed >= 0) {
      context.delays.rebuildBegins();
    }
    handedOn = committed;
    limit = context.start.firstLimit();
    plannedThrough = context.start.plan().throughBatch();
    closed = committed;
  }

  /** Starts the first batch, now that the lanes have their state. */
  void begin() {
    context.delays.rebuildEnds();
    liveBatches = LiveBatches.live(context);
    noteRevisionEnds();
    beginPipeline();
    advanced();
  }

  Heartbeat.Milestones milestones() {
    return receipts.milestones.summary();
  }

  long plannedThrough() {
    return plannedThrough;
  }

  /** The last batch that all lanes have read, or know to be empty. */
  long readThrough() {
    return pipeline == null ? committed : pipeline.readThrough();
  }

  void plan(long throughBatch) {
    plannedThrough = Math.max(plannedThrough, throughBatch);
    advanced();
  }

  boolean holdAfter(long batch) {
    if (closed <= batch) {
      heldAfter = batch;
    }
    return heldAfter == batch;
  }

  void liftHold() {
    heldAfter = Long.MAX_VALUE;
    noteRevisionEnds();
    advanced();
  }

  void progress(CommitNews news) {
    limit = news.limit();
    newsHeard = news.sequence();
    ended |= news.ended();
    committed = Math.max(committed, news.done());
    open.releaseThrough(committed);
    carries.forgetBefore(committed);
    advanced();
  }

  /** Whether this worker has anything that waits on the committer. */
  boolean awaitsNews() {
    return !ended && (receipts.ownThrough() > committed || limit <= committed);
  }

  void close() {
    open.releaseThrough(Long.MAX_VALUE);
  }

  @Override
  public void advanced() {
    again = true;
    if (proceeding) {
      return;
    }
    proceeding = true;
    while (again && pipeline != null && !ended && context.scope.isOpen()) {
      again = false;
      proceed(pipeline);
    }
    proceeding = false;
  }

  @Override
  public void read(long batch, long nextInput) {
    carryExchange.read(batch, nextInput);
  }

  private void noteRevisionEnds() {
    long end = committed - 1;
    do {
      end = context.localState.revisions().lastBatchAt(end + 1);
      revisionEnds.add(end);
    } while (end < Long.MAX_VALUE);
  }

  /**
   * Another revision or phase begins only when the one before has left the lanes. An iteration
   * reads what the load has written, and ef2796fd let an upgrade move a store to another stage.
   */
  private void beginPipeline() {
    int[] lanes = requireNonNull(liveBatches).lanes();
    pipeline = new StationChain(context, lanes, handedOn + 1, carries, open, this);
    again = true;
  }

  private void proceed(StationChain running) {
    long lastOfRevision = requireNonNull(revisionEnds.ceiling(running.firstBatch));
    boolean nextIsKnown = carries.knownThrough() > handedOn;
    if (nextIsKnown
        && (handedOn == lastOfRevision
            || carries.readsSource(handedOn + 1) != running.readsSource)) {
      beginPipeline();
      return;
    }
    // Empty batches pass beyond the plan, but a shadow may pass none before its live job.
    long last = Math.min(heldAfter, context.job.spec().isShadow() ? plannedThrough : heldAfter);
    closed = Math.max(closed, Math.min(lastClosed(running), Math.min(last, lastOfRevision)));
    running.proceed(closed, Math.min(limit, plannedThrough), committed);
    receipts.holdAfter(carries.endedThrough());
    long through = running.ripeThrough(handedOn);
    if (through > handedOn) {
      handOn(running, through);
      again = true;
    }
  }

  /** Sets a timer for the next close, if the clock decides that. */
  private long lastClosed(StationChain running) {
    if (!context.job.mode().paced() || !running.readsSource) {
      // Input that ends without ending the job would be passed over without end.
      return context.job.traits().bounded() ? committed + CommitTuning.LONGEST_LEAP : limit;
    }
    long nowMicros = context.node.clock().micros();
    long next = Math.max(closed + 1, context.job.batchesClosedBy(Math.floorDiv(nowMicros, 1000)));
    wakeFor(next, 1000 * context.job.closesAtMs(next) - nowMicros);
    return next - 1;
  }

  /** Looks again before a distant close, since a new leader may put a wrong time right. */
  private void wakeFor(long batch, long micros) {
    if (timerFor != batch) {
      timerFor = batch;
      long waitMicros = Math.min(micros, 1000 * Intervals.UPKEEP_MS);
      long dueMs = context.scope.millis() + waitMicros / 1000;
      Runnable wake =
          () -> {
            timerFor = timerFor == batch ? Long.MIN_VALUE : timerFor;
            // A worker that is behind is busy, so its timers are late with no pause.
            if (readThrough() >= batch - 1) {
              context.delays.paused(context.scope.millis() - dueMs);
            }
            advanced();
          };
      context.scope.world().loop().scheduleNanos(1000 * waitMicros, context.scope.guard(wake));
    }
  }

  private void handOn(StationChain running, long through) {
    long after = handedOn;
    handedOn = through;
    if (running.way == CarryChain.Way.THROUGH_ROOT) {
      for (long batch : List.copyOf(carries.agenda().subSet(after, false, through, true))) {
        BatchSums sums = open.open(batch, carries.stagesAt(batch));
        carryExchange.exchange(carries.step(batch), sums.partials(inputEndsAt() <= batch));
      }
    }
    List<BatchSums> batches = open.between(after, through);
    ShuffleBackup.Run kept = requireNonNull(liveBatches).kept();
    if (context.keepsShuffleBuffers(carries.step(through))) {
      batches.forEach(batch -> context.keep(kept, batch.batch, batch.made));
    } else {
      context.localState.shuffleBackup().skip(kept, through);
    }
    output.store(through, batches);
  }

  private long inputEndsAt() {
    return context.job.traits().bounded()
        ? Arrays.stream(context.laneInputs).mapToLong(LaneInput::endsAt).max().orElseThrow()
        : Long.MAX_VALUE;
  }

  private void report(long through, List<Receipt> batches) {
    Progress progress =
        new Progress(
            through,
            inputEndsAt(),
            newsHeard,
            requireNonNull(pipeline).reached(),
            context.localState.shuffleBackup().isHalfFull());
    receipts.addOwn(new RangeReceipt(progress, batches));
    context.tree.expectNews();
  }
}

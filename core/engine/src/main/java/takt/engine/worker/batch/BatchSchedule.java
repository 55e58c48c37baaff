package takt.engine.worker.batch;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.engine.commit.CommitNews;
import takt.engine.commit.Committer;
import takt.engine.commit.Progress;
import takt.engine.commit.RangeReceipt;
import takt.engine.commit.Receipt;
import takt.engine.policy.CommitTuning;
import takt.engine.policy.Intervals;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.Heartbeat;
import takt.engine.worker.replay.ShuffleBackup;
import takt.runtime.Step;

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
  private final Verification verification;
  private final Runnable settled;
  private final Confirmations confirmations;
  private final @Nullable PartnerCheck partnerCheck;
  private @Nullable LiveBatches liveBatches;
  private @Nullable StationChain pipeline;

  /** The last batches of revisions, which the worker forgets once a checkpoint covers them. */
  private final NavigableSet<Long> revisionEnds = new TreeSet<>();

  /** The last batch that is committed, and that this worker has verified. */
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

  // See atRest.
  private long restsAfter = Long.MAX_VALUE;
  private @Nullable Consumer<Rest> onRest;

  private long timerFor = Long.MIN_VALUE;
  private boolean proceeding;
  private boolean again;

  /**
   * @param settled hears, with pairs, that {@link #settledThrough} may have risen
   */
  BatchSchedule(
      AttemptContext context,
      @Nullable Committer committer,
      Verification verification,
      Runnable settled) {
    this.context = context;
    this.verification = verification;
    this.settled = settled;
    partnerCheck = context.layout.isPaired() ? new PartnerCheck(context) : null;
    if (partnerCheck != null) {
      new BasisProbe(context, verification);
    }
    carries = new CarryChain(context, committer);
    carryExchange = new CarryExchange(context, carries, this::advanced);
    open = new OpenBatches(context);
    receipts = new ReceiptTree(context, committer);
    output = new RangeOutput(context, this::report);
    committed = context.start.committed().batch();
    if (context.start.rebuild() != null && committed >= 0) {
      context.delays.rebuildBegins();
    }
    confirmations = new Confirmations(context.scope, committed);
    handedOn = committed;
    limit = context.start.firstLimit();
    plannedThrough = context.start.plan().throughBatch();
    closed = committed;
  }

  /**
   * Starts the first batch, now that the lanes have their state.
   *
   * @param assigned runs once they have all their key groups, before any of those runs
   */
  void begin(Runnable assigned) {
    context.delays.rebuildEnds();
    liveBatches = LiveBatches.live(context);
    assigned.run();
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

  boolean hasBegun() {
    return liveBatches != null;
  }

  /** No lane has begun a later live batch. */
  long reached() {
    return pipeline == null ? handedOn : Math.max(handedOn, pipeline.reached());
  }

  /** The last batch that all lanes have read, or know to be empty. */
  long readThrough() {
    return pipeline == null ? committed : pipeline.readThrough();
  }

  long computedThrough() {
    return handedOn;
  }

  /** With pairs, the last batch that this member has computed, from cuts that are confirmed. */
  long confirmedThrough() {
    return confirmations.through();
  }

  /** Likewise, and whose frames it needs no more. */
  long settledThrough() {
    return Math.min(confirmations.through(), carries.endedThrough());
  }

  /** The last batch that has been let in. */
  long closed() {
    return closed;
  }

  /**
   * Begins no further batch until those that have begun are computed, and calls back at that
   * moment. A job with time to spare is at rest before its next batch closes, and so loses nothing.
   */
  void atRest(Consumer<Rest> then) {
    long least = Math.max(handedOn, context.start.committed().batch() + 1);
    restsAfter = Math.max(least, pipeline == null ? least : pipeline.reached());
    onRest = then;
    advanced();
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
    committed = Math.max(committed, verification.verified());
    ended |= news.ended() && committed >= news.done();
    if (context.layout.isPaired()) {
      receipts.committed(news.done());
    }
    context.basis.forgetBefore(committed);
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
    if (partnerCheck != null) {
      settled.run();
    }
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
   * reads what the load has written, and 0.2.0 let an upgrade move a store to another stage.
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
    maybeRest();
    running.proceed(
        closed, Math.min(restsAfter, Math.min(limit, plannedThrough)), verification.needed());
    receipts.holdAfter(carries.endedThrough());
    long through = running.ripeThrough(handedOn);
    if (through > handedOn) {
      handOn(running, through);
      again = true;
    }
  }

  private void maybeRest() {
    Consumer<Rest> then = onRest;
    if (then != null && handedOn >= restsAfter && carries.endedThrough() >= handedOn) {
      onRest = null;
      restsAfter = Long.MAX_VALUE;
      List<Position> cuts =
          Arrays.stream(context.laneInputs).flatMap(input -> input.positions().stream()).toList();
      then.accept(
          new Rest(
              new AttemptStart.Point(handedOn, carries.after(handedOn), cuts),
              context.revisionAt(handedOn),
              context.basis.after(handedOn)));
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
    List<Runnable> exchanges = new ArrayList<>();
    if (running.way == CarryChain.Way.THROUGH_ROOT) {
      for (long batch : List.copyOf(carries.agenda().subSet(after, false, through, true))) {
        BatchSums sums = open.open(batch, carries.stagesAt(batch));
        Step step = carries.step(batch);
        List<CarryExchange.Partial> partials = sums.partials(inputEndsAt() <= batch);
        exchanges.add(() -> carryExchange.exchange(step, partials));
      }
    }
    List<BatchSums> batches = open.between(after, through);
    PartnerCheck check = partnerCheck;
    if (check == null) {
      exchanges.forEach(Runnable::run);
    } else {
      // A carry's messages have no basis, so they wait until they lean on no guess.
      PartnerCheck.Report report = check.describe(after + 1, through, batches);
      confirmations.add(
          through,
          batches,
          () -> {
            exchanges.forEach(Runnable::run);
            check.add(report);
            settled.run();
          });
    }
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

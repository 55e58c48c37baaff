package takt.engine.worker.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.engine.commit.Receipt;
import takt.engine.job.Endpoint;
import takt.engine.log.Holdup;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.CommitTuning;
import takt.engine.shuffle.FrameKeys;
import takt.engine.shuffle.Shuffle;
import takt.runtime.Lane;
import takt.runtime.Parcel;
import takt.runtime.StageResult;
import takt.runtime.Step;
import takt.store.BlockId;
import takt.store.BlockRef;

/**
 * One batch on one worker: a stage on every lane, a shuffle, the next stage, and at last its output
 * and its receipt. It lives until the batch is committed, since peers may ask for its frames until
 * then.
 */
final class BatchRun {
  /** What a batch tells its {@link BatchSchedule}. */
  interface Listener {
    /** Something has happened that may let a stage or a batch start. */
    void advanced();

    /**
     * The lanes have read the batch.
     *
     * @param nextInput the first later batch that may have input on this worker
     */
    void read(BatchRun batch, long nextInput);

    /** No worker has input for a long run of batches after this one, until {@code nextInput}. */
    void pausesAfter(BatchRun batch, long nextInput);

    /** The lanes are done with the batch. */
    void computed(BatchRun batch, List<CarryExchange.Partial> partials);

    /** At the root: the whole cluster has finished the batch. */
    void finished(BatchRun batch, Receipt receipt);
  }

  private static final byte[] NO_ROWS = {};

  private final AttemptContext context;
  private final Scope scope;
  private final LiveBatches liveBatches;
  private final Step step;
  private final int stages;
  private final Listener listener;
  private final BatchSums sums;
  private final PendingCuts pendingCuts;
  private final long cutAtMs;
  private @Nullable List<Parcel> input = List.of();
  private int stagesStarted;
  private int stagesDone;
  private long stagesMs;
  private boolean onLanes;

  /** Whether the stage under way has a second round to come, for hot keys that are split. */
  private boolean splits;

  /**
   * The batch before, while it is being computed. This one waits for it to finish first, since a
   * second round may have delayed it.
   */
  private @Nullable BatchRun earlier;

  private boolean awaitsEarlier;

  BatchRun(
      AttemptContext context,
      LiveBatches liveBatches,
      Step step,
      int stages,
      long lateMs,
      Listener listener) {
    this.context = context;
    this.liveBatches = liveBatches;
    this.step = step;
    this.stages = stages;
    this.listener = listener;
    scope = context.scope.child();
    pendingCuts = new PendingCuts(context, scope);
    sums = new BatchSums(stages, context.lanes.count());
    cutAtMs = context.node.clock().millis();
    sums.took(context.holdup(Holdup.Kind.START, lateMs, 0));
  }

  Step step() {
    return step;
  }

  long sizeBytes() {
    return sums.sizeBytes();
  }

  boolean hasReadSource() {
    return stagesDone > 0;
  }

  boolean isOnLanes() {
    return onLanes;
  }

  boolean isComputed() {
    return stagesDone == stages;
  }

  /** Gives the next stage to the lanes, if its input is here and the batch before has begun it. */
  void maybeStartStage(@Nullable BatchRun before) {
    earlier = before;
    if (awaitsEarlier && before == null) {
      awaitsEarlier = false;
      scope.execute(this::stageDone);
    }
    List<Parcel> parcels = input;
    if (parcels != null && (before == null || before.stagesStarted > stagesStarted)) {
      input = null;
      runRound(stagesStarted++, false, parcels);
    }
  }

  private void runRound(int stage, boolean second, List<Parcel> parcels) {
    onLanes = true;
    long startedMs = scope.millis();
    Runnable one = Countdown.of(liveBatches.lanes().length + 1, () -> roundDone(stage, startedMs));
    List<List<Parcel>> byLane = byLane(parcels);
    for (int index : liveBatches.lanes()) {
      List<Parcel> its = byLane.get(index);
      context.lanes.run(
          index,
          scope,
          its,
          context.withTrail(step.batch(), stage, lane -> compute(lane, index, stage, second, its)),
          part -> {
            sums.add(stage, second, index, part);
            pendingCuts.add(part.cuts());
            one.run();
          },
          BatchSums.Part::release);
    }
    if (liveBatches.lanes().length == 0) {
      scope.execute(one);
    } else {
      one.run();
    }
  }

  void release() {
    scope.close();
    sums.release();
  }

  private List<List<Parcel>> byLane(List<Parcel> parcels) {
    List<List<Parcel>> byLane = new ArrayList<>();
    for (int index = 0; index < context.lanes.count(); index++) {
      byLane.add(new ArrayList<>());
    }
    for (Parcel parcel : parcels) {
      byLane.get(context.local(parcel.lane())).add(parcel);
    }
    return byLane;
  }

  /** Runs on the lane's thread. */
  private BatchSums.Part compute(
      Lane lane, int index, int stage, boolean second, List<Parcel> parcels) throws IOException {
    EventLoop loop = scope.world().loop();
    long startedNanos = loop.nanos();
    if (stage > 0) {
      StageResult result =
          second ? lane.runSplit(step, stage, parcels) : lane.run(step, stage, parcels);
      return new BatchSums.Part(result, LaneInput.Cuts.NONE, loop.nanos() - startedNanos);
    }
    LaneInput.Reading input = context.laneInputs[index].new Reading(step.batch());
    StageResult result = lane.runFirst(step, input);
    return new BatchSums.Part(result, input.cuts, loop.nanos() - startedNanos);
  }

  private void roundDone(int stage, long startedMs) {
    onLanes = false;
    long tookMs = scope.millis() - startedMs;
    sums.took(context.holdup(Holdup.Kind.STAGE, tookMs, stage));
    stagesMs += tookMs;
    context.delays.computed(stagesMs);
    if (splits) {
      splits = false;
      shuffleAside(stage);
    } else if (stage == stages - 1 && earlier != null && !earlier.isComputed()) {
      awaitsEarlier = true;
    } else {
      stageDone();
      return;
    }
    listener.advanced();
  }

  private void stageDone() {
    int stage = stagesDone++;
    earlier = null;
    if (stage == 0) {
      listener.read(this, sums.nextInput());
    }
    if (isComputed()) {
      finish();
    } else {
      shuffle(stage);
    }
    listener.advanced();
  }

  private void shuffle(int stage) {
    boolean pauses = stage == 0 && sums.nextInput() > step.batch() + CommitTuning.MAX_WINDOW;
    Shuffle.exchange(
        context.transport,
        step.batch(),
        stage + 1,
        sums.made.parcels(stage),
        pauses ? sums.nextInput() : 0,
        sums.made.splits(stage),
        delivery -> {
          if (delivery.least() > 0) {
            listener.pausesAfter(this, delivery.least());
          }
          sums.shuffled(delivery);
          splits = delivery.splits();
          input = delivery.parcels();
          listener.advanced();
        });
  }

  private void shuffleAside(int stage) {
    Shuffle.exchangeAside(
        context.transport,
        step.batch(),
        stage,
        sums.made.forSecondRound(stage),
        delivery -> {
          sums.shuffled(delivery);
          runRound(stage, true, delivery.parcels());
          listener.advanced();
        });
  }

  private void finish() {
    if (!context.job.spec().sink().equals(Endpoint.DISCARD)) {
      OutputLimit.require(step.batch(), sums.outputBytes());
    }
    context.keep(liveBatches.kept(), step, sums.made);
    listener.computed(this, sums.partials(inputEnded()));
    if (context.job.spec().sink().equals(Endpoint.DISCARD)) {
      store(false);
    } else {
      context.gate.ask(step.batch(), scope.guarded(this::store));
    }
  }

  /** Stores the rows, unless they are discarded or a twin has committed the batch. Then reports. */
  private void store(boolean needed) {
    ByteBuf rows = needed ? sums.takeRows(scope.world().allocator()) : null;
    if (rows == null) {
      sums.releaseRows();
      report(List.of(), NO_ROWS);
      return;
    }
    if (rows.readableBytes() <= CommitTuning.MANIFEST_ROW_BYTES && context.computesAlone()) {
      byte[] few = ByteBufUtil.getBytes(rows);
      rows.release();
      report(List.of(), few);
      return;
    }
    long startedMs = scope.millis();
    BlockId id =
        context.blockId(
            BlockId.Kind.OUTPUT, step.batch(), context.outputShelf(step.batch()), context.seat);
    context.puts.put(
        id,
        rows,
        scope.guarded(
            block -> {
              sums.took(context.holdup(Holdup.Kind.STORE, scope.millis() - startedMs, stages - 1));
              report(List.of(block), NO_ROWS);
            }),
        block -> {});
  }

  private boolean inputEnded() {
    return context.job.traits().bounded() && sums.partitionsEnded();
  }

  private void report(List<BlockRef> blocks, byte[] rows) {
    Receipt own =
        sums.receipt(
            blocks, rows, inputEnded(), cutAtMs, context.localState.shuffleBackup().isHalfFull());
    pendingCuts.onceConfirmed(() -> send(own));
  }

  private void send(Receipt own) {
    context.tree.gather(
        FrameKeys.receipt(step.batch()),
        Receipt.class,
        own,
        Receipt::merge,
        whole -> listener.finished(this, whole));
    context.tree.expectNews();
  }
}

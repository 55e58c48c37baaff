package takt.engine.worker.batch;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.LongFunction;
import takt.api.connector.Cut;
import takt.base.EventLoop;
import takt.base.World;
import takt.engine.log.Holdup;
import takt.engine.migrations.VotedEntrance;
import takt.engine.policy.CommitTuning;
import takt.engine.protocol.BatchTrace;
import takt.engine.protocol.Milestone;
import takt.engine.shuffle.Shuffle;
import takt.engine.worker.host.Lanes;
import takt.runtime.Lane;
import takt.runtime.ShuffleBuffer;
import takt.runtime.StageResult;
import takt.runtime.Step;

/**
 * The stages of one revision, or of one phase of an iterative job, on this worker: a {@link
 * Station} for each, and an {@link Entrance} between each two. Batches flow through in order, and
 * each part takes on at once all that have reached it.
 */
final class StationChain {
  /** Hears, on the loop, what the lanes have done. */
  interface Listener {
    /** Something has happened that may let a station or an exchange go on. */
    void advanced();

    /** A lane has read a batch, and has no input before {@code nextInput}. */
    void read(long batch, long nextInput);
  }

  private static final NavigableSet<Long> NO_AGENDA = Collections.emptyNavigableSet();

  final long firstBatch;
  final CarryChain.Way way;
  final boolean readsSource;

  private final AttemptContext context;
  private final CarryChain carries;
  private final OpenBatches open;
  private final Listener listener;
  private final int stages;
  private final Station first;
  private final List<LaterStage> later = new ArrayList<>();
  private final Partials partials = new Partials();

  StationChain(
      AttemptContext context,
      int[] lanes,
      long firstBatch,
      CarryChain carries,
      OpenBatches open,
      Listener listener) {
    this.context = context;
    this.firstBatch = firstBatch;
    this.carries = carries;
    this.open = open;
    this.listener = listener;
    carries.restartAt(firstBatch);
    way = carries.wayAt(firstBatch);
    readsSource = carries.readsSource(firstBatch);
    stages = carries.stagesAt(firstBatch);
    first = station(lanes, 0, false);
    for (int stage = 1; stage < stages; stage++) {
      later.add(new LaterStage(lanes, stage));
    }
  }

  /** The last batch that all lanes have read or passed over. */
  long readThrough() {
    return first.through();
  }

  /** The last batch that has been through all stages here. */
  long computedThrough() {
    return later.isEmpty() ? first.through() : later.get(stages - 2).helping.through();
  }

  /** See {@link Station#ripeThrough}. */
  long ripeThrough(long taken) {
    return ripeThrough(stages - 1, taken);
  }

  /** See {@link Station#reached}. */
  long reached() {
    long reached = first.reached();
    for (LaterStage stage : later) {
      reached = Math.max(reached, stage.owning.reached());
    }
    return reached;
  }

  /**
   * Starts all that can start, the oldest batches first. Later stages get more room than the first,
   * so that what has been read can always go on at full speed.
   *
   * @param closed the last batch that may be read or passed over
   * @param limit the last batch that may be run
   * @param needed see {@link Station.Bounds}
   */
  void proceed(long closed, long limit, long needed) {
    long computed = computedThrough();
    long sizeBytes = open.sizeBytes();
    long hotBytes = open.hotOwnersBytes();
    boolean firstHasRoom = !context.isTooMuch(sizeBytes) && !isTooMuchForOne(hotBytes);
    boolean laterHaveRoom = !context.isTooMuch(sizeBytes / 2) && !isTooMuchForOne(hotBytes / 2);
    for (int index = later.size() - 1; index >= 0; index--) {
      later
          .get(index)
          .proceed(input -> new Station.Bounds(input, limit, needed, laterHaveRoom, computed));
    }
    boolean waitsForCarry = way == CarryChain.Way.THROUGH_ROOT;
    long input = waitsForCarry ? Math.min(closed, carries.knownThrough()) : closed;
    first.proceed(
        new Station.Bounds(input, limit, needed, firstHasRoom, computed), carries.agenda());
    later.forEach(LaterStage::maybeShuffle);
  }

  private boolean isTooMuchForOne(long receivedBytes) {
    World world = context.scope.world();
    return receivedBytes * world.recordScale() > world.heapBytes() / CommitTuning.HEAP_TO_HOT_BYTES;
  }

  private long ripeThrough(int stage, long taken) {
    return stage == 0 ? first.ripeThrough(taken) : later.get(stage - 1).ripeThrough(taken);
  }

  private Station station(int[] lanes, int stage, boolean secondRound) {
    return new Station(
        context, lanes, firstBatch - 1, new Round(stage, secondRound), listener::advanced);
  }

  private void deliver(long shuffleBatch, Shuffle.Delivery<?> delivery, Station to) {
    BatchSums sums = open.open(shuffleBatch, stages);
    sums.shuffled(delivery);
    for (Shuffle.Dated each : delivery.dated()) {
      sums = sums.batch == each.batch() ? sums : open.open(each.batch(), stages);
      sums.received(each.shuffleBuffer(), each.batch() > shuffleBatch);
      to.deliver(each.batch(), each.shuffleBuffer());
    }
  }

  /** A stage after the first, with its second round, in which lanes help with hot keys. */
  private final class LaterStage implements Entrance.Receiver {
    final int stage;
    final Entrance entrance;
    final Station owning;
    final Station helping;

    LaterStage(int[] lanes, int stage) {
      this.stage = stage;
      owning = station(lanes, stage, false);
      helping = station(lanes, stage, true);
      entrance =
          context.start.byMarks()
              ? new MarkedEntrance(context, stage, firstBatch - 1, this)
              : new VotedEntrance(context, stage, firstBatch - 1, this);
    }

    long ripeThrough(long taken) {
      return Math.min(owning.ripeThrough(taken), helping.ripeThrough(taken));
    }

    void maybeShuffle() {
      entrance.offer(StationChain.this.ripeThrough(stage - 1, entrance.sentThrough()));
    }

    void proceed(LongFunction<Station.Bounds> boundsOfInput) {
      long input = Math.min(entrance.through(), carries.knownThrough());
      owning.proceed(boundsOfInput.apply(input), carries.agenda());
      entrance.offerAside(owning);
      helping.proceed(boundsOfInput.apply(entrance.asideThrough()), NO_AGENDA);
    }

    private boolean takesPartials() {
      return stage == 1 && way == CarryChain.Way.WITH_SHUFFLE;
    }

    @Override
    public List<Partials.Point> partials(long from, long last) {
      return takesPartials() ? partials.between(context.programAt(from), from, last) : List.of();
    }

    @Override
    public void entered(
        long from, long last, Shuffle.Delivery<?> delivery, List<Partials.Point> all) {
      deliver(from, delivery, owning);
      if (takesPartials()) {
        carries.fold(all, last);
      }
    }

    @Override
    public void cameAside(long from, Shuffle.Delivery<?> delivery) {
      deliver(from, delivery, helping);
    }

    @Override
    public void advanced() {
      listener.advanced();
    }
  }

  /** Runs one round of a stage, and sends its results on their ways. */
  private final class Round implements Station.Work {
    private final int stage;
    private final boolean isSecond;

    Round(int stage, boolean isSecond) {
      this.stage = stage;
      this.isSecond = isSecond;
    }

    @Override
    public boolean isReady(int index, long batch) {
      return stage > 0 || !readsSource || context.laneInputs[index].ready(batch);
    }

    @Override
    public BatchSums.Part run(Lane lane, int index, long batch, List<ShuffleBuffer> shuffleBuffers)
        throws IOException {
      Lanes.Task<BatchSums.Part> task =
          its -> compute(its, index, carries.step(batch), shuffleBuffers);
      return context.withTrail(batch, stage, task).run(lane);
    }

    private BatchSums.Part compute(
        Lane lane, int index, Step step, List<ShuffleBuffer> shuffleBuffers) throws IOException {
      EventLoop loop = context.scope.world().loop();
      long startedNanos = loop.nanos();
      LaneInput.Cuts cuts = LaneInput.Cuts.NONE;
      StageResult result;
      if (stage > 0) {
        result =
            isSecond
                ? lane.runSplit(step, stage, shuffleBuffers)
                : lane.run(step, stage, shuffleBuffers);
      } else {
        LaneInput.Reading input = context.laneInputs[index].new Reading(step.batch());
        result = lane.runFirst(step, input);
        cuts = input.cuts;
      }
      return BatchSums.Part.of(step.batch(), result, cuts, loop.nanos() - startedNanos);
    }

    @Override
    public void ran(int index, BatchSums.Part part, Station.Task task) {
      long batch = part.batch();
      StageResult result = part.result();
      BatchSums sums = open.add(stages, stage, isSecond, index, part);
      sums.took(context.holdup(Holdup.Kind.STAGE, task.msABatch(), stage));
      context.delays.computed(sums.stagesMs());
      if (context.trace.isOn()) {
        long givenMs = context.trace.afterCloseMs(batch, task.givenAtMs());
        long busyMicros = part.busyNanos() / 1000;
        context.trace.note(
            BatchTrace.Step.RAN, batch, batch, stage, isSecond ? 1 : 0, givenMs, busyMicros);
      }
      if (stage > 0) {
        later.get(stage - 1).entrance.addHandedOut(batch, result.handedOut());
      } else if (readsSource) {
        read(index, part, sums, task);
      }
      if (stage + 1 < stages) {
        LaterStage next = later.get(stage);
        // The lane may hold records for any later stage.
        next.owning.require(index, batch);
        next.entrance.add(batch, result);
      }
    }

    private void read(int index, BatchSums.Part part, BatchSums sums, Station.Task task) {
      long nextInput = part.cuts().nextBatch();
      if (context.job.mode().paced()) {
        long lateMs = task.givenAtMs() - context.job.closesAtMs(part.batch());
        sums.took(context.holdup(Holdup.Kind.START, lateMs, 0));
        sums.passed(Milestone.BEGUN, lateMs);
        sums.passed(Milestone.READ, context.sinceCloseMs(part.batch()));
      }
      if (way == CarryChain.Way.WITH_SHUFFLE) {
        boolean ended = context.job.traits().bounded() && nextInput == Cut.ENDED;
        partials.add(index, new Partials.Point(part.batch(), part.result().partial(), ended));
      }
      if (stages > 1 && part.hasInput()) {
        context.basis.read(part.batch(), part.cuts().ends());
      }
      PendingCuts.watch(context, part.cuts());
      listener.read(part.batch(), nextInput);
    }
  }
}

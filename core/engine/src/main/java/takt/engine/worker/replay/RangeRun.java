package takt.engine.worker.replay;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.engine.commit.ReplayDigests;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.protocol.AttemptStart;
import takt.engine.shuffle.Bundles;
import takt.engine.shuffle.FrameKeys;
import takt.engine.shuffle.Shuffle;
import takt.engine.shuffle.ShuffleBuffers;
import takt.engine.worker.batch.AttemptContext;
import takt.engine.worker.batch.BatchShuffleBuffers;
import takt.runtime.Lane;
import takt.runtime.ShuffleBuffer;
import takt.runtime.StageResult;
import takt.runtime.Step;

/**
 * One batch range of a replay on one worker: some consecutive batches that are run together. A
 * stage runs on all of them, and one shuffle then carries all that the rebuilt key groups need
 * next, both newly made and kept shuffle buffers. Its frames have the keys of its last batch.
 */
final class RangeRun {
  /**
   * What a lane made in one round of a stage: a result for each step, if it ran any, and bundles.
   *
   * @param setAside bundles for the next stage's second round
   * @param handedOut bundles for this stage's
   */
  private record Part(
      boolean secondRound,
      Map<Long, StageResult> results,
      List<ShuffleBuffer> bundles,
      List<ShuffleBuffer> setAside,
      List<ShuffleBuffer> handedOut) {
    List<ShuffleBuffer> allShuffleBuffers() {
      List<ShuffleBuffer> all = new ArrayList<>(bundles);
      all.addAll(setAside);
      all.addAll(handedOut);
      results.values().forEach(result -> all.addAll(result.allShuffleBuffers()));
      return all;
    }

    void release() {
      ShuffleBuffers.release(allShuffleBuffers());
    }
  }

  private final Replay replay;
  private final AttemptContext context;
  private final Scope scope;
  private final AttemptStart.BatchRange batchRange;
  private final List<Step> steps;

  /**
   * By batch, the split keys of those that are {@linkplain takt.engine.log.SplitKeys replayed by
   * sums}.
   */
  private final Map<Long, long[]> summedKeys = new HashMap<>();

  /** By stage. */
  private final List<List<Part>> parts = new ArrayList<>();

  private @Nullable List<ShuffleBuffer> input = List.of();
  private int stagesDone;

  /** Whether the stage under way has a second round to come. */
  private boolean splits;

  private long sizeBytes;

  RangeRun(Replay replay, AttemptStart.BatchRange batchRange, List<Step> steps) {
    this.replay = replay;
    this.batchRange = batchRange;
    this.steps = steps;
    context = replay.context;
    scope = context.scope.child();
    for (AttemptStart.Point point : batchRange.batches()) {
      // An accepted replay may run other code than the batch did.
      if (point.summedKeys().length > 0 && context.programAt(point.batch()).splitsOnlyLast()) {
        summedKeys.put(point.batch(), point.summedKeys());
      }
    }
  }

  long lastBatch() {
    return batchRange.lastBatch();
  }

  long sizeBytes() {
    return sizeBytes;
  }

  boolean hasReadSource() {
    return stagesDone > 0;
  }

  boolean isComputed() {
    return stagesDone == batchRange.stages();
  }

  /**
   * Gives the next stage to the lanes if its input is here and the batch range before is far enough
   * ahead. An iteration's first stage reads what the load's last one wrote.
   */
  void maybeStartStage(@Nullable RangeRun before) {
    List<ShuffleBuffer> bundles = input;
    int stage = parts.size();
    boolean inTurn =
        before == null
            || before.parts.size() == before.batchRange.stages()
            || (!context.program.iterates() && before.parts.size() > stage);
    boolean awaitsEarlierCode =
        before != null
            && !before.isComputed()
            && !context.mayOverlap(before.lastBatch(), lastBatch());
    if (bundles == null || !inTurn || awaitsEarlierCode) {
      return;
    }
    input = null;
    parts.add(new ArrayList<>());
    runRound(stage, false, bundles);
  }

  private void runRound(int stage, boolean second, List<ShuffleBuffer> bundles) {
    Runnable one = Countdown.of(context.lanes.count(), () -> roundDone(stage));
    for (int i = 0; i < context.lanes.count(); i++) {
      int index = i;
      List<ShuffleBuffer> its =
          bundles.stream().filter(b -> context.local(b.lane()) == index).toList();
      List<ShuffleBufferResend.Item> kept = second ? List.of() : keptShare(stage, index);
      List<ShuffleBuffer> lent = new ArrayList<>(its);
      kept.forEach(item -> lent.addAll(item.shuffleBuffers()));
      kept.forEach(item -> lent.addAll(item.setAside()));
      context.lanes.run(
          index,
          scope,
          lent,
          lane -> compute(lane, index, stage, second, its, kept),
          part -> {
            parts.get(stage).add(part);
            sizeBytes += ShuffleBuffers.sizeBytes(part.allShuffleBuffers());
            one.run();
          },
          Part::release);
    }
  }

  void release() {
    scope.close();
    parts.forEach(stage -> stage.forEach(Part::release));
  }

  /**
   * The kept shuffle buffers that a lane is to filter for the rebuilt key groups' records. The
   * lanes take the batches in turn.
   */
  private List<ShuffleBufferResend.Item> keptShare(int stage, int lane) {
    return replay.resend.shuffleBuffers(batchRange.firstBatch(), lastBatch(), stage).stream()
        .filter(item -> item.batch() % context.lanes.count() == lane)
        .toList();
  }

  /** Runs on the lane's thread. */
  private Part compute(
      Lane lane,
      int index,
      int stage,
      boolean second,
      List<ShuffleBuffer> input,
      List<ShuffleBufferResend.Item> kept)
      throws IOException {
    ByteBufAllocator allocator = scope.world().allocator();
    Map<Long, StageResult> results = new TreeMap<>();
    List<ShuffleBuffer> lent = new ArrayList<>();
    Bundles bundles = new Bundles();
    Bundles setAside = new Bundles();
    Bundles handedOut = new Bundles();
    try {
      Map<Long, List<ShuffleBuffer>> arrived = Bundles.open(input);
      for (Step step : second ? stepsOf(arrived.keySet()) : ownSteps(index)) {
        if (!scope.isOpen()) {
          break;
        }
        List<ShuffleBuffer> its = arrived.getOrDefault(step.batch(), List.of());
        long[] summed = summedKeys.get(step.batch());
        lane.allow(summed == null ? replay.splitting : replay.splitting.summing(summed));
        StageResult result =
            second ? lane.runSplit(step, stage, its) : runOwn(lane, index, stage, step, its);
        result.rows().release();
        results.put(step.batch(), result);
        lent.addAll(result.allShuffleBuffers());
        addForRebuilt(step.batch(), result.shuffleBuffers(), bundles);
        if (summed == null) {
          addAll(step.batch(), result.setAside(), setAside);
          addAll(step.batch(), result.handedOut(), handedOut);
        }
      }
      lane.allow(replay.splitting);
      for (ShuffleBufferResend.Item item : kept) {
        List<ShuffleBuffer> sifted =
            lane.reroute(item.batch(), item.shuffleBuffers(), replay.sifting);
        lent.addAll(sifted);
        addForRebuilt(item.batch(), sifted, bundles);
        List<ShuffleBuffer> aside = lane.rerouteAside(item.batch(), item.setAside());
        lent.addAll(aside);
        addAll(item.batch(), aside, setAside);
      }
      Part part =
          new Part(
              second,
              results,
              bundles.pack(allocator),
              setAside.pack(allocator),
              handedOut.pack(allocator));
      results.values().forEach(result -> ShuffleBuffers.retain(result.allShuffleBuffers()));
      return part;
    } finally {
      ShuffleBuffers.release(lent);
    }
  }

  private List<Step> ownSteps(int lane) {
    return replay.groups[lane].isEmpty() ? List.of() : steps;
  }

  /**
   * The steps for a second round. A helper that rebuilds nothing is sent no lineage unless the job
   * has a watermark, so it makes them from the batches' numbers.
   */
  private List<Step> stepsOf(Set<Long> batches) {
    return steps.isEmpty()
        ? batches.stream().sorted().map(b -> context.step(b, context.program.firstCarry())).toList()
        : steps.stream().filter(step -> batches.contains(step.batch())).toList();
  }

  private StageResult runOwn(
      Lane lane, int index, int stage, Step step, List<ShuffleBuffer> shuffleBuffers)
      throws IOException {
    if (stage > 0) {
      return lane.run(step, stage, shuffleBuffers);
    }
    List<Position> cuts = batchRange.batches().get(steps.indexOf(step)).cuts();
    return lane.runFirst(step, sinks -> context.laneInputs[index].reread(cuts, sinks));
  }

  private static void addAll(long batch, List<ShuffleBuffer> shuffleBuffers, Bundles into) {
    shuffleBuffers.forEach(
        shuffleBuffer -> into.add(shuffleBuffer.lane(), batch, shuffleBuffer.bytes()));
  }

  private void addForRebuilt(long batch, List<ShuffleBuffer> shuffleBuffers, Bundles into) {
    int offset = context.routing.lanes();
    for (ShuffleBuffer shuffleBuffer : shuffleBuffers) {
      if (shuffleBuffer.lane() >= offset) {
        into.add(shuffleBuffer.lane() - offset, batch, shuffleBuffer.bytes());
      }
    }
  }

  private List<ShuffleBuffer> bundles(int stage, Function<Part, List<ShuffleBuffer>> kind) {
    return parts.get(stage).stream().flatMap(part -> kind.apply(part).stream()).toList();
  }

  private void roundDone(int stage) {
    if (splits) {
      splits = false;
      List<ShuffleBuffer> aside = new ArrayList<>(bundles(stage - 1, Part::setAside));
      aside.addAll(bundles(stage, Part::handedOut));
      Shuffle.exchangeBundles(
          context.transport,
          FrameKeys.shuffle(lastBatch(), stage, true),
          aside,
          false,
          got -> runRound(stage, true, got.shuffleBuffers()));
      return;
    }
    stagesDone++;
    if (isComputed()) {
      finish();
    } else {
      Shuffle.exchangeBundles(
          context.transport,
          FrameKeys.shuffle(lastBatch(), stage + 1, false),
          bundles(stage, Part::bundles),
          !bundles(stage, Part::setAside).isEmpty(),
          delivery -> {
            splits = delivery.note().any();
            input = delivery.shuffleBuffers();
            replay.proceed();
          });
    }
    replay.proceed();
  }

  private void finish() {
    List<ReplayDigests.Batch> shares = replay.resend.digests(batchRange.firstBatch(), lastBatch());
    Map<Long, BatchShuffleBuffers> made = made();
    made.forEach((batch, its) -> shares.add(new ReplayDigests.Batch(batch, its.rebuiltDigests())));
    if (replay.kept.groups.length > 0) {
      steps.forEach(
          step -> context.keep(replay.kept, step, requireNonNull(made.get(step.batch()))));
    }
    context.tree.gather(
        FrameKeys.receipt(lastBatch()),
        ReplayDigests.class,
        new ReplayDigests(lastBatch(), shares, context.job.acceptsReplay() ? thrown() : List.of()),
        (all, link) -> ReplayDigests.merge(all),
        replay.atRoot);
    context.tree.expectNews();
  }

  private List<ReplayDigests.Thrown> thrown() {
    return parts.stream()
        .flatMap(List::stream)
        .flatMap(part -> part.results().entrySet().stream())
        .map(
            its ->
                new ReplayDigests.Thrown(
                    its.getKey(), its.getValue().records(), its.getValue().errors()))
        .toList();
  }

  /** By batch. */
  private Map<Long, BatchShuffleBuffers> made() {
    Map<Long, BatchShuffleBuffers> made = new TreeMap<>();
    for (int stage = 0; stage < parts.size(); stage++) {
      for (Part part : parts.get(stage)) {
        for (Map.Entry<Long, StageResult> result : part.results().entrySet()) {
          made.computeIfAbsent(
                  result.getKey(),
                  batch -> new BatchShuffleBuffers(parts.size(), summedKeys.containsKey(batch)))
              .add(stage, part.secondRound(), result.getValue());
        }
      }
    }
    return made;
  }
}

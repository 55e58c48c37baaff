package takt.engine.worker.replay;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.ArrayList;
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
import takt.engine.shuffle.Parcels;
import takt.engine.shuffle.Shuffle;
import takt.engine.worker.batch.AttemptContext;
import takt.engine.worker.batch.BatchParcels;
import takt.runtime.Lane;
import takt.runtime.Parcel;
import takt.runtime.StageResult;
import takt.runtime.Step;

/**
 * One stretch of a replay on one worker: some consecutive batches that are run together. A stage
 * runs on all of them, and one shuffle then carries all that the rebuilt key groups need next, both
 * newly made and kept parcels. Its frames have the keys of its last batch.
 */
final class StretchRun {
  /**
   * What a lane made in one round of a stage: a result for each step, if it ran any, and bundles.
   *
   * @param setAside bundles for the next stage's second round
   * @param handedOut bundles for this stage's
   */
  private record Part(
      boolean secondRound,
      Map<Long, StageResult> results,
      List<Parcel> bundles,
      List<Parcel> setAside,
      List<Parcel> handedOut) {
    List<Parcel> allParcels() {
      List<Parcel> all = new ArrayList<>(bundles);
      all.addAll(setAside);
      all.addAll(handedOut);
      results.values().forEach(result -> all.addAll(result.allParcels()));
      return all;
    }

    void release() {
      Parcels.release(allParcels());
    }
  }

  private final Replay replay;
  private final AttemptContext context;
  private final Scope scope;
  private final AttemptStart.Stretch stretch;
  private final List<Step> steps;

  /** By stage. */
  private final List<List<Part>> parts = new ArrayList<>();

  private @Nullable List<Parcel> input = List.of();
  private int stagesDone;

  /** Whether the stage under way has a second round to come. */
  private boolean splits;

  private long sizeBytes;

  StretchRun(Replay replay, AttemptStart.Stretch stretch, List<Step> steps) {
    this.replay = replay;
    this.stretch = stretch;
    this.steps = steps;
    context = replay.context;
    scope = context.scope.child();
  }

  long lastBatch() {
    return stretch.lastBatch();
  }

  long sizeBytes() {
    return sizeBytes;
  }

  boolean hasReadSource() {
    return stagesDone > 0;
  }

  boolean isComputed() {
    return stagesDone == stretch.stages();
  }

  /**
   * Gives the next stage to the lanes if its input is here and the stretch before is far enough
   * ahead. An iteration's first stage reads what the load's last one wrote.
   */
  void maybeStartStage(@Nullable StretchRun before) {
    List<Parcel> bundles = input;
    int stage = parts.size();
    boolean inTurn =
        before == null
            || before.parts.size() == before.stretch.stages()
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

  private void runRound(int stage, boolean second, List<Parcel> bundles) {
    Runnable one = Countdown.of(context.lanes.count(), () -> roundDone(stage));
    for (int i = 0; i < context.lanes.count(); i++) {
      int index = i;
      List<Parcel> its = bundles.stream().filter(b -> context.local(b.lane()) == index).toList();
      List<ParcelResend.Item> kept = second ? List.of() : keptShare(stage, index);
      List<Parcel> lent = new ArrayList<>(its);
      kept.forEach(item -> lent.addAll(item.parcels()));
      kept.forEach(item -> lent.addAll(item.setAside()));
      context.lanes.run(
          index,
          scope,
          lent,
          lane -> compute(lane, index, stage, second, its, kept),
          part -> {
            parts.get(stage).add(part);
            sizeBytes += Parcels.sizeBytes(part.allParcels());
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
   * The kept parcels that a lane is to filter for the rebuilt key groups' records. The lanes take
   * the batches in turn.
   */
  private List<ParcelResend.Item> keptShare(int stage, int lane) {
    return replay.resend.parcels(stretch.firstBatch(), lastBatch(), stage).stream()
        .filter(item -> item.batch() % context.lanes.count() == lane)
        .toList();
  }

  /** Runs on the lane's thread. */
  private Part compute(
      Lane lane,
      int index,
      int stage,
      boolean second,
      List<Parcel> input,
      List<ParcelResend.Item> kept)
      throws IOException {
    ByteBufAllocator allocator = scope.world().allocator();
    Map<Long, StageResult> results = new TreeMap<>();
    List<Parcel> lent = new ArrayList<>();
    Bundles bundles = new Bundles();
    Bundles setAside = new Bundles();
    Bundles handedOut = new Bundles();
    try {
      Map<Long, List<Parcel>> arrived = Bundles.open(input);
      for (Step step : second ? stepsOf(arrived.keySet()) : ownSteps(index)) {
        if (!scope.isOpen()) {
          break;
        }
        List<Parcel> its = arrived.getOrDefault(step.batch(), List.of());
        StageResult result =
            second ? lane.runSplit(step, stage, its) : runOwn(lane, index, stage, step, its);
        result.rows().release();
        results.put(step.batch(), result);
        lent.addAll(result.allParcels());
        addForRebuilt(step.batch(), result.parcels(), bundles);
        addAll(step.batch(), result.setAside(), setAside);
        addAll(step.batch(), result.handedOut(), handedOut);
      }
      for (ParcelResend.Item item : kept) {
        List<Parcel> sifted = lane.reroute(item.batch(), item.parcels(), replay.sifting);
        lent.addAll(sifted);
        addForRebuilt(item.batch(), sifted, bundles);
        List<Parcel> aside = lane.rerouteAside(item.batch(), item.setAside());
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
      results.values().forEach(result -> Parcels.retain(result.allParcels()));
      return part;
    } finally {
      Parcels.release(lent);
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

  private StageResult runOwn(Lane lane, int index, int stage, Step step, List<Parcel> parcels)
      throws IOException {
    if (stage > 0) {
      return lane.run(step, stage, parcels);
    }
    List<Position> cuts = stretch.batches().get(steps.indexOf(step)).cuts();
    return lane.runFirst(step, sinks -> context.laneInputs[index].reread(cuts, sinks));
  }

  private static void addAll(long batch, List<Parcel> parcels, Bundles into) {
    parcels.forEach(parcel -> into.add(parcel.lane(), batch, parcel.bytes()));
  }

  private void addForRebuilt(long batch, List<Parcel> parcels, Bundles into) {
    int offset = context.routing.lanes();
    for (Parcel parcel : parcels) {
      if (parcel.lane() >= offset) {
        into.add(parcel.lane() - offset, batch, parcel.bytes());
      }
    }
  }

  private List<Parcel> bundles(int stage, Function<Part, List<Parcel>> kind) {
    return parts.get(stage).stream().flatMap(part -> kind.apply(part).stream()).toList();
  }

  private void roundDone(int stage) {
    if (splits) {
      splits = false;
      List<Parcel> aside = new ArrayList<>(bundles(stage - 1, Part::setAside));
      aside.addAll(bundles(stage, Part::handedOut));
      Shuffle.exchangeBundles(
          context.transport,
          FrameKeys.shuffle(lastBatch(), stage, true),
          aside,
          false,
          got -> runRound(stage, true, got.parcels()));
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
            input = delivery.parcels();
            replay.proceed();
          });
    }
    replay.proceed();
  }

  private void finish() {
    List<ReplayDigests.Batch> shares = replay.resend.digests(stretch.firstBatch(), lastBatch());
    Map<Long, BatchParcels> made = made();
    made.forEach((batch, its) -> shares.add(new ReplayDigests.Batch(batch, its.digests())));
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
  private Map<Long, BatchParcels> made() {
    Map<Long, BatchParcels> made = new TreeMap<>();
    for (int stage = 0; stage < parts.size(); stage++) {
      for (Part part : parts.get(stage)) {
        for (Map.Entry<Long, StageResult> result : part.results().entrySet()) {
          made.computeIfAbsent(result.getKey(), batch -> new BatchParcels(parts.size()))
              .add(stage, part.secondRound(), result.getValue());
        }
      }
    }
    return made;
  }
}

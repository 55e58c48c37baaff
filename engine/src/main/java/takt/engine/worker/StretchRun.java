package takt.engine.worker;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.engine.commit.Replayed;
import takt.engine.log.Digests;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.plan.Start;
import takt.engine.shuffle.Keys;
import takt.engine.shuffle.Parcels;
import takt.engine.shuffle.Shuffle;
import takt.runtime.Lane;
import takt.runtime.Parcel;
import takt.runtime.StageResult;
import takt.runtime.Step;

/**
 * Some batches of a replay on one worker. A stage runs on all of them, and one shuffle takes all
 * that the rebuilt groups need next, both made anew and kept. Its frames have the keys of its last
 * batch.
 */
final class StretchRun {
  /** What a lane made in one stage: a result for each step if it rebuilds anything, and bundles. */
  private record Part(List<StageResult> results, List<Parcel> bundles) {
    void release() {
      results.forEach(result -> Parcels.release(result.parcels()));
      Parcels.release(bundles);
    }
  }

  private final Replay replay;
  private final Site site;
  private final Scope scope;
  private final Start.Stretch stretch;
  private final List<Step> steps;

  /** By stage. */
  private final List<List<Part>> parts = new ArrayList<>();

  private @Nullable List<Parcel> input = List.of();
  private int stagesDone;
  private long sizeBytes;

  StretchRun(Replay replay, Start.Stretch stretch, List<Step> steps) {
    this.replay = replay;
    this.stretch = stretch;
    this.steps = steps;
    site = replay.site;
    scope = site.scope.child();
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
            || (!site.program.iterates() && before.parts.size() > stage);
    if (bundles == null || !inTurn) {
      return;
    }
    input = null;
    parts.add(new ArrayList<>());
    Runnable one = Countdown.of(site.lanes.count(), () -> stageDone(stage));
    for (int i = 0; i < site.lanes.count(); i++) {
      int index = i;
      List<Parcel> its = bundles.stream().filter(b -> site.local(b.lane()) == index).toList();
      List<Resend.Item> kept = keptShare(stage, index);
      site.lanes.run(
          index,
          scope,
          Stream.concat(its.stream(), kept.stream().flatMap(item -> item.parcels().stream()))
              .toList(),
          lane -> compute(lane, index, stage, its, kept),
          part -> {
            parts.get(stage).add(part);
            sizeBytes += Parcels.sizeBytes(part.bundles());
            part.results().forEach(result -> sizeBytes += Parcels.sizeBytes(result.parcels()));
            one.run();
          },
          Part::release);
    }
  }

  void release() {
    scope.close();
    parts.forEach(stage -> stage.forEach(Part::release));
  }

  /** All lanes share the sifting of kept parcels. */
  private List<Resend.Item> keptShare(int stage, int lane) {
    return replay.resend.parcels(stretch.firstBatch(), lastBatch(), stage).stream()
        .filter(item -> item.batch() % site.lanes.count() == lane)
        .toList();
  }

  /** Runs on the lane's thread. */
  private Part compute(Lane lane, int index, int stage, List<Parcel> input, List<Resend.Item> kept)
      throws IOException {
    ByteBufAllocator allocator = scope.world().allocator();
    List<StageResult> results = new ArrayList<>();
    List<Parcel> lent = new ArrayList<>();
    Bundles bundles = new Bundles();
    try {
      Map<Long, List<Parcel>> arrived = Bundles.open(input);
      for (int i = 0; i < steps.size() && !replay.groups[index].isEmpty() && scope.isOpen(); i++) {
        Step step = steps.get(i);
        List<Position> cuts = stretch.batches().get(i).cuts();
        StageResult result =
            stage == 0
                ? lane.runFirst(step, sinks -> site.feeds[index].reread(cuts, sinks))
                : lane.run(step, stage, arrived.getOrDefault(step.batch(), List.of()));
        result.rows().release();
        results.add(result);
        lent.addAll(result.parcels());
        addForRebuilt(step.batch(), result.parcels(), bundles);
      }
      for (Resend.Item item : kept) {
        List<Parcel> sifted = lane.reroute(item.parcels(), replay.sifting);
        lent.addAll(sifted);
        addForRebuilt(item.batch(), sifted, bundles);
      }
      Part part = new Part(results, bundles.pack(allocator));
      results.forEach(result -> Parcels.retain(result.parcels()));
      return part;
    } finally {
      Parcels.release(lent);
    }
  }

  private void addForRebuilt(long batch, List<Parcel> parcels, Bundles into) {
    int offset = site.routing.lanes();
    for (Parcel parcel : parcels) {
      if (parcel.lane() >= offset) {
        into.add(parcel.lane() - offset, batch, parcel.bytes());
      }
    }
  }

  private void stageDone(int stage) {
    stagesDone++;
    if (isComputed()) {
      finish();
    } else {
      Shuffle.exchange(
          site.mail,
          lastBatch(),
          stage + 1,
          parts.get(stage).stream().flatMap(part -> part.bundles().stream()).toList(),
          0,
          delivery -> {
            input = delivery.parcels();
            replay.proceed();
          });
    }
    replay.proceed();
  }

  private void finish() {
    List<Replayed.Batch> shares = replay.resend.digests(stretch.firstBatch(), lastBatch());
    for (int i = 0; i < steps.size() && replay.kept.groups.length > 0; i++) {
      Kept.Batch made = made(i);
      site.keep(replay.kept, steps.get(i), made);
      shares.add(new Replayed.Batch(steps.get(i).batch(), made.digests()));
    }
    site.tree.gather(
        Keys.receipt(lastBatch()),
        Replayed.class,
        new Replayed(lastBatch(), shares),
        (all, link) -> Replayed.merge(all),
        replay.atRoot);
    site.tree.expectNews();
  }

  private Kept.Batch made(int step) {
    List<List<Parcel>> parcels = new ArrayList<>();
    long inputDigest = 0;
    long[] work = new long[parts.size()];
    for (int stage = 0; stage < work.length; stage++) {
      parcels.add(new ArrayList<>());
      for (Part part : parts.get(stage)) {
        if (!part.results().isEmpty()) {
          StageResult result = part.results().get(step);
          parcels.get(stage).addAll(result.parcels());
          inputDigest += result.inputDigest();
          work[stage] += result.workDigest();
        }
      }
    }
    return new Kept.Batch(parcels, new Digests(inputDigest, work));
  }
}

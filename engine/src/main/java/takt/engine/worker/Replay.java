package takt.engine.worker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import takt.engine.commit.Replayed;
import takt.engine.plan.Start;
import takt.engine.policy.RecoveryTuning;
import takt.runtime.Routing;
import takt.runtime.Step;

/**
 * Takes the rebuilt key groups from the checkpoint to the committed batch, in stretches of many
 * batches. Every worker takes part, since all have kept parcels for those groups.
 */
final class Replay {
  final Site site;
  final Resend resend;

  /** Gives the rebuilt groups lanes of their own; see {@link takt.engine.plan.Layout}. */
  final Routing routing;

  /** The same, but drops all other groups' records. */
  final Routing sifting;

  /** By lane, the groups that this worker rebuilds. */
  final BitSet[] groups;

  final Kept.Run kept;
  final Consumer<Replayed> atRoot;

  private final Runnable done;
  private final Deque<Start.Stretch> waiting;
  private final Deque<StretchRun> unconfirmed = new ArrayDeque<>();
  private Start.Point last;
  private boolean computed;

  /**
   * @param atRoot gets the whole cluster's digests of each stretch, on the committer
   * @param done called when the lanes have run every batch
   */
  Replay(Site site, Start.Rebuild rebuild, Consumer<Replayed> atRoot, Runnable done) {
    this.site = site;
    this.atRoot = atRoot;
    this.done = done;
    last = rebuild.checkpoint();
    waiting = new ArrayDeque<>(rebuild.stretches());
    routing = site.layout.replayRouting(true);
    sifting = site.layout.replayRouting(false);
    groups = site.rebuiltGroups();
    Kept all = site.holdings.kept();
    resend = new Resend(all.keepOnly(rebuild.keptRuns()), site.layout.rebuilt(), last.batch());
    kept =
        all.openReplay(
            Site.numbers(groups), routing, last.batch() + 1, site.start.committed().batch());
    site.assign(groups, routing, true);
  }

  /** Starts whatever may start. */
  void proceed() {
    StretchRun before = null;
    long sizeBytes = 0;
    for (StretchRun stretch : unconfirmed) {
      stretch.maybeStartStage(before);
      sizeBytes += stretch.sizeBytes();
      before = stretch;
    }
    if (!waiting.isEmpty()) {
      if (before == null
          || (before.hasReadSource()
              && unconfirmed.size() < RecoveryTuning.STRETCHES_OPEN
              && !site.isTooMuch(sizeBytes))) {
        StretchRun next = start(waiting.remove());
        unconfirmed.add(next);
        next.maybeStartStage(before);
      }
    } else if (!computed && unconfirmed.stream().allMatch(StretchRun::isComputed)) {
      computed = true;
      done.run();
    }
  }

  /** Hears that the committer has found all right up to this batch. */
  void confirmed(long batch) {
    while (!unconfirmed.isEmpty() && unconfirmed.element().lastBatch() <= batch) {
      unconfirmed.remove().release();
    }
    resend.releaseThrough(batch);
    proceed();
  }

  boolean awaitsNews() {
    return !unconfirmed.isEmpty() && unconfirmed.element().isComputed();
  }

  void close() {
    unconfirmed.forEach(StretchRun::release);
    unconfirmed.clear();
    resend.releaseThrough(Long.MAX_VALUE);
  }

  private StretchRun start(Start.Stretch stretch) {
    List<Step> steps = new ArrayList<>();
    for (Start.Point after : stretch.batches()) {
      steps.add(site.step(after.batch(), site.carryAfter(last)));
      last = after;
    }
    return new StretchRun(this, stretch, steps);
  }
}

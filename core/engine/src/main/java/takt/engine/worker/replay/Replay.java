package takt.engine.worker.replay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import takt.engine.commit.ReplayDigests;
import takt.engine.policy.RecoveryTuning;
import takt.engine.protocol.AttemptStart;
import takt.engine.worker.batch.AttemptContext;
import takt.runtime.Routing;
import takt.runtime.Splitting;
import takt.runtime.Step;

/**
 * Brings the rebuilt key groups from the checkpoint to the committed batch, in batch ranges of many
 * batches. Every worker takes part, even one that rebuilds nothing, since it has kept shuffle
 * buffers for those key groups.
 */
public final class Replay {
  final AttemptContext context;
  final ShuffleBufferResend resend;

  /**
   * Routes the rebuilt key groups' records apart from the others; see {@link
   * takt.engine.protocol.AttemptLayout#replayRouting}.
   */
  final Routing routing;

  /** Like {@link #routing}, but drops the records of key groups that are not rebuilt. */
  final Routing sifting;

  /** By lane, the key groups that this worker rebuilds. */
  public final BitSet[] groups;

  final Splitting splitting;
  final ShuffleBackup.Run kept;
  final Consumer<ReplayDigests> atRoot;

  private final Runnable advanced;
  private final Runnable done;
  private final Deque<AttemptStart.BatchRange> waiting;
  private final Deque<RangeRun> unconfirmed = new ArrayDeque<>();
  private AttemptStart.Point last;
  private long computedThrough;
  private boolean computed;

  /**
   * @param atRoot gets the whole cluster's digests of each batch range, on the committer
   * @param advanced hears that {@link #computedThrough} may have risen
   * @param done called when the lanes have run every batch
   */
  public Replay(
      AttemptContext context,
      AttemptStart.Rebuild rebuild,
      Consumer<ReplayDigests> atRoot,
      Runnable advanced,
      Runnable done) {
    this.context = context;
    this.atRoot = atRoot;
    this.done = done;
    this.advanced = advanced;
    last = rebuild.checkpoint();
    computedThrough = last.batch();
    waiting = new ArrayDeque<>(rebuild.batchRanges());
    routing = context.layout.replayRouting(true);
    sifting = context.layout.replayRouting(false);
    groups = context.rebuiltGroups();
    ShuffleBackup all = context.localState.shuffleBackup();
    resend =
        new ShuffleBufferResend(
            all.keepOnly(rebuild.keptRuns()), context.layout.rebuilt(), last.batch());
    kept =
        all.openReplay(
            AttemptContext.numbers(groups),
            routing,
            last.batch() + 1,
            context.start.committed().batch());
    context.assign(groups, routing, true);
    splitting = context.splitting();
  }

  /** Starts every stage and batch range that is ready. */
  public void proceed() {
    RangeRun before = null;
    long sizeBytes = 0;
    for (RangeRun batchRange : unconfirmed) {
      batchRange.maybeStartStage(before);
      sizeBytes += batchRange.sizeBytes();
      before = batchRange;
    }
    if (!waiting.isEmpty()) {
      if (before == null
          || (before.hasReadSource()
              && unconfirmed.size() < RecoveryTuning.BATCH_RANGES_OPEN
              && !context.isTooMuch(sizeBytes))) {
        RangeRun next = start(waiting.remove());
        unconfirmed.add(next);
        next.maybeStartStage(before);
      }
    } else if (!computed && unconfirmed.stream().allMatch(RangeRun::isComputed)) {
      computed = true;
      done.run();
    }
    advanced.run();
  }

  /** Hears that the replay has passed the committer's check up to this batch. */
  public void confirmed(long batch) {
    while (!unconfirmed.isEmpty() && unconfirmed.element().lastBatch() <= batch) {
      unconfirmed.remove().release();
    }
    resend.releaseThrough(batch);
    proceed();
  }

  /** The last batch that the lanes have run, with all before it. */
  public long computedThrough() {
    for (RangeRun batchRange : unconfirmed) {
      if (!batchRange.isComputed()) {
        break;
      }
      computedThrough = batchRange.lastBatch();
    }
    return computedThrough;
  }

  public boolean awaitsNews() {
    return !unconfirmed.isEmpty() && unconfirmed.element().isComputed();
  }

  public void close() {
    unconfirmed.forEach(RangeRun::release);
    unconfirmed.clear();
    resend.releaseThrough(Long.MAX_VALUE);
  }

  private RangeRun start(AttemptStart.BatchRange batchRange) {
    List<Step> steps = new ArrayList<>();
    for (AttemptStart.Point after : batchRange.batches()) {
      steps.add(context.step(after.batch(), context.carryAfter(last)));
      last = after;
    }
    return new RangeRun(this, batchRange, steps);
  }
}

package takt.engine.worker.batch;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.base.MessageCodec;
import takt.engine.commit.Committer;
import takt.engine.commit.Level;
import takt.engine.commit.Progress;
import takt.engine.commit.RangeReceipt;
import takt.engine.commit.Receipt;
import takt.engine.log.Holdup;
import takt.engine.protocol.BatchTrace;
import takt.engine.protocol.Milestone;
import takt.engine.protocol.RecentMilestones;
import takt.engine.shuffle.FrameKeys;
import takt.engine.shuffle.FrameTransport;
import takt.engine.shuffle.Reach;
import takt.engine.shuffle.ShuffleFrame;

/**
 * Merges receipts up the tree. This worker and each of its children report in batch ranges of their
 * own, and whatever all of them have reported goes on as one.
 *
 * <p>With pairs, a child's batches may be reported by either of its members, and are taken by range
 * and mark. Only receipts with this member's {@link Basis} count, and the root passes on none
 * unless that is the sum over the confirmed cuts.
 */
final class ReceiptTree {
  /** Empty but at the root. */
  final RecentMilestones milestones = new RecentMilestones(Milestone.COUNT);

  private final AttemptContext context;
  private final @Nullable Committer committer;
  private final int self;

  /** By rank, of this worker and of its children. */
  private final Map<Integer, Progress> reported = new TreeMap<>();

  private final BitSet awaited = new BitSet();
  private final NavigableMap<Long, List<Receipt>> receipts = new TreeMap<>();
  private Holdup slowestLink = Holdup.NONE;
  private long passedOn;
  private long heldAfter = Long.MAX_VALUE;

  // With pairs.
  private boolean awaitsChildren;
  private boolean isTaking;

  ReceiptTree(AttemptContext context, @Nullable Committer committer) {
    this.context = context;
    this.committer = committer;
    self = context.transport.routes().self();
    passedOn = context.start.committed().batch();
    reported.put(self, Progress.before(passedOn + 1));
    for (int child : context.transport.routes().children()) {
      reported.put(child, Progress.before(passedOn + 1));
    }
  }

  /** The last batch that this worker has reported. */
  long ownThrough() {
    return throughOf(self);
  }

  void addOwn(RangeReceipt own) {
    add(self, own);
    if (!context.layout.isPaired()) {
      reported.keySet().forEach(this::maybeAwait);
    }
  }

  /** Passes over the batches that other members' receipts have committed. */
  void committed(long batch) {
    if (batch > passedOn) {
      context.transport.stopExpecting(keyAfter(passedOn));
      awaitsChildren = false;
      passedOn = batch;
      receipts.headMap(batch, true).clear();
      context.lull.doneThrough(Math.min(batch, ownThrough()));
      maybePassOn();
    }
  }

  /** At the root, keeps later batches from the committer until it has their carries. */
  void holdAfter(long batch) {
    if (committer != null && batch != heldAfter) {
      heldAfter = batch;
      maybePassOn();
    }
  }

  private long throughOf(int rank) {
    return requireNonNull(reported.get(rank)).through();
  }

  private void add(int rank, RangeReceipt batchRange) {
    add(rank, batchRange, Long.MAX_VALUE);
    maybePassOn();
  }

  private void add(int rank, RangeReceipt batchRange, long lastBatch) {
    reported.put(rank, batchRange.progress());
    for (Receipt receipt : batchRange.batches()) {
      if (receipt.batch() > passedOn && receipt.batch() <= lastBatch) {
        receipts.computeIfAbsent(receipt.batch(), batch -> new ArrayList<>()).add(receipt);
      }
    }
  }

  private static long keyAfter(long batch) {
    return FrameKeys.receiptFrom(0, batch + 1);
  }

  private void takeFromPairs() {
    if (!isTaking) {
      isTaking = true;
      while (!awaitsChildren && passedOn < Math.min(ownThrough(), heldAfter)) {
        awaitsChildren = true;
        context.transport.expectRange(
            keyAfter(passedOn), context.transport.routes().children(), this::take);
      }
      isTaking = false;
    }
  }

  private void take(FrameTransport.Arrived arrived) {
    long last = Math.min(ownThrough(), heldAfter);
    for (ShuffleFrame frame : arrived.frames()) {
      last = Math.min(last, frame.lastBatch());
    }
    List<Level> confirmed = context.basis.ownBetween(passedOn + 1, last);
    Map<Integer, RangeReceipt> children = new TreeMap<>();
    for (ShuffleFrame frame : arrived.frames()) {
      RangeReceipt its = MessageCodec.decode(RangeReceipt.class, frame.body());
      if (!context.agrees(its.taken(), last)) {
        context.transport.refuse(frame);
        awaitsChildren = false;
        takeFromPairs();
        return;
      }
      confirmed = Level.plus(confirmed, Level.between(its.confirmed(), passedOn + 1, last));
      children.put(frame.sender(), its);
    }
    // A root that was misled waits for its partner's commit, or for the attempt's end.
    if (committer == null || context.agrees(confirmed, last)) {
      for (Map.Entry<Integer, RangeReceipt> child : children.entrySet()) {
        add(child.getKey(), child.getValue(), last);
      }
      slowestLink = arrived.slowest();
      awaitsChildren = false;
      passOn(last, confirmed);
      takeFromPairs();
    }
  }

  private void maybeAwait(int child) {
    if (awaited.get(child) || throughOf(child) >= ownThrough()) {
      return;
    }
    awaited.set(child);
    context.transport.expect(
        FrameKeys.receiptFrom(child, throughOf(child) + 1),
        new int[] {child},
        arrived -> {
          byte[] body = arrived.frames().iterator().next().body();
          awaited.clear(child);
          slowestLink = slowestLink.max(arrived.slowest());
          add(child, MessageCodec.decode(RangeReceipt.class, body));
          if (throughOf(child) < ownThrough()) {
            // Not at once, since thousands of the child's frames may be here already.
            context.scope.execute(() -> maybeAwait(child));
          }
        });
  }

  private void maybePassOn() {
    if (context.layout.isPaired()) {
      takeFromPairs();
      return;
    }
    long through = heldAfter;
    for (Progress each : reported.values()) {
      through = Math.min(through, each.through());
    }
    if (through > passedOn) {
      passOn(through, List.of());
    }
  }

  private void passOn(long through, List<Level> confirmed) {
    long first = passedOn + 1;
    Map<Long, List<Receipt>> whole = receipts.headMap(through, true);
    RangeReceipt merged =
        new RangeReceipt(
            Progress.merge(reported.values(), through),
            whole.values().stream().map(parts -> Receipt.merge(parts, slowestLink)).toList(),
            confirmed,
            context.basis.totalBetween(first, through));
    whole.clear();
    slowestLink = Holdup.NONE;
    passedOn = through;
    context.trace.note(BatchTrace.Step.REPORTED, first, through, committer == null ? 0 : 1);
    if (committer != null) {
      if (context.job.mode().paced()) {
        for (Receipt receipt : merged.batches()) {
          Milestone.REPORTED.note(receipt.milestonesMs(), context.sinceCloseMs(receipt.batch()));
          milestones.add(receipt.milestonesMs());
        }
      }
      committer.finished(merged);
    } else if (context.layout.isPaired()) {
      Reach reach = repeatsPartner(merged, through + 1 - first) ? Reach.OWN_SIDE : Reach.BOTH;
      context.transport.sendReceipt(
          keyAfter(first - 1), through, MessageCodec.encode(merged), reach);
    } else {
      context.tree.passUp(FrameKeys.receiptFrom(self, first), merged);
    }
    context.lull.doneThrough(through);
  }

  /** Whether it only names the partner's blocks, so that the partner's receipt is ahead of it. */
  private boolean repeatsPartner(RangeReceipt merged, long batches) {
    return context.transport.routes().children().length == 0
        && batches
            == merged.batches().stream()
                .flatMap(receipt -> receipt.blocks().stream())
                .filter(block -> block.id().maker() != context.seat)
                .count();
  }
}

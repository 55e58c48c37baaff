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
import takt.engine.commit.Progress;
import takt.engine.commit.RangeReceipt;
import takt.engine.commit.Receipt;
import takt.engine.log.Holdup;
import takt.engine.protocol.Milestone;
import takt.engine.protocol.RecentMilestones;
import takt.engine.shuffle.FrameKeys;

/**
 * Merges receipts up the tree. This worker and each of its children report in batch ranges of their
 * own, and whatever all of them have reported goes on as one.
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
    reported.keySet().forEach(this::maybeAwait);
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
    reported.put(rank, batchRange.progress());
    for (Receipt receipt : batchRange.batches()) {
      receipts.computeIfAbsent(receipt.batch(), batch -> new ArrayList<>()).add(receipt);
    }
    maybePassOn();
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
    long through = heldAfter;
    for (Progress each : reported.values()) {
      through = Math.min(through, each.through());
    }
    if (through <= passedOn) {
      return;
    }
    Map<Long, List<Receipt>> whole = receipts.headMap(through, true);
    RangeReceipt merged =
        new RangeReceipt(
            Progress.merge(reported.values(), through),
            whole.values().stream().map(parts -> Receipt.merge(parts, slowestLink)).toList());
    long first = passedOn + 1;
    whole.clear();
    slowestLink = Holdup.NONE;
    passedOn = through;
    if (committer != null) {
      if (context.job.mode().paced()) {
        for (Receipt receipt : merged.batches()) {
          Milestone.REPORTED.note(receipt.milestonesMs(), context.sinceCloseMs(receipt.batch()));
          milestones.add(receipt.milestonesMs());
        }
      }
      committer.finished(merged);
    } else {
      context.tree.passUp(FrameKeys.receiptFrom(self, first), merged);
    }
  }
}

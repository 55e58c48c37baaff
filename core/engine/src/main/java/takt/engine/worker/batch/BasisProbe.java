package takt.engine.worker.batch;

import java.util.List;
import takt.base.Message;
import takt.engine.commit.Level;
import takt.engine.policy.ShuffleTuning;

/**
 * Compares bases along the tree, and between partners, while nothing is committed. Members with
 * different bases may disagree on whether a batch has a second round. Each then waits for a frame
 * that the other will not send, and none gets to look at a frame that shows why.
 */
final class BasisProbe {
  /** A member's total over the uncommitted batches whose first shuffle it has. */
  @Message(tag = 27)
  record Totals(long last, List<Level> levels) {}

  private final AttemptContext context;
  private final Verification verification;
  private long committedBefore = Long.MIN_VALUE;
  private long tookBefore = Long.MIN_VALUE;

  BasisProbe(AttemptContext context, Verification verification) {
    this.context = context;
    this.verification = verification;
    context.transport.onPartner(Totals.class, this::heard);
    context.scope.every(ShuffleTuning.DOUBT_MS, this::look);
  }

  private void look() {
    long committed = Math.max(verification.committed(), context.start.committed().batch());
    long took = context.basis.tookThrough();
    if (committed == committedBefore && tookBefore > committed) {
      Totals totals = new Totals(took, context.basis.totalBetween(committed + 1, took));
      context.transport.toPartner(totals);
      if (!context.transport.routes().isRoot()) {
        context.transport.toPlace(context.transport.routes().parent(), totals);
      }
    }
    committedBefore = committed;
    tookBefore = took;
  }

  private void heard(Totals theirs) {
    long batch = Math.min(theirs.last(), context.basis.tookThrough());
    if (batch > verification.committed() && batch >= theirs.levels().get(0).batch()) {
      context.agrees(theirs.levels(), batch);
    }
  }
}

package takt.engine.coordinator.job;

import takt.base.Fence;
import takt.engine.policy.CommitTuning;

/**
 * Counts the attempts in a row that have failed on their input before they committed a batch. A job
 * that is behind reads many batches at once, and one wrong guess of a cut ends them all. Each
 * further try has more of those, so after a few the next batches run one at a time.
 */
public final class FailedTries {
  private static final int MOST_IN_VAIN = 3;

  private Fence last = Fence.NONE;
  private long committed = Long.MIN_VALUE;
  private int inVain;
  private long singlyBefore;

  /** May be told again of the same attempt. */
  void failed(Fence attempt, long committedBatch) {
    if (!attempt.equals(last)) {
      inVain = committedBatch == committed ? inVain + 1 : 1;
      last = attempt;
      committed = committedBatch;
    }
    if (inVain >= MOST_IN_VAIN) {
      singlyBefore = committed + 1 + CommitTuning.MIN_WINDOW;
    }
  }

  /** See {@link takt.engine.protocol.AttemptStart#singlyBefore}. */
  long singlyBefore() {
    return singlyBefore;
  }
}

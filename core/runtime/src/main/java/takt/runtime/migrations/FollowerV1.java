package takt.runtime.migrations;

import takt.runtime.Step;
import takt.runtime.time.Front;

/** Follows a leap as far as three records in a row agree, as batches of semantics V1 did. */
public final class FollowerV1 extends LedFollower {
  /** The fields of a {@link Front} that V1 stores and digests. */
  public record Stored(
      long timeMs, long movedBatch, long heardBatch, long lastMs, long secondMs, long thirdMs)
      implements Followers.StoredFront {
    @Override
    public Front front() {
      return new Front(
          timeMs,
          movedBatch,
          heardBatch,
          lastMs,
          secondMs,
          thirdMs,
          0,
          0,
          0,
          0,
          null,
          0,
          null,
          0,
          0);
    }
  }

  private final long batch;
  private final long beforeMs;

  FollowerV1(Front before, Step step, long lagMs) {
    super(before, step, lagMs, true);
    batch = step.batch();
    beforeMs = before.timeMs();
  }

  @Override
  protected void leap() {
    frontMs = Math.max(frontMs, Math.min(lastMs, Math.min(secondMs, thirdMs)));
  }

  @Override
  protected boolean isEarly() {
    return false;
  }

  @Override
  protected Record stored(Front front) {
    long movedBatch = frontMs == beforeMs ? front.movedBatch() : batch;
    return new Stored(frontMs, movedBatch, batch, lastMs, secondMs, thirdMs);
  }
}

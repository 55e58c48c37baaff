package takt.runtime.migrations;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.runtime.Step;
import takt.runtime.time.Front;
import takt.runtime.time.Leap;

/** Takes no note of pauses, as batches of semantics V3 did. */
public final class FollowerV3 extends LedFollower {
  /** The fields of a {@link Front} that V3 stores and digests. */
  public record Stored(
      long timeMs,
      long movedBatch,
      long heardBatch,
      long lastMs,
      long secondMs,
      long thirdMs,
      long firstBatch,
      long usualStepMs,
      int records,
      long widestStepMs,
      @Nullable List<Leap> leaps,
      int moves)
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
          firstBatch,
          usualStepMs,
          records,
          widestStepMs,
          leaps,
          moves,
          null,
          0,
          0);
    }
  }

  FollowerV3(Front before, Step step, long lagMs, boolean hasArrivalTimes) {
    super(before, step, lagMs, hasArrivalTimes);
  }

  @Override
  protected Record stored(Front front) {
    return new Stored(
        front.timeMs(),
        front.movedBatch(),
        front.heardBatch(),
        front.lastMs(),
        front.secondMs(),
        front.thirdMs(),
        front.firstBatch(),
        front.usualStepMs(),
        front.records(),
        front.widestStepMs(),
        front.leaps(),
        front.moves());
  }
}

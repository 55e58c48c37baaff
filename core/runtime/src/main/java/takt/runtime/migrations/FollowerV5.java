package takt.runtime.migrations;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.runtime.Step;
import takt.runtime.time.Follower;
import takt.runtime.time.Front;
import takt.runtime.time.Leap;
import takt.runtime.time.Resumption;

/** Takes no note of history, as batches of semantics V4 and V5 did. */
public final class FollowerV5 extends Follower {
  /** The fields of a {@link Front} that those store and digest. */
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
      int moves,
      @Nullable List<Resumption> resumptions,
      long earliestMs)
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
          resumptions,
          earliestMs,
          0);
    }
  }

  FollowerV5(Front before, Step step, long lagMs, boolean hasArrivalTimes) {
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
        front.moves(),
        front.resumptions(),
        front.earliestMs());
  }
}

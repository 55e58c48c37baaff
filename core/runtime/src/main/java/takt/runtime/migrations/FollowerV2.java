package takt.runtime.migrations;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.runtime.Step;
import takt.runtime.time.Front;
import takt.runtime.time.Leap;

/** Follows a leap that has all its votes after ten seconds, as batches of semantics V2 did. */
public final class FollowerV2 extends LedFollower {
  /** The fields of a {@link Leap} that V2 stores and digests. */
  public record StoredLeap(long startMs, long reachMs, long stepMs, long batch, int votes) {}

  /** The same of a {@link Front}. */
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
      @Nullable List<StoredLeap> leaps)
      implements Followers.StoredFront {
    @Override
    public Front front() {
      List<Leap> all =
          leaps == null
              ? null
              : leaps.stream()
                  .map(l -> new Leap(l.startMs, l.reachMs, l.stepMs, l.batch, l.votes, 0, 0))
                  .toList();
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
          all,
          0,
          null,
          0,
          0);
    }
  }

  FollowerV2(Front before, Step step, long lagMs, boolean hasArrivalTimes) {
    super(before, step, lagMs, hasArrivalTimes);
  }

  @Override
  protected long waitMs(Leap leap, int records, long usualStepMs, long widestStepMs) {
    return leap.byHarmMs(usualStepMs, leap.isStrange(records, widestStepMs));
  }

  @Override
  protected boolean isProven() {
    return false;
  }

  @Override
  protected Record stored(Front front) {
    List<StoredLeap> leaps =
        requireNonNull(front.leaps()).stream()
            .map(l -> new StoredLeap(l.startMs(), l.reachMs(), l.stepMs(), l.batch(), l.votes()))
            .toList();
    return new Stored(
        front.timeMs(),
        front.movedBatch(),
        front.heardBatch(),
        front.lastMs(),
        front.secondMs(),
        front.thirdMs(),
        front.firstBatch(),
        front.usualStepMs(),
        Math.min(Leap.RECORDS_AGAINST_ALL_VOTES, front.records()),
        front.widestStepMs(),
        leaps);
  }
}

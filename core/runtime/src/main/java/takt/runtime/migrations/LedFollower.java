package takt.runtime.migrations;

import takt.api.Windows;
import takt.runtime.Step;
import takt.runtime.time.EventTime;
import takt.runtime.time.Follower;
import takt.runtime.time.Front;
import takt.runtime.time.Leap;

/** Reads the watermark, and lets it lead the front, as batches before semantics V4 did. */
abstract class LedFollower extends Follower {
  private final boolean hasBegun;

  LedFollower(Front before, Step step, long lagMs, boolean hasArrivalTimes) {
    super(before, step, lagMs, hasArrivalTimes);
    EventTime time = EventTime.of(step);
    hasBegun = time.hasBegun();
    plausibleMs = Math.max(plausibleMs, Math.min(Windows.MAX_MS, time.watermarkMs()) + 2 * lagMs);
  }

  @Override
  protected final long expectedMs(Leap top) {
    return top.reachMs();
  }

  /** Later on the watermark leads the front forward again. */
  @Override
  protected final boolean leavesWayBack() {
    return isProven() && !hasBegun;
  }

  @Override
  protected final boolean givesUp(Leap wayBack, boolean isNew) {
    return hasBegun && isBehind(wayBack);
  }
}

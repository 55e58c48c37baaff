package takt.store.repair;

import takt.base.EventLoop;

/** How fast a worker sends for repair, and how fast it takes in. */
public final class RepairPace {
  private static final long BYTES_PER_MS = 40_000;

  /** What a one-core worker can encrypt and send while it clears a backlog. */
  private static final long GIVING_WAY_BYTES_PER_MS = 2000;

  private static final long GIVE_WAY_MS = 2000;

  /**
   * Jobs that are behind for longer than this may be so for good. Repair then has its full pace
   * again, or neither a lost disk's copies nor a retirement would be done in any useful time.
   */
  private static final long MOST_SLOW_MS = 30_000;

  private final EventLoop loop;
  private long behindSinceMs;
  private long giveWayUntilMs = Long.MIN_VALUE;

  public RepairPace(EventLoop loop) {
    this.loop = loop;
  }

  public void giveWay() {
    if (!givesWay()) {
      behindSinceMs = loop.millis();
    }
    giveWayUntilMs = loop.millis() + GIVE_WAY_MS;
  }

  public boolean givesWay() {
    return loop.millis() < giveWayUntilMs;
  }

  /** The time that these bytes are due to take. */
  public long msFor(long sizeBytes) {
    boolean isSlow = givesWay() && loop.millis() - behindSinceMs < MOST_SLOW_MS;
    return sizeBytes / (isSlow ? GIVING_WAY_BYTES_PER_MS : BYTES_PER_MS);
  }
}

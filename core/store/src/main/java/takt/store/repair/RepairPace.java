package takt.store.repair;

import takt.base.EventLoop;

/** How fast a worker sends for repair, and how fast it takes in. */
public final class RepairPace {
  private static final long BYTES_PER_MS = 40_000;

  /** What a one-core worker can encrypt and send while it clears a backlog. */
  private static final double GIVING_WAY_SHARE = 0.05;

  /** Below this share, batches are about to be late. */
  private static final double TIGHT_SHARE = 0.2;

  /** What a job has said holds this long. */
  private static final long GIVE_WAY_MS = 2000;

  /**
   * Jobs that are behind for longer than this may be so for good. Repair then has its full pace
   * again, or neither a lost disk's copies nor a retirement would be done in any useful time.
   */
  private static final long MOST_SLOW_MS = 30_000;

  private final EventLoop loop;
  private long behindSinceMs;
  private long behindUntilMs = Long.MIN_VALUE;
  private double allowed = 1;
  private long allowedUntilMs = Long.MIN_VALUE;

  public RepairPace(EventLoop loop) {
    this.loop = loop;
  }

  /** Hears that a job is behind. */
  public void giveWay() {
    if (!isAnyBehind()) {
      behindSinceMs = loop.millis();
    }
    behindUntilMs = loop.millis() + GIVE_WAY_MS;
  }

  /** Hears what share of the full pace a job can spare. The least that was lately said holds. */
  public void allow(double share) {
    if (share <= allowed()) {
      allowed = share;
      allowedUntilMs = loop.millis() + GIVE_WAY_MS;
    }
  }

  public boolean givesWay() {
    return isAnyBehind() || allowed() < TIGHT_SHARE;
  }

  /** The time that these bytes are due to take. */
  public long msFor(long sizeBytes) {
    return (long) (sizeBytes / (share() * BYTES_PER_MS));
  }

  /** The part of the full pace that repair has now. Its steps shrink with it. */
  double share() {
    boolean isSlow = isAnyBehind() && loop.millis() - behindSinceMs < MOST_SLOW_MS;
    return Math.min(allowed(), isSlow ? GIVING_WAY_SHARE : 1);
  }

  private double allowed() {
    return loop.millis() < allowedUntilMs ? allowed : 1;
  }

  private boolean isAnyBehind() {
    return loop.millis() < behindUntilMs;
  }
}

package takt.client;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * How long one request goes on looking for a leader that answers. A leader may work on it for
 * minutes before it is lost, so the time starts anew after the first try with each.
 */
final class LeaderPatience {
  /** Far more than a takeover lasts. */
  static final Duration LIMIT = Duration.ofSeconds(60);

  /** A request that has outlived so many leaders may be what ends them. */
  private static final int MAX_LEADERS = 5;

  private final LongSupplier nanoClock;
  private final Set<Long> epochs = new HashSet<>();
  private long sinceNanos;

  LeaderPatience(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    sinceNanos = nanoClock.getAsLong();
  }

  void hadNoAnswerFrom(long epoch) {
    if (epochs.size() < MAX_LEADERS && epochs.add(epoch)) {
      sinceNanos = nanoClock.getAsLong();
    }
  }

  boolean isLeft() {
    return nanoClock.getAsLong() - sinceNanos < LIMIT.toNanos();
  }
}

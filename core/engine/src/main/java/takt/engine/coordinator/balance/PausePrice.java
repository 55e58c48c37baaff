package takt.engine.coordinator.balance;

import java.util.function.BooleanSupplier;
import takt.engine.policy.BalanceTuning;
import takt.engine.protocol.Heartbeat;

/**
 * Says whether an optional new attempt is worth the pause that it causes. It is once gain × time ≥
 * PRICE × pause + LATE_PRICE × (the part of the pause that would make a batch late), where time is
 * how long the gain has been on offer. This is the rent-or-buy rule: a flaw is mended once it has
 * cost a few times what mending it would. After {@link BalanceTuning#LONGEST_WAIT_MS} any flaw is
 * mended.
 */
final class PausePrice {

  /**
   * What a new attempt would mend.
   *
   * @param gain the share of the job's capacity that it would win
   * @param lastedMs for how long it would have
   * @param sizeBytes the most state that one lane would give or take
   * @param saturated whether it relieves a lane too busy to catch up in time after a fault, or
   *     makes room for a second copy
   */
  record Case(double gain, long lastedMs, int workers, long sizeBytes, boolean saturated) {
    long guessMs() {
      return BalanceTuning.PAUSE_BASE_MS
          + (long) (BalanceTuning.PAUSE_MS_A_WORKER * workers)
          + sizeBytes / BalanceTuning.PAUSE_BYTES_A_MS;
    }
  }

  private final BooleanSupplier promised;

  /** How much longer than {@link Case#guessMs} pauses have lately been. */
  private long excessMs;

  PausePrice(BooleanSupplier promised) {
    this.promised = promised;
  }

  boolean isWorthIt(Case move, Heartbeat.Timing timing) {
    long pauseMs = Math.max(move.guessMs() / 2, move.guessMs() + excessMs);
    long lateMs = isPromised() && !move.saturated() ? Math.max(0, pauseMs - timing.slackMs()) : 0;
    return move.gain() * move.lastedMs()
            >= BalanceTuning.PRICE * pauseMs + BalanceTuning.LATE_PRICE * lateMs
        || move.lastedMs() >= BalanceTuning.LONGEST_WAIT_MS;
  }

  /** Whether the job is on time, or may soon be again. */
  boolean isPromised() {
    return promised.getAsBoolean();
  }

  /**
   * Learns from a pause: excess = max(new, (excess + new) / 2). So the estimate rises at once, and
   * falls as a moving average.
   */
  void took(Case move, long pauseMs) {
    long itsMs = pauseMs - move.guessMs();
    excessMs = Math.max(itsMs, (excessMs + itsMs) / 2);
  }
}

package takt.engine.coordinator.balance;

import takt.engine.policy.BalanceTuning;
import takt.engine.protocol.Heartbeat;

/**
 * Says whether an attempt that a job could do without is worth its pause. The rule is that of
 * renting or buying: a flaw is mended once it has cost a few times what mending it would. The part
 * of a pause that would make a punctual job late is very dear.
 */
final class PausePrice {
  // The first guess, from one-core machines. The coordinator has three messages for each worker.

  /**
   * What a new attempt would mend.
   *
   * @param gain the share of the job's capacity that it would win
   * @param lastedMs for how long it would have
   * @param sizeBytes the most state that one lane would give or take
   * @param saturated whether it relieves a lane too busy to catch up in time after a fault
   */
  record Case(double gain, long lastedMs, int workers, long sizeBytes, boolean saturated) {
    long guessMs() {
      return BalanceTuning.PAUSE_BASE_MS
          + (long) (BalanceTuning.PAUSE_MS_A_WORKER * workers)
          + sizeBytes / BalanceTuning.PAUSE_BYTES_A_MS;
    }
  }

  private final boolean onSchedule;

  /** How much longer than their guess pauses have lately been. */
  private long excessMs;

  PausePrice(boolean onSchedule) {
    this.onSchedule = onSchedule;
  }

  boolean isWorthIt(Case move, Heartbeat.Timing timing) {
    long pauseMs = Math.max(move.guessMs() / 2, move.guessMs() + excessMs);
    boolean promised = isPromised(timing) && !move.saturated();
    long lateMs = promised ? Math.max(0, pauseMs - timing.slackMs()) : 0;
    return move.gain() * move.lastedMs()
            >= BalanceTuning.PRICE * pauseMs + BalanceTuning.LATE_PRICE * lateMs
        || move.lastedMs() >= BalanceTuning.LONGEST_WAIT_MS;
  }

  /** Whether the job is on time, or may soon be again. */
  boolean isPromised(Heartbeat.Timing timing) {
    return onSchedule && timing.lateForMs() < BalanceTuning.CATCH_UP_MS;
  }

  /** A long pause is believed at once, and a short one by halves. */
  void took(Case move, long pauseMs) {
    long itsMs = pauseMs - move.guessMs();
    excessMs = Math.max(itsMs, (excessMs + itsMs) / 2);
  }
}

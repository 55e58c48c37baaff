package takt.runtime.time;

import java.time.Duration;

/**
 * A record far ahead of those before it, which is either a gap in the stream or a wrong timestamp.
 * Only later records can tell which, so the front follows it after a wait that grows with the harm
 * that a mistake would do.
 *
 * @param startMs the record's time
 * @param reachMs how far later records have gone on from there in small steps
 * @param stepMs how far ahead it was, or 0 if there was nothing to compare it with
 * @param batch the record's
 * @param votes one for each record since that is as far, less ten for each that is not
 */
public record Leap(long startMs, long reachMs, long stepMs, long batch, int votes) {
  static final long NEVER = Long.MAX_VALUE;

  private static final int MAX_VOTES = 100;
  private static final int VOTES_AGAINST = 10;
  private static final long LEAST_WAIT_MS = 1_000;
  private static final long WAIT_WITH_ALL_VOTES_MS = 10_000;

  /** A leap of an hour waits ten seconds, or six minutes if that hour has not come yet. */
  private static final long STEP_PER_WAIT = 360;

  private static final long FUTURE_PER_WAIT = 10;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** A stream may be dated this far in the future from its first record on. */
  private static final long FIRST_FUTURE_MS = Duration.ofDays(3_650).toMillis();

  Leap seconded() {
    return votes == MAX_VOTES ? this : new Leap(startMs, reachMs, stepMs, batch, votes + 1);
  }

  Leap opposed() {
    return new Leap(startMs, reachMs, stepMs, batch, votes - VOTES_AGAINST);
  }

  Leap reaching(long timeMs) {
    return timeMs <= reachMs ? this : new Leap(startMs, timeMs, stepMs, batch, votes);
  }

  /**
   * How long it must stand on the batch clock, or {@link #NEVER} if it needs another record.
   *
   * @param unixMs the Unix time of its batch
   */
  long waitMs(long frontMs, long usualStepMs, long unixMs) {
    if (stepMs == 0) {
      return votes < 2 ? NEVER : waitMs(startMs - unixMs - FIRST_FUTURE_MS);
    }
    if (stepMs / 2 <= usualStepMs) {
      return LEAST_WAIT_MS;
    }
    boolean ignoresCalendar = frontMs > unixMs + DAY_MS;
    long futureMs = ignoresCalendar ? 0 : Math.min(stepMs, startMs - unixMs);
    return futureMs > DAY_MS ? futureMs : waitMs(futureMs);
  }

  private long waitMs(long futureMs) {
    long byHarmMs = Math.max(stepMs / STEP_PER_WAIT, futureMs / FUTURE_PER_WAIT);
    long mostMs = votes == MAX_VOTES ? WAIT_WITH_ALL_VOTES_MS : NEVER;
    return Math.max(LEAST_WAIT_MS, Math.min(byHarmMs, mostMs));
  }
}

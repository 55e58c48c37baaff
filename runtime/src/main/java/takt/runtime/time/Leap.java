package takt.runtime.time;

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

  static final int MAX_VOTES = 100;

  private static final int VOTES_AGAINST = 10;
  private static final long LEAST_WAIT_MS = 1_000;
  private static final long WAIT_WITH_ALL_VOTES_MS = 10_000;

  /** A leap of an hour waits ten seconds. */
  private static final long STEP_PER_WAIT = 360;

  /** Fewer records than this say nothing of how a partition usually steps. */
  private static final int RECORDS_OF_A_HABIT = 10;

  /** How many times wider than the widest before it a step may be without being strange. */
  private static final int STRANGE_WIDENING = 4;

  boolean hasAllVotes() {
    return votes == MAX_VOTES;
  }

  Leap seconded() {
    return hasAllVotes() ? this : new Leap(startMs, reachMs, stepMs, batch, votes + 1);
  }

  Leap opposed() {
    return new Leap(startMs, reachMs, stepMs, batch, votes - VOTES_AGAINST);
  }

  Leap reaching(long timeMs) {
    return timeMs <= reachMs ? this : new Leap(startMs, timeMs, stepMs, batch, votes);
  }

  /** Whether the partition's earlier records outnumber its votes, and made no step like it. */
  boolean isStrange(int records, long widestStepMs) {
    int earlier = records - votes;
    return earlier >= RECORDS_OF_A_HABIT
        && earlier > votes
        && stepMs / STRANGE_WIDENING > widestStepMs;
  }

  /**
   * How long it must stand on the batch clock, or {@link #NEVER} if it needs another record.
   *
   * @param unixMs the Unix time of its batch
   */
  long waitMs(long usualStepMs, boolean strange, long unixMs) {
    if (stepMs == 0) {
      return votes < 2 ? NEVER : Math.max(LEAST_WAIT_MS, startMs - unixMs);
    }
    long futureMs = Math.min(stepMs, startMs - unixMs);
    long byHarmMs = stepMs / 2 <= usualStepMs ? 0 : strange ? stepMs : stepMs / STEP_PER_WAIT;
    long mostMs = hasAllVotes() ? WAIT_WITH_ALL_VOTES_MS : NEVER;
    return Math.max(Math.max(LEAST_WAIT_MS, futureMs), Math.min(byHarmMs, mostMs));
  }
}

package takt.runtime.time;

/**
 * A record far ahead of those before it, which is either a gap in the stream or a wrong timestamp.
 * Only later records can tell which, so the front follows it after a wait that grows with the harm
 * that a mistake would do.
 *
 * <p>It waits 1/360 of its size, at least 1 s, and with 100 votes at most 10 s. A partition's first
 * record needs a second that is as far. A usual step of a sparse partition waits 1 s, and one that
 * is {@linkplain #isStrange strange} or {@linkplain #isOutnumbered outnumbered} its whole size. One
 * into the future waits until that time has come or its size has passed. In a source without
 * arrival times it also needs 100 votes, since a pause means nothing there.
 *
 * @param startMs the record's time
 * @param reachMs how far later records have gone on from there in small steps
 * @param stepMs how far ahead it was, or 0 if there was nothing to compare it with; -1 for {@link
 *     #backTo}
 * @param batch the record's
 * @param votes one for each record since that is as far, less ten for each that is not
 * @param earlier how many records its partition had before it; 0 if it began before semantics V3
 * @param backedMs the length of the batches that have ended with a vote for it
 */
public record Leap(
    long startMs, long reachMs, long stepMs, long batch, int votes, int earlier, long backedMs) {
  static final long NEVER = Long.MAX_VALUE;

  private static final long WAY_BACK = -1;

  static final int MAX_VOTES = 100;

  /** With this many, a leap needs all its votes to outweigh the records before it. */
  public static final int RECORDS_AGAINST_ALL_VOTES = 2 * MAX_VOTES;

  private static final int VOTES_AGAINST = 10;
  private static final long LEAST_WAIT_MS = 1_000;
  static final long WAIT_WITH_ALL_VOTES_MS = 10_000;

  /** A leap of an hour waits ten seconds. */
  private static final long STEP_PER_WAIT = 360;

  /** Six minutes. Following a step up to this size by mistake does little harm. */
  static final long SMALL_STEP_MS = STEP_PER_WAIT * LEAST_WAIT_MS;

  /** Fewer records than this say nothing of how a partition usually steps. */
  static final int RECORDS_OF_A_HABIT = 10;

  /** How many times wider than the widest before it a step may be without being strange. */
  private static final int STRANGE_WIDENING = 4;

  /**
   * The way back to a front that has been left. It has had its wait since an early batch, so it
   * counts as soon as the latest record is as far, unless ten have voted against it.
   */
  static Leap backTo(long frontMs, long earlyBatch) {
    return new Leap(frontMs, frontMs, WAY_BACK, earlyBatch, MAX_VOTES, 0, 0);
  }

  boolean isWayBack() {
    return stepMs == WAY_BACK;
  }

  boolean hasAllVotes() {
    return votes == MAX_VOTES;
  }

  Leap seconded() {
    return hasAllVotes()
        ? this
        : new Leap(startMs, reachMs, stepMs, batch, votes + 1, earlier, backedMs);
  }

  Leap opposed() {
    return new Leap(startMs, reachMs, stepMs, batch, votes - VOTES_AGAINST, earlier, backedMs);
  }

  Leap reaching(long timeMs) {
    return timeMs <= reachMs
        ? this
        : new Leap(startMs, timeMs, stepMs, batch, votes, earlier, backedMs);
  }

  Leap backedFor(long intervalMs) {
    return new Leap(startMs, reachMs, stepMs, batch, votes, earlier, backedMs + intervalMs);
  }

  /** Whether the partition's earlier records outnumber its votes, and made no step like it. */
  public boolean isStrange(int records, long widestStepMs) {
    int others = Math.min(RECORDS_AGAINST_ALL_VOTES, records) - votes;
    return others >= RECORDS_OF_A_HABIT && others > votes && isWiderThan(widestStepMs);
  }

  /**
   * Whether it waits its whole size, since the records before it outnumber all since, and made no
   * step like it. Silence is no evidence against them, but records that keep coming for it are.
   */
  boolean isOutnumbered(int records, long usualStepMs, long widestStepMs) {
    boolean againstHabit = earlier >= RECORDS_OF_A_HABIT || stepMs > SMALL_STEP_MS;
    return Math.min(Front.MAX_RECORDS, earlier) > records - earlier
        && againstHabit
        && isWiderThan(widestStepMs)
        && (earlier >= MAX_VOTES || !isUsual(usualStepMs))
        && backedMs < WAIT_WITH_ALL_VOTES_MS;
  }

  private boolean isWiderThan(long widestStepMs) {
    return stepMs / STRANGE_WIDENING > widestStepMs;
  }

  private boolean isUsual(long usualStepMs) {
    return stepMs / 2 <= usualStepMs;
  }

  /** The wait that the harm of a mistake calls for. */
  public long byHarmMs(long usualStepMs, boolean strange) {
    long waitMs = isUsual(usualStepMs) ? 0 : strange ? stepMs : stepMs / STEP_PER_WAIT;
    return hasAllVotes() ? Math.min(waitMs, WAIT_WITH_ALL_VOTES_MS) : waitMs;
  }

  /**
   * How long it must stand on the batch clock in any case, or {@link #NEVER} if it needs another
   * record.
   *
   * @param unixMs the Unix time of its batch
   */
  long leastWaitMs(long unixMs) {
    if (stepMs == 0) {
      return votes < 2 ? NEVER : Math.max(LEAST_WAIT_MS, startMs - unixMs);
    }
    return Math.max(LEAST_WAIT_MS, Math.min(stepMs, startMs - unixMs));
  }
}

package takt.broker;

import java.time.Duration;

/**
 * A leader's opinion of one follower, from its {@link FollowerRace}s in all partitions. They are
 * counted in rounds. A race that it wins clearly makes up for one that it loses, so followers that
 * are alike come out even, however busy both are. Thread-safe.
 */
final class Pace {
  static final Duration ROUND = Duration.ofMillis(250);

  /** In so many rounds in a row, a slow follower loses this share of its races. */
  private static final int SLOW_ROUNDS = 4;

  private static final double SLOW_SHARE = 0.5;

  /** Less keeps it slow, so that one near the limit does not come and go. */
  private static final int STILL_SLOW_ROUNDS = 2;

  private static final double STILL_SLOW_SHARE = 0.25;

  /** Those rounds must have so many races together, or chance would decide under light traffic. */
  private static final int LEAST_RACES = 8;

  /** It must keep up for this long to return, and twice as long after each relapse. */
  private static final Duration FIRST_TRIAL = Duration.ofSeconds(5);

  private static final int MOST_DOUBLINGS = 6;
  private static final Duration RELAPSE_WITHIN = Duration.ofMinutes(10);

  enum Race {
    WON,
    CLOSE,
    LOST
  }

  private int races;
  private int lateRaces;
  private long lateRounds;
  private long racesInLateRounds;
  private boolean isSlow;
  private int doublings;
  private long trailsInRoundNanos;
  private long trailNanos;

  /** Since it was last slow. */
  private long goodRounds;

  /**
   * @param isSlow whether an earlier run of this broker has found it so
   */
  Pace(boolean isSlow) {
    this.isSlow = isSlow;
    doublings = isSlow ? 0 : -1;
  }

  synchronized void addRace(Race race) {
    races++;
    lateRaces +=
        switch (race) {
          case WON -> -1;
          case CLOSE -> 0;
          case LOST -> 1;
        };
  }

  /** Says by how much it was second in a race. */
  synchronized void addTrail(long nanos) {
    trailsInRoundNanos += nanos;
  }

  /** How far it was behind in a race of the last few rounds, on average. */
  synchronized long trailNanos() {
    return trailNanos;
  }

  /** A round without races counts toward a return, and neither for nor against a verdict. */
  synchronized void endRound() {
    goodRounds++;
    if (races > 0) {
      trailNanos += (trailsInRoundNanos / races - trailNanos) / SLOW_ROUNDS;
      boolean isLate = lateRaces >= (isSlow ? STILL_SLOW_SHARE : SLOW_SHARE) * races;
      lateRounds = isLate ? lateRounds + 1 : 0;
      racesInLateRounds = isLate ? racesInLateRounds + races : 0;
      if (lateRounds >= (isSlow ? STILL_SLOW_ROUNDS : SLOW_ROUNDS)
          && racesInLateRounds >= LEAST_RACES) {
        if (!isSlow) {
          boolean relapses = goodRounds < RELAPSE_WITHIN.dividedBy(ROUND);
          doublings = relapses ? Math.min(MOST_DOUBLINGS, doublings + 1) : 0;
        }
        isSlow = true;
        goodRounds = 0;
      }
    }
    if (isSlow && goodRounds >= FIRST_TRIAL.dividedBy(ROUND) << doublings) {
      isSlow = false;
      lateRounds = 0;
      racesInLateRounds = 0;
    }
    races = 0;
    lateRaces = 0;
    trailsInRoundNanos = 0;
  }

  synchronized boolean isSlow() {
    return isSlow;
  }
}

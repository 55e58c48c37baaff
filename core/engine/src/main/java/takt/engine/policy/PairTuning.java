package takt.engine.policy;

/** How the members of paired places stand in for each other, and are replaced. */
public final class PairTuning {
  /**
   * A job keeps its places for this long while it lacks the workers to pair them all, since most
   * come back, and fewer places cost two moves.
   */
  public static final long SHORT_MS = 60_000;

  /** Between attempts that are started only to give a job its pairs. */
  public static final long RETRY_MS = 30_000;

  /** A recovery that has one member of each place waits this long for the others. */
  public static final long PARTNERS_MS = 100;

  /** A member that has met a failure of its own takes no place for this long. */
  public static final long TROUBLED_MS = 10_000;

  /** A dropped member that is back is told to leave once it has not got its side for this long. */
  public static final long OUTSIDE_MS = 1_000;

  /**
   * A first member that stays late for this long becomes the second. One that has only stalled does
   * not, since its partner would write the checkpoint under way again.
   */
  public static final long LATE_FIRST_MS = 2_000;

  /** One that stays late for this long makes way for a spare, if there is one. */
  public static final long LATE_MEMBER_MS = 10_000;

  /** A member's share of late batches is a moving average over about this time. */
  public static final long LATE_BATCHES_MS = 3000;

  /** A member counts as late while that is this many percent above its partner's. */
  public static final int MORE_LATE_PERCENT = 15;

  /** One that was replaced takes no place for this long. */
  public static final long REPLACED_MS = 60_000;

  /**
   * Beyond the first 48 workers, one in so many takes no place. On 600 rented machines about that
   * many were too slow to hold one alone. With the grid, 600 get 256 places.
   */
  public static final int WORKERS_A_SPARE = 7;

  /** A quick spare is kept for so many places, since the other spares are the slowest workers. */
  public static final int PLACES_A_QUICK_SPARE = 16;

  /** A place is slow if the hosts of both members keep back this much of their CPU time. */
  public static final int SLOW_STOLEN_PERCENT = 15;

  /** A lone member with less time left on a lane's core than this gets a partner before others. */
  public static final int SHORT_MILLICORES = 300;

  /** It must also have this much less than the median member. */
  public static final int BELOW_MEDIAN = 50;

  /** A pair gives it its second member if both have this much more. */
  public static final int CLEARLY_MORE_MILLICORES = 150;

  /** The pair's first member must have been heard within this time, which is over one review. */
  public static final long JUST_HEARD_MS = 300;

  /** Its checkpoint rests for this long at most while it copies its state to that partner. */
  public static final long COPY_BEFORE_CHECKPOINT_MS = 5000;

  /** A worker that came up within this time joins only where no other can. */
  public static final long COLD_MS = 60_000;

  /** So many members may join at once while the job is late, by less than a second. */
  public static final int FEW_JOINING = 4;

  /** A job that is on time may have one joining member for so many places. */
  public static final int PLACES_A_JOINER = 4;

  /** Key groups are not moved while a member joins, unless that takes longer than this. */
  public static final long JOINING_MS = 60_000;

  /**
   * A second member does a write itself once it has waited this long beyond twice the usual time
   * for it.
   */
  public static final long HEDGE_MS = 10;

  /**
   * The longest such wait of a job that is on time. Rows and their commit may each cost it, and a
   * batch has 300 ms from its close.
   */
  public static final long LONGEST_HEDGE_MS = 60;

  /**
   * A member that has a batch's rows waits this long, and half of a put's usual time, to hear that
   * its partner stores them, if that one has stored the last.
   */
  public static final long HEAD_START_MS = 4;

  /** A member puts one batch's rows on at most this many shelves. */
  public static final int MOST_PUTS = 2;

  /** A worker's output lies on this many sets of holders. */
  public static final int SHELVES_TRIED = 9;

  /** The usual time is a moving average, in which the newest has 1 / this of the weight. */
  public static final int SMOOTHED_WRITES = 8;

  /**
   * Partners that differ in a stage halt at once, and say so this much later for each before it.
   */
  public static final long BLAME_MS = 100;

  private PairTuning() {}
}

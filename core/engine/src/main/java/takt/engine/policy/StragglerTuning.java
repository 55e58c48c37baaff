package takt.engine.policy;

/** When a worker that answers, but harms a job, is left out of it. */
public final class StragglerTuning {
  /** How long a report of a delay counts. */
  public static final long WINDOW_MS = 10_000;

  /**
   * A worker must be this much worse than the median. Where most are nearly as badly off, doing
   * without one gains nothing.
   */
  public static final int TIMES_THE_MEDIAN = 3;

  /** In how many of the last ten seconds a worker must have stood still. */
  public static final int PAUSED_SECONDS = 3;

  /** In how many it must have been slow, which is weaker evidence. */
  public static final int SLOW_SECONDS = 4;

  /**
   * The seconds needed for either while code is being compiled, and for pauses in an older backlog
   * or when the last exclusion has not helped.
   */
  public static final int DOUBTFUL_SECONDS = 7;

  /** A worker with this many times the median load is busy, which may explain its delays. */
  public static final int TIMES_THE_USUAL_LOAD = 2;

  /** With fewer key groups, one hot key would decide that median. */
  public static final int FEWEST_GROUPS_TO_TELL = 3;

  /** One that is out must answer each ping this soon, for as long as evidence is kept. */
  public static final long ANSWER_MS = 150;

  /**
   * A worker reports its delays at most this often, so that reports do not load a struggling
   * cluster.
   */
  public static final long GATHER_MS = 1000;

  /**
   * The period of the timer that measures a worker's pauses. One that is behind sets no timers for
   * its batches, so it needs this one.
   */
  public static final long PULSE_MS = 50;

  /** A loop that has run for one part in so many of a delay was busy. It may share its core. */
  public static final int AT_WORK_ONE_IN = 4;

  /** That timer then runs this long. */
  public static final long PULSE_FOR_MS = 3000;

  /** Delays this soon after a rebuild are its doing, and do not count. */
  public static final long SETTLING_MS = 5000;

  /**
   * A worker that cannot reach a source or sink is left out after this. With the rebuild, that
   * keeps the catch-up under 10 s.
   */
  public static final long FEW_COMPLAIN_MS = 4000;

  /**
   * The wait before an exclusion where many workers complain, since the outside system is then the
   * likelier cause.
   */
  public static final long MANY_COMPLAIN_MS = 15_000;

  /** Up to one worker in so many are few. */
  public static final int FEW_IS_ONE_IN = 10;

  /** The least time out doubles with each exclusion, since a wrong return stalls the job again. */
  public static final long FIRST_OUT_MS = 30_000;

  /** The longest time out, so that a mended machine comes back. */
  public static final long LONGEST_OUT_MS = 900_000;

  /** At most one worker in so many is left out for being starved, and two more for being slow. */
  public static final int SPARED_ONE_IN = 25;

  /** A machine whose host keeps back this much of its CPU time gives up its key groups. */
  public static final int LEAVES_AT_STOLEN_PERCENT = 20;

  /**
   * A machine without key groups stays out from this share on. It is lower, since leaving costs a
   * pause and staying out does not.
   */
  public static final int STAYS_OUT_AT_STOLEN_PERCENT = 10;

  private StragglerTuning() {}
}

package takt.engine.policy;

/** How a coordinator checks the cluster's time against the nodes' clocks. */
public final class ClockTuning {
  /** A clock that is off by less is left as it is: it costs no more than a recovery. */
  public static final long TOLERATED_MS = 10_000;

  /** Clocks agree if they are this close, or a hundred times closer than to the doubted one. */
  public static final long AGREEING_MS = 1_000;

  /** An answer that took longer says too little of the time. */
  public static final long LONGEST_ROUND_TRIP_MS = 2_000;

  /** Others' time is taken from the quickest answers of this long, since a first one is slow. */
  public static final long REFINING_MS = 300;

  /** A sample of this many workers stands for any number. */
  public static final int WORKERS_ASKED = 25;

  /** Workers on this many hosts stand for most, since a roster may list many that are gone. */
  public static final int HOSTS_ENOUGH = 3;

  /** How long a start waits for the others, once most workers have answered without agreeing. */
  public static final long WAIT_FOR_REST_MS = 1_500;

  /** How long it waits, from the first worker on, for most of them to answer. */
  public static final long WAIT_FOR_MOST_MS = 10_000;

  /** Between the rounds of questions, while workers wait for the time. */
  public static final long QUICK_ROUND_MS = 100;

  /** Between the rounds of questions, once the time is confirmed. */
  public static final long SLOW_ROUND_MS = 30_000;

  private ClockTuning() {}
}

package takt.engine.policy;

/** How closely a shadow follows its live job, and how long a promotion may take. */
public final class ShadowTuning {
  /** The leader reads a live job's head this often. Each look may cost a plan for each worker. */
  public static final long FOLLOW_MS = 100;

  /** A shadow that is no further behind catches up within the pause of its promotion. */
  public static final long LEVEL_MS = 1000;

  /**
   * A shadow that is further behind runs in bursts of about this long: a few looks, and a few of a
   * lane's tasks.
   */
  public static final long BURST_MS = 400;

  /**
   * It rests no longer than this, so that it catches up even with a live job that is always late.
   */
  public static final long LONGEST_REST_MS = 2000;

  /** A promotion waits this long for a shadow that is behind, as after a recovery. */
  public static final long CATCH_UP_MS = 20_000;

  /**
   * It waits this long for a fresh checkpoint, which leaves the pause less to write. Workers keep
   * the code that they have loaded ahead for longer.
   */
  public static final long CHECKPOINT_MS = 20_000;

  /** The code is tried again if a value was set meanwhile, up to this often in all. */
  public static final int TRIALS = 3;

  /** The live job stands still for at most this long, and then goes on with its own code. */
  public static final long LONGEST_PAUSE_MS = 8000;

  /**
   * Workers keep a shadow that stops for its promotion this long, for the live job to take its
   * lanes.
   */
  public static final long KEPT_LOADED_MS = LONGEST_PAUSE_MS + 2000;

  /** Each step of the pause is looked for this often, since the live job waits. */
  public static final long PAUSE_LOOK_MS = 10;

  private ShadowTuning() {}
}

package takt.engine.policy;

/** When key groups are moved, and how many at once. */
public final class BalanceTuning {
  /** A lane that is this busy may be late by its load. Below that it delays no batch by much. */
  public static final long BUSY_MICROS_A_SECOND = 450_000;

  /** While the mean lane is less busy than this, evening out the key groups gains nothing. */
  public static final long FELT_MICROS_A_SECOND = 150_000;

  /** Above this, a lane holds its job back, or soon will. */
  public static final long SATURATED_MICROS_A_SECOND = 850_000;

  /** A lane with less than this part of the mean lane's share is given more. */
  public static final double NEARLY_EMPTY = 0.4;

  /** Where evenness matters, such a lane is filled up to this part of the mean. */
  public static final double NEARLY_EVEN = 0.8;

  /** Lanes' times are noisy, so an overload counts only once it has lasted this long. */
  public static final long LASTING_MS = 3000;

  /** By then a worker has measured its lanes over a whole second of an attempt. */
  public static final long MEASURED_MS = 2000;

  /** The gain that is assumed for removing workers that a job does not need. */
  public static final double NARROWING_GAIN = 0.5;

  /** A worker that was cut off is back with its first links, and needs this long for the rest. */
  public static final long LINKS_MS = 2000;

  /** A key group is hot if it weighs more than this many times a lane's mean load. */
  public static final int HOT_GROUP = 2;

  /** What one lane may give, or take, in one attempt, so that the pause stays short. */
  public static final long MOVED_BYTES = 24 << 20;

  /**
   * The limit for a lane that is nearly empty or saturated. One with a hot key must give all its
   * other key groups away, and no small step toward that would gain enough to be taken.
   */
  public static final long MOVED_BYTES_AT_NEED = 160 << 20;

  /** All that one worker gives another travels in one frame, which must stay below 1 GiB. */
  public static final long MOVED_BYTES_A_WORKER = 400 << 20;

  /**
   * expected pause = this + PAUSE_MS_A_WORKER x workers + bytes / PAUSE_BYTES_A_MS. A job's own
   * moves correct it.
   */
  public static final long PAUSE_BASE_MS = 50;

  /** Every worker is stopped and started. */
  public static final double PAUSE_MS_A_WORKER = 1.25;

  /** State is saved, sent and loaded. */
  public static final long PAUSE_BYTES_A_MS = 100_000;

  /** What a millisecond of a pause costs, in milliseconds of the whole job's work. */
  public static final long PRICE = 3;

  /**
   * What a millisecond of a pause costs on top of that if it makes a batch late, which breaks the
   * promise of latency.
   */
  public static final long LATE_PRICE = 100;

  /**
   * A flaw that has lasted this long is mended at any price. One pause in this time does not move
   * the p99.
   */
  public static final long LONGEST_WAIT_MS = 15 * 60_000;

  /** A move waits no longer for its copies, since a link between two parties may be dead. */
  public static final long LONGEST_COPY_MS = 20_000;

  /** Copies are ready after a round of updates this short. The move carries about as much. */
  public static final long SHORT_ROUND_MS = 400;

  /** They are also ready once a round takes this part of the last one's time, or more. */
  public static final double STEADY_ROUND = 0.8;

  /** A copy that may have only a share of its pace gets about that share of this, for each lane. */
  public static final long COPY_BYTES_A_MS = 80_000;

  /** A copy for a partner does at a time what takes this long at the full pace. */
  public static final long COPY_TASK_MS = 8;

  /** That share grows by this factor with each round. */
  public static final double ROUND_QUICKENING = 1.5;

  /** A low pace adds no more than this to the rest after a piece, however large that is. */
  public static final long LONGEST_COPY_REST_MS = 2000;

  /** What one lane may have copied that its takers have not loaded yet. */
  public static final long OPEN_COPY_BYTES = 8 << 20;

  /** A member that joins repeats its ask this often, which also tells its partner that it lives. */
  public static final long JOIN_ASK_MS = 250;

  /** The partner gives the copy up when no ask has come for this long. */
  public static final long JOIN_SILENT_MS = 2000;

  /** It sends its snapshot again if asks still come this much later. */
  public static final long SNAPSHOT_REPEAT_MS = 1000;

  /** A planned change waits this long at most for a commit: two of the usual intervals. */
  public static final long NEXT_COMMIT_MS = 200;

  /** A giver starts anew when none of its pieces has been loaded for this long. */
  public static final long COPY_STALL_MS = 3000;

  /**
   * A worker that hands over ends at once if no leader answers for this long, which is enough for
   * an election.
   */
  public static final long UNLED_HANDOVER_MS = 4000;

  /** An attempt runs this long before it is judged, since its start is no sample of its work. */
  public static final long CALM_MS = 1000;

  /** Where batches are slow, a copy for a move has only this much of its pace. */
  public static final double LEAST_MOVE_SHARE = 0.5;

  private BalanceTuning() {}
}

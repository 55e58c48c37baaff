package takt.engine.policy;

/**
 * How often something is looked at or tried again, where no event tells of it. Each trades a delay
 * against idle work.
 */
public final class Intervals {
  /**
   * The coordinator's look at each job, attempt and worker. It adds little to any of the waits that
   * it ends.
   */
  public static final long REVIEW_MS = 250;

  /** For a wait that a user or a job's start feels, and that is mostly short. */
  public static final long QUICK_LOOK_MS = 50;

  /** For what takes seconds to matter, such as free room and reasons for a standstill. */
  public static final long SLOW_LOOK_MS = 500;

  /** For upkeep that nobody waits for. */
  public static final long UPKEEP_MS = 1000;

  /** A job that ends or stops asks this often whether its sinks have all output. */
  public static final long ENDING_SINK_MS = 250;

  /** A deletion reads the log for this long, and then takes unpublished batches to have rows. */
  public static final long UNPUBLISHED_LOOK_MS = 3000;

  /** A user waits while workers are asked to open a parameter's file. */
  public static final long FILE_ASK_MS = 100;

  /** The order to load new code is repeated, in case it was lost. */
  public static final long PRELOAD_RESEND_MS = 1000;

  /** Asking a source for new partitions is a call to an outside system. */
  public static final long PARTITIONS_MS = 2000;

  /**
   * How long a resumed job waits to hear of partitions that were added meanwhile. Their records
   * would be late if it ran its backlog without them. The coordinator may be unable to reach a
   * source that the workers reach, so the wait has an end.
   */
  public static final long RESUME_LOOK_MS = 5000;

  /** A worker checks this often whether a holder of its blocks has gone silent. */
  public static final long HOLDERS_MS = 250;

  /** Workers that only store a job's blocks are told this often what to trim. */
  public static final long BYSTANDERS_MS = 5000;

  /** The leader looks this often whether revisions that left a job's record are still needed. */
  public static final long OLD_CODE_MS = 10_000;

  /** Heartbeats list the stored jobs only this often, since the list may be long. */
  public static final long LIST_STORED_JOBS_MS = 5000;

  /** A publisher that needs detours reads the roster at most this often. */
  public static final long RELAYS_MS = 5_000;

  /**
   * The pause after a job's upgrade to the latest semantics was refused. It is long, since each try
   * runs the job's code.
   */
  public static final long MODERNIZE_AGAIN_MS = 60_000;

  /** How often the leader asks whether a running job's sink has other settings. */
  public static final long SINK_REVIEW_MS = 5_000;

  /** Each such review makes a connection, so with many jobs they come less often. */
  public static final long SINK_REVIEW_MS_A_JOB = 200;

  /** A coordinator notes the lease's version on its disk, to tell an old copy of the metastore. */
  public static final long NOTE_LEASE_MS = 2_000;

  /** A worker does so too, and more seldom, since there may be hundreds. */
  public static final long WORKER_LEASE_MS = 10_000;

  /**
   * A node that has been silent for this long no longer holds the cluster's level back. It outlasts
   * a restart, after which an operator may still want the earlier release.
   */
  public static final long ABSENT_FROM_UPGRADE_MS = 300_000;

  /** How many jobs the leader tells of a heartbeat before its loop does anything else. */
  public static final int JOBS_A_TURN = 200;

  /** The pace at which a new leader takes on the jobs beyond those. */
  public static final long TAKEOVER_MS_A_JOB = 4;

  /** A heartbeat lists all of a worker's jobs, so for every so many it waits 1 ms for more news. */
  public static final int JOBS_A_REPORT_MS = 25;

  private Intervals() {}
}

package takt.engine.policy;

/** The numbers of a job's archive. */
public final class ArchiveTuning {
  /** A round asks the store one question, and writes only what is new. */
  public static final long ROUND_MS = 1_000;

  /** How long a change of a job waits for its archive. Clients wait twice as long for an answer. */
  public static final long CHANGE_PATIENCE_MS = 15_000;

  /** A call of the store that has taken this long counts as failed for a change that waits. */
  public static final long HUNG_CALL_MS = 10_000;

  /** The time between listings. A pack outlasts its last description by as long, for readers. */
  public static final long SWEEP_MS = 60_000;

  /**
   * How long a job leaves its description to a restored job that knocks: two of the longest calls.
   */
  public static final long KNOCK_MS = 120_000;

  /** A job has one pack under way for each worker, up to this many. At 50 MB/s each, 3 GB/s. */
  public static final int PACKS_A_JOB = 64;

  /** Each takes a thread, and its size in memory. A worker has further orders wait. */
  public static final int PACKS_A_WORKER = 2;

  /** An order is repeated each round. Another worker gets it after this long without an answer. */
  public static final long CARRIER_SILENCE_MS = 3_500;

  /** A worker gives a pack up if other workers have not given or taken its blocks by then. */
  public static final long BLOCKS_PATIENCE_MS = 15_000;

  /** The least time between searches for lost blocks, each of which asks every worker. */
  public static final long SEARCH_MS = 5_000;

  /** How often a running job repeats its ownership record. Cuts outlast their records by a day. */
  public static final long OWNERSHIP_RECORD_MS = 60_000;

  /** The pause after an ownership record that could not be filed. */
  public static final long OWNERSHIP_RECORD_RETRY_MS = 10_000;

  /** A submit reads only so much of the cuts, to answer in time. The takeover reads all. */
  public static final long RECENT_OWNERSHIP_RECORDS_MS = 5 * OWNERSHIP_RECORD_MS;

  /**
   * How far a sink's rows may run ahead of its listing, in batches' time. A restored job that
   * cannot fence its original waits as long before it takes a change. A listing takes a few
   * milliseconds, so a backlog can still be published hundreds of times faster than it came.
   */
  private static final long UNLISTED_MS = 5_000;

  private ArchiveTuning() {}

  /** A restored job relies on its original's number, so no later release may lower it. */
  public static long unlistedBatches(long intervalMs) {
    return Math.max(1, UNLISTED_MS / intervalMs);
  }
}

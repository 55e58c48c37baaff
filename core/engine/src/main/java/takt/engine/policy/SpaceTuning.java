package takt.engine.policy;

/** The room that is kept on disks, and how soon expired output goes. */
public final class SpaceTuning {
  /** What a disk keeps free in any case: a tenth of it, and at most this. */
  public static final long WORKER_MARGIN_BYTES = 1L << 30;

  /** The largest margin of a metastore member, which writes far less. */
  public static final long OTHER_MARGIN_BYTES = 256L << 20;

  /** Beside two heartbeats, the time from a disk's measurement until a pause stops all writes. */
  public static final long REACTION_MS = 3000;

  /**
   * At each sample, rate = max(this × rate, new rate). A paused cluster writes nothing, and must
   * remember for a while how fast its disks filled.
   */
  public static final double RATE_KEPT_A_SAMPLE = 0.97;

  /**
   * A job that does not run is looked at so many times in a retention, so its output outlasts that
   * by at most 1 / this.
   */
  public static final int LOOKS_PER_RETENTION = 16;

  /**
   * How many deleted jobs the metastore remembers. A worker that stays away through more deletions
   * than this keeps the blocks of the earlier ones. Their names take about 300 KB in one answer.
   */
  public static final int TOMBSTONES_KEPT = 10_000;

  /**
   * A new leader reads every job's record before it does anything, and each heartbeat visits all.
   */
  public static final int MOST_JOBS = 10_000;

  /** Past this many seats, a newcomer takes that of a worker which is down. */
  public static final int MOST_SEATS = 2_000;

  /** The roster is stored in one write, which also has its spares and some conditions. */
  public static final int MOST_ROSTER_BYTES = 850_000;

  private SpaceTuning() {}
}

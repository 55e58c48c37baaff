package takt.engine.policy;

/** How output that has lost all its copies is made again. */
public final class RecomputeTuning {
  /**
   * How many batches a recomputation makes beyond the wanted one. Many consecutive blocks are lost
   * together, and a reader needs seconds to find each loss.
   */
  public static final int BATCHES_AHEAD = 600;

  public static final int ROUND_BATCHES = 64;

  /** A round ends at this many records, beside which its shuffles cost little. */
  public static final long ROUND_RECORDS_A_WORKER = 16_000;

  /**
   * The search for the owners before a checkpoint ends after this many batches that were run. Where
   * a note is missing, the last is no more than a window and an alignment back. A log of 0.1.0 has
   * none, and may be very long.
   */
  public static final int MOST_BATCHES_AFTER_OWNERS = 16 * CommitTuning.MAX_WINDOW;

  /** A recomputation that has lost workers this often gives up. */
  public static final int MOST_TRIES = 4;

  /** A read that fails sooner was refused, and is not tried again, since that would only spin. */
  public static final long LEAST_TIMEOUT_MS = 1000;

  /** How often a recomputation looks whether a block that it needs is missing too. */
  public static final long LOSS_CHECK_MS = 500;

  /** The block must be missing at so many checks, since a holder may be slow to answer. */
  public static final int CHECKS_UNTIL_LOST = 3;

  /**
   * A recomputation has no deadline, and begins anew if it loses a worker, so it is slow to give
   * one up.
   */
  public static final long SILENT_MS = 5000;

  /** A peer that is silent is reported more often than this. */
  public static final long DOUBT_GAP_MS = 1000;

  /** The chunks that a worker fetches or stores at once, which bounds its memory. */
  public static final int OPEN_CHUNKS = 8;

  /** Recomputations and live jobs together may have state in this part of the heap. */
  public static final double HEAP_SHARE = 0.7;

  /** A part that has given up says so for this long. Then its peers find it silent. */
  public static final long LINGER_MS = 5000;

  /** A put of output is given up after this. It never ends if retention has passed its batch. */
  public static final long PUT_MS = 10_000;

  /** The wait for the blocks beside a lost one of 0.1.0, which their holders have just read. */
  public static final long OTHER_BLOCKS_MS = 30_000;

  /** A reader that has not asked for this long has gone, or has found its block. */
  public static final long WANTED_MS = 10_000;

  /** Clients are sent to the last state of an ended job for this long before it is made anew. */
  public static final long LAST_STATE_KNOWN_MS = 3_600_000;

  /** A run that has done its work stays this long, since its readers may come to want more. */
  public static final long IDLE_MS = 15_000;

  /**
   * A recomputation that nobody has asked for in this time is given up before it is done. It is
   * long, since readers of a large cluster ask seldom.
   */
  public static final long DESERTED_MS = 180_000;

  /**
   * A recomputation of output that is in use gives way after this long to a state that was refused.
   */
  public static final long TURN_MS = 300_000;

  /** How often a worker looks whether so many have been lost that checkpoints must be checked. */
  public static final long MIRROR_LOOK_MS = 2000;

  /** The check waits this long, for repair and for running jobs to replace their checkpoints. */
  public static final long MIRROR_AFTER_MS = 30_000;

  /** The copy of a chunk to the other side is given up after this. */
  public static final long MIRROR_CHUNK_MS = 20_000;

  /** A refusal stands this long, so that readers who keep asking start no new recomputations. */
  public static final long REFUSED_MS = 20_000;

  private RecomputeTuning() {}
}

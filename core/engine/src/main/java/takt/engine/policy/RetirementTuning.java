package takt.engine.policy;

/** The census of blocks that comes before a worker that is down is given up. */
public final class RetirementTuning {
  /**
   * A request to retire waits this long for a census that might refuse it. One that takes longer
   * only keeps the worker from going.
   */
  public static final long ANSWER_MS = 3000;

  /** One step may take this long, which outlasts both rounds of a search among silent workers. */
  public static final long STEP_MS = 15_000;

  /**
   * The pause after a census that missed a block. A change of the roster ends it, and otherwise
   * only retention or a recomputation can change the answer.
   */
  public static final long AGAIN_MS = 30_000;

  /** So many blocks are looked for at once, which holds a worker's loop up for a few ms at most. */
  public static final int BLOCKS_AT_ONCE = 4096;

  private RetirementTuning() {}
}

package takt.engine.policy;

/** How many workers and key groups a job gets. */
public final class SpreadTuning {
  /**
   * The part of a heap that state may take before all workers are needed, and twins are given up.
   */
  public static final double HEAP_TIGHT = 0.3;

  /** However crowded their machines are, so many workers hold copies that one may fail. */
  public static final int FEWEST_HOLDERS = 4;

  /**
   * How long the list of spares is reused. Every heartbeat asks, and working it out takes time for
   * each worker.
   */
  public static final long SPARES_KEPT_MS = 250;

  private SpreadTuning() {}
}

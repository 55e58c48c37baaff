package takt.engine.policy;

/** When the replaced values of a job's parameters move from its record to a block. */
public final class ParameterTuning {
  /** A look costs nothing while the record has few replaced values. */
  public static final long LOOK_MS = 250;

  /** The record travels in every attempt's start, and each block takes about 40 bytes of it. */
  public static final int BLOCK_CHARS = 50_000;

  /** Values move only once a checkpoint has passed them, so with this many one is taken early. */
  public static final int HASTENING_CHARS = 100_000;

  private ParameterTuning() {}
}

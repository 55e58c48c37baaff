package takt.engine.job;

/**
 * What sets the time of a job's batches. The numbers that depend on it are in {@code
 * takt.engine.policy.ModeTuning}.
 */
public enum JobMode {
  /** Each batch is due when its interval ends. */
  SCHEDULED,
  /** Batches run as fast as their input can be read. */
  UNPACED,
  /** The input is loaded as fast as it can be read. Each later batch is an iteration. */
  ITERATIVE,
  /** Likewise, but the input is loaded by the clock. */
  ITERATIVE_AFTER_PACED_LOAD;

  static JobMode of(boolean paced, boolean iterates) {
    if (iterates) {
      return paced ? ITERATIVE_AFTER_PACED_LOAD : ITERATIVE;
    }
    return paced ? SCHEDULED : UNPACED;
  }

  /** Whether every batch is due at a time that the clock sets, so that it can be late. */
  public boolean onSchedule() {
    return this == SCHEDULED;
  }

  /** Whether the batches that read input wait for their interval's end. */
  public boolean paced() {
    return this == SCHEDULED || this == ITERATIVE_AFTER_PACED_LOAD;
  }

  public boolean iterates() {
    return this == ITERATIVE || this == ITERATIVE_AFTER_PACED_LOAD;
  }
}

package takt.engine.policy;

import takt.engine.job.JobMode;

/**
 * The numbers that depend on a job's mode.
 *
 * @param checkpointGapMs the longest time between checkpoints. A paced job takes one sooner if a
 *     replay would be long. For the others only the work that a loss would repeat matters.
 * @param writePauseMs the least time between writes to the log. Nobody waits on a clock for an
 *     unpaced batch, so fewer and larger writes serve it better, and each write delays an
 *     iteration.
 * @param fixedBatchGroupWritePauseMs the same where the user has set the size of a group of
 *     batches, since the next group may wait for the last commit of this one
 * @param writesAhead how many writes' worth of batches may run ahead. Iterations cannot overlap, so
 *     the time that they wait for a slow write is never made up.
 * @param leastGain the least share of the busiest lane's time that a move must win. Lanes' times
 *     are noisy, and a paced job's lanes have time to spare.
 */
public record ModeTuning(
    long checkpointGapMs,
    long writePauseMs,
    long fixedBatchGroupWritePauseMs,
    int writesAhead,
    double leastGain) {
  private static final ModeTuning SCHEDULED = new ModeTuning(20_000, 0, 0, 4, 0.12);
  private static final ModeTuning UNPACED = new ModeTuning(10_000, 10, 10, 4, 0.05);
  private static final ModeTuning ITERATIVE = new ModeTuning(3000, 40, 10, 8, 0.05);
  private static final ModeTuning PACED_LOAD = new ModeTuning(20_000, 40, 10, 8, 0.12);

  public static ModeTuning of(JobMode mode) {
    return switch (mode) {
      case SCHEDULED -> SCHEDULED;
      case UNPACED -> UNPACED;
      case ITERATIVE -> ITERATIVE;
      case ITERATIVE_AFTER_PACED_LOAD -> PACED_LOAD;
    };
  }
}

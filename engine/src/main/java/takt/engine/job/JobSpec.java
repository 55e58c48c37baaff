package takt.engine.job;

import java.util.random.RandomGenerator;

/**
 * All that a worker needs to load a job.
 *
 * @param id unique to one submission; its high bits are the epoch in which it was made
 */
public record JobSpec(
    long id, String name, Code code, Endpoint source, Endpoint sink, Settings settings) {
  private static final int RANDOM_BITS = 40;

  public static long newId(long epoch, RandomGenerator random) {
    return epoch << RANDOM_BITS | random.nextLong(1L << RANDOM_BITS);
  }

  public static long epochOf(long id) {
    return id >>> RANDOM_BITS;
  }

  public JobSpec with(Code next) {
    return new JobSpec(id, name, next, source, sink, settings);
  }
}

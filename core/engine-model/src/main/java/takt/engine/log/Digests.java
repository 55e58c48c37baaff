package takt.engine.log;

import java.util.Arrays;

/**
 * The checksums that a replay of a batch must reproduce. Each is a sum over records, so the
 * workers' parts add up to the same total on any placement.
 *
 * @param work one for each stage
 */
public record Digests(long input, long[] work) {
  public static final Digests NONE = new Digests(0, new long[0]);

  /** What to tell a user whose code gave two results for one batch. */
  public static final String DETERMINISM_RULE =
      "user code must not read the clock, random numbers or anything else outside its input and state";

  /** The first stage whose work differs, or -1. A stage that one side lacks has done none there. */
  public int firstStageUnlike(Digests other) {
    int stages = Math.max(work.length, other.work.length);
    return Arrays.mismatch(Arrays.copyOf(work, stages), Arrays.copyOf(other.work, stages));
  }

  public Digests plus(Digests other) {
    long[] sum = Arrays.copyOf(work, Math.max(work.length, other.work.length));
    for (int stage = 0; stage < other.work.length; stage++) {
      sum[stage] += other.work[stage];
    }
    return new Digests(input + other.input, sum);
  }
}

package takt.runtime.time;

import java.util.List;
import java.util.function.LongUnaryOperator;
import takt.runtime.Step;

/**
 * What the fronts of one source need to know of their job.
 *
 * @param all the declarations of all the job's sources
 * @param shown whether a function of the job can read the watermark
 * @param firstDueMs from a record's time to the first watermark that could close a window of it, or
 *     end a join's keeping of it; {@link Long#MAX_VALUE} if the source feeds neither
 * @param sources how many the job has, with watermarks or without
 */
public record WatermarkRules(
    Declared own, List<Declared> all, boolean shown, LongUnaryOperator firstDueMs, int sources) {
  /**
   * The arguments of one call of {@link takt.api.Stream#watermarks}.
   *
   * @param waitsInHistory whether its sources are waited for as {@link SourcePaces} says
   */
  public record Declared(long lagMs, long idleMs, boolean waitsInHistory) {}

  /** Whether a resumption counts against the silent partitions of every source. */
  boolean hasSettled(Resumption resumption, Step step) {
    for (Declared source : all) {
      if (resumption.settledBatch(step, source.idleMs()) > step.batch()) {
        return false;
      }
    }
    return true;
  }

  long greatestLagMs() {
    return all.stream().mapToLong(Declared::lagMs).max().orElseThrow();
  }
}

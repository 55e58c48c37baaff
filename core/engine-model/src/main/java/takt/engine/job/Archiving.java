package takt.engine.job;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a job keeps an export that grows.
 *
 * @param generation 0, or for a restored job one more than its original's
 * @param originalJob present if the job is a restored job
 */
public record Archiving(String address, int generation, @Nullable OriginalJob originalJob) {
  /**
   * The job whose place a restored job takes, as its archive showed it at the submit.
   *
   * @param terms see {@link Growth#terms}
   */
  public record OriginalJob(String address, long job, long terms) {}

  /**
   * The original job, and then those whom a description lists. One that an earlier release has
   * moved lists none.
   */
  public LongStream formerOwners(@Nullable Growth growth) {
    return LongStream.concat(
            originalJob == null ? LongStream.empty() : LongStream.of(originalJob.job()),
            growth == null ? LongStream.empty() : LongStream.of(growth.formerOwners()))
        .distinct();
  }
}

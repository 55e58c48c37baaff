package takt.engine.job;

import static java.util.Objects.requireNonNull;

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
   * @param terms see {@link Growth#terms}. They are inverted for a job that goes on from before a
   *     {@link TentativeChange}, so that no other job takes that back.
   */
  public record OriginalJob(String address, long job, long terms) {
    public static OriginalJob of(String address, Export from) {
      Growth growth = requireNonNull(from.growth());
      return new OriginalJob(
          address,
          growth.owner(),
          TentativeChange.isUndone(from) ? ~growth.terms() : growth.terms());
    }

    /** Whether this is the job that a submit of this export takes the place of. */
    public boolean isIn(Export export) {
      return export.growth() != null && equals(of(address, export));
    }
  }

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

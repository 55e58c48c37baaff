package takt.engine.job;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a job keeps an export that grows.
 *
 * @param generation 0, or for an heir one more than its forebear's
 * @param forebear present if the job is an heir
 */
public record Archiving(String address, int generation, @Nullable Forebear forebear) {
  /**
   * The job whose place an heir takes, as its archive showed it at the submit.
   *
   * @param terms see {@link Growth#terms}
   */
  public record Forebear(String address, long job, long terms) {}

  /**
   * The forebear, and then those whom a description lists. One that an earlier release has moved
   * lists none.
   */
  public LongStream formerOwners(@Nullable Growth growth) {
    return LongStream.concat(
            forebear == null ? LongStream.empty() : LongStream.of(forebear.job()),
            growth == null ? LongStream.empty() : LongStream.of(growth.formerOwners()))
        .distinct();
  }
}

package takt.engine.job;

import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a worker needs to load a job.
 *
 * @param id unique to one submission; its high bits are the epoch in which it was made
 * @param descent present if the job started from an export
 */
public record JobSpec(
    long id,
    String name,
    Code code,
    Endpoint source,
    Endpoint sink,
    Settings settings,
    @Nullable Descent descent) {
  private static final int RANDOM_BITS = 40;

  public static long newId(long epoch, RandomGenerator random) {
    return epoch << RANDOM_BITS | random.nextLong(1L << RANDOM_BITS);
  }

  public static long epochOf(long id) {
    return id >>> RANDOM_BITS;
  }

  public JobSpec with(Code next) {
    return new JobSpec(id, name, next, source, sink, settings, descent);
  }

  public JobSpec with(Settings next) {
    return new JobSpec(id, name, code, source, sink, next, descent);
  }

  public JobSpec with(JobLoader.Pinned pinned) {
    return new JobSpec(id, name, code, pinned.source(), pinned.sink(), settings, descent);
  }

  /** Changes when the connectors are pinned anew, after which every node loads the job again. */
  public int loginHash() {
    return Stream.concat(source.parts().stream(), sink.outsideParts().stream())
        .map(Endpoint.Member::pinned)
        .toList()
        .hashCode();
  }

  /** The id by which an outside sink knows the job. */
  public long firstId() {
    return descent == null ? id : descent.firstId();
  }

  /** The first batch whose output is this job's own, as users count them. */
  public long firstBatch() {
    return descent == null ? 0 : descent.firstBatch();
  }
}

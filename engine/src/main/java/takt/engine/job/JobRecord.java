package takt.engine.job;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.StoredFormat;
import takt.runtime.OutputSchema;

/**
 * A job's entry in the metastore. Only the leading coordinator writes it. Every commit is
 * conditional on its version, so any write to it fences the running attempt.
 *
 * @param failure why the job failed; empty otherwise
 * @param upgrade the code to go on with once the job has stopped
 * @param originMs the Unix time at which batch 0 opens, or {@link #NO_ORIGIN}
 * @param parameters oldest first
 */
public record JobRecord(
    JobSpec spec,
    Traits traits,
    Fence fence,
    JobState state,
    String failure,
    @Nullable Code upgrade,
    long originMs,
    int partitions,
    List<Parameter> parameters) {
  public static final StoredFormat<JobRecord> FORMAT =
      new StoredFormat<>("job record", 1, JobRecord.class);
  public static final long NO_ORIGIN = Long.MIN_VALUE;

  /**
   * What a reader must know of the program and the source, without loading them.
   *
   * @param token the {@link Submission}'s
   */
  public record Traits(
      List<OutputSchema> outputs,
      boolean iterates,
      boolean paced,
      boolean bounded,
      long submittedAtMs,
      String token) {}

  public long id() {
    return spec.id();
  }

  /** When a paced batch's interval ends. */
  public long closesAtMs(long batch) {
    return originMs + (batch + 1) * spec.settings().intervalMs();
  }

  public JobRecord withFence(Fence next) {
    return new JobRecord(
        spec, traits, next, state, failure, upgrade, originMs, partitions, parameters);
  }

  public JobRecord withState(JobState next, String why) {
    return new JobRecord(spec, traits, fence, next, why, upgrade, originMs, partitions, parameters);
  }

  public JobRecord withCode(Code current, @Nullable Code next) {
    return new JobRecord(
        spec.with(current), traits, fence, state, failure, next, originMs, partitions, parameters);
  }

  public JobRecord withInput(long origin, int count) {
    return new JobRecord(spec, traits, fence, state, failure, upgrade, origin, count, parameters);
  }

  public JobRecord withParameters(List<Parameter> next) {
    return new JobRecord(spec, traits, fence, state, failure, upgrade, originMs, partitions, next);
  }
}

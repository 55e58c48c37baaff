package takt.api;

/**
 * A user's program. A jar names its one implementation, which has a public constructor without
 * arguments, in {@code META-INF/services/takt.api.Job}.
 *
 * <p>Any batch may be run again after a failure, and must then give the same result. So a job's
 * functions may depend only on their arguments: no wall clock, no unseeded randomness, no fields
 * that change. Many threads call the same function at once.
 */
@FunctionalInterface
public interface Job {
  /** Describes the job. Called in every process that works on it, with the same options. */
  void define(Pipeline pipeline, Options options);
}

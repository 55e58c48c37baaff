package takt.api.connector;

/**
 * The rules by which a revision of a job's code reads its input and computes. A release that
 * changes a result adds a constant, so that batches which an earlier release committed are still
 * replayed as they ran. New jobs and upgrades get {@link #LATEST}.
 */
public enum Semantics {
  V1,
  V2;

  public static final Semantics LATEST = V2;
}

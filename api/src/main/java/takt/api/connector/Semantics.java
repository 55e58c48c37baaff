package takt.api.connector;

/**
 * The rules by which a revision of a job's code reads its input and computes. A release that
 * changes a result adds a constant, so that batches which an earlier release committed are still
 * replayed as they ran. New jobs and upgrades get {@link #LATEST}.
 */
public enum Semantics {
  V1,
  V2,
  /**
   * As {@link #V2}, but {@code -0.0} is a key of its own. A job has these for good if it had
   * floating-point keys under {@link #V1}, since two keys' states cannot be made one.
   */
  V2_SIGNED_ZERO;

  public static final Semantics LATEST = V2;

  public boolean hasSignedZeroKeys() {
    return this != V2;
  }
}

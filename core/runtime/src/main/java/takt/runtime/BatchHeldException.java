package takt.runtime;

import java.io.IOException;

/**
 * A job's own code has thrown what may pass, so its batch must be tried again. It is thrown as the
 * cause of an {@link java.io.UncheckedIOException} where it cannot be declared.
 */
public final class BatchHeldException extends IOException {
  public static final long UNKNOWN_BATCH = -1;

  private static final long serialVersionUID = 1;

  private final long batch;
  private final String skip;
  private final boolean isOutage;

  /** For an I/O failure in code that belongs to no one record. */
  public BatchHeldException(String message, Throwable cause) {
    this(message, cause, UNKNOWN_BATCH, "", true);
  }

  public BatchHeldException(
      String message, Throwable cause, long batch, String skip, boolean isOutage) {
    super(message, cause);
    this.batch = batch;
    this.skip = skip;
    this.isOutage = isOutage;
  }

  /** Whether the cause lies outside the job, so that another worker may not meet it. */
  public boolean isOutage() {
    return isOutage;
  }

  public long batch() {
    return batch;
  }

  /** The text of the {@link Skip} that would get past it, or empty if none would. */
  public String skip() {
    return skip;
  }
}

package takt.api;

/**
 * Thrown by a job's function to send the current record to {@code rejects}, with the message as the
 * reason. Any number of records may be rejected so. See {@link Pipeline#rejectOn} for other
 * exceptions.
 */
public final class RejectedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RejectedException(String reason) {
    super(reason, null, false, false);
  }
}

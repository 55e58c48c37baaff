package takt.api;

/**
 * Thrown by a job's function to send the current record to {@code rejects}, with the message as the
 * reason. Any other exception does the same, but this one is cheaper, as it has no stack trace.
 */
public final class RejectedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RejectedException(String reason) {
    super(reason, null, false, false);
  }
}

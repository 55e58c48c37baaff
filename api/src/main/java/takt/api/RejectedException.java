package takt.api;

/**
 * Thrown by a job's function to send the current record to {@code rejects}, with the message as the
 * reason. Any number of records may be rejected so. See {@link Pipeline#rejectOn} for other
 * exceptions.
 *
 * <p>That output has the columns {@code batch, partition, offset, reason, record}. Before the first
 * shuffle, the record is shown as it came, or in Base64 if it is not UTF-8. Afterwards it is the
 * one that entered the stage, as JSON. One input record can so give several rejects.
 */
public final class RejectedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RejectedException(String reason) {
    super(reason, null, false, false);
  }
}

package takt.client;

/** A call for a {@link Decision} has got none. docs/gateway.md says what each status means. */
public final class DecideException extends TaktException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final boolean isOpen;

  DecideException(int status, String message) {
    this(status, message, status >= 500 && status != 507);
  }

  DecideException(int status, String message, boolean isOpen) {
    super(message);
    this.status = status;
    this.isOpen = isOpen;
  }

  /** As in HTTP. */
  public int status() {
    return status;
  }

  /** Whether the record may yet be scored, so that only a repeat with the same key can tell. */
  public boolean isOpen() {
    return isOpen;
  }

  /** Thousands come at once under overload, each on a thread that tells nothing. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }

  /** For a record that is scored, where a gateway has no memory for its rows. */
  public static DecideException ofRows(long batch, NoRoomException cause) {
    String why = "the record was scored in batch " + batch + ", but " + cause.getMessage();
    return cause.isLasting()
        ? new DecideException(507, why + "; read its rows from the job's outputs")
        : new DecideException(503, why + "; call again with the same key");
  }
}

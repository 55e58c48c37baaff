package takt.client;

/** The cluster did not answer in time. The same request may succeed later. */
public final class UnavailableException extends TaktException {
  private static final long serialVersionUID = 1;

  public UnavailableException(String message) {
    super(message);
  }
}

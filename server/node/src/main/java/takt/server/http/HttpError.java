package takt.server.http;

import takt.client.NoRoomException;

/** Ends a request with this status, and the message as the body's {@code error}. */
public final class HttpError extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;

  public HttpError(int status, String message) {
    super(message, null, false, false);
    this.status = status;
  }

  /** Refuses input for now. */
  public static HttpError notNow(String why) {
    return new HttpError(429, why + "; this request stored nothing, so send it again later");
  }

  /** Refuses input for which there is no memory. */
  static HttpError ofInput(NoRoomException e) {
    return e.isLasting()
        ? new HttpError(413, e.getMessage() + "; it stored nothing, so split it")
        : notNow(String.valueOf(e.getMessage()));
  }

  public int status() {
    return status;
  }
}

package takt.runtime;

import java.io.IOException;

/**
 * A job's own code has met an I/O failure, so its batch must be tried again. It is thrown as the
 * cause of an {@link java.io.UncheckedIOException} where it cannot be declared.
 */
public final class UserIoException extends IOException {
  private static final long serialVersionUID = 1;

  public UserIoException(String message, Throwable cause) {
    super(message, cause);
  }
}

package takt.client;

import org.jspecify.annotations.Nullable;

/** A request could not be met. The message is for the user, and says what to do next. */
public class TaktException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TaktException(String message) {
    super(message);
  }

  public TaktException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}

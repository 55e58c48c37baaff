package takt.api.connector;

import java.io.IOException;

/**
 * Input that the job needs has changed or gone. It stops the job, so the message must name the
 * input.
 */
public final class InputLostException extends IOException {
  private static final long serialVersionUID = 1;

  public InputLostException(String message) {
    super(message);
  }
}

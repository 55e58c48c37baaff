package takt.engine.job;

import java.io.IOException;

/** A job has been making wrong records of its input. The message says what to do. */
public final class MisreadInputException extends IOException {
  private static final long serialVersionUID = 1;

  public MisreadInputException(String message) {
    super(message);
  }
}

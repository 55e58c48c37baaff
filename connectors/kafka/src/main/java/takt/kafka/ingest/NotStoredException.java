package takt.kafka.ingest;

import java.io.IOException;

/** A call has failed, and it is certain that it stored no record. */
public class NotStoredException extends IOException {
  private static final long serialVersionUID = 1;

  public NotStoredException(String message) {
    super(message);
  }
}

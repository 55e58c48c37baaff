package takt.kafka.ingest;

/** The topic lets no such records in, until somebody changes it. Trying again does not help. */
public class RefusedException extends NotStoredException {
  private static final long serialVersionUID = 1;

  RefusedException(String message) {
    super(message);
  }
}

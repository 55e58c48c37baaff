package takt.kafka.ingest;

/** The topic's {@code max.message.bytes} does not let records in. */
public final class TooLargeException extends RefusedException {
  private static final long serialVersionUID = 1;

  TooLargeException(String topic) {
    super("a record is too large for topic '" + topic + "'; raise its max.message.bytes");
  }
}

package takt.kafka;

import java.io.IOException;

/** An error of a Kafka client. It keeps no cause, whose message might hold a password. */
public final class KafkaFailure extends IOException {
  private static final long serialVersionUID = 1;

  private final Class<? extends Throwable> kind;

  KafkaFailure(String message, Class<? extends Throwable> kind) {
    super(message);
    this.kind = kind;
  }

  /** Whether Kafka's exception was of this type. */
  public boolean is(Class<? extends Throwable> type) {
    return type.isAssignableFrom(kind);
  }
}

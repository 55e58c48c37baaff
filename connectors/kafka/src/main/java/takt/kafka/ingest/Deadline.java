package takt.kafka.ingest;

import java.time.Duration;

/** When a request stops trying. */
record Deadline(long nanos) {
  static Deadline after(Duration patience) {
    return new Deadline(System.nanoTime() + patience.toNanos());
  }

  Duration left() {
    return Duration.ofNanos(Math.max(0, nanos - System.nanoTime()));
  }

  boolean hasPassed() {
    return left().isZero();
  }
}

package takt.tools.bench;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import takt.client.TaktClient;

/** The leading coordinator's clock, by which batches close, as this process can best tell it. */
final class ClusterTime {
  private static final int SAMPLES = 12;

  private final long startNanos = System.nanoTime();
  private long startMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private long doubtMicros = Long.MAX_VALUE;

  /** Keeps this machine's time, unless the quickest of some answers proves that wrong. */
  ClusterTime(TaktClient client) {
    long offsetMicros = 0;
    for (int i = 0; i < SAMPLES; i++) {
      long asked = micros();
      long theirs = client.overview().path("now_ms").asLong() * 1000 + 500;
      long halfTrip = (micros() - asked) / 2;
      if (halfTrip + 500 < doubtMicros) {
        doubtMicros = halfTrip + 500;
        offsetMicros = theirs - (asked + halfTrip);
      }
    }
    startMicros += Math.abs(offsetMicros) > doubtMicros ? offsetMicros : 0;
  }

  long micros() {
    return startMicros + (System.nanoTime() - startNanos) / 1000;
  }

  /** How far off it may be. */
  long doubtMicros() {
    return doubtMicros;
  }
}

package takt.kafka.source.ends;

/**
 * Tells brokers that cannot give an {@link EndProof}, as some that only speak Kafka's protocol,
 * from those that fail to just now. The former have never given one, and keep refusing. To wait for
 * them would stop the job for good. No I/O.
 */
final class RefusedProof {
  private static final long LASTING_MS = 1_000;

  /** Over twice the pause between two refused questions. A proof is then tried again. */
  private static final long REMEMBERED_MS = 2_500;

  private boolean wasGiven;
  private long firstMs = Long.MAX_VALUE;
  private long untilMs;

  void given() {
    wasGiven = true;
  }

  /** Hears of an error that is not meant to pass. */
  void refused(long nowMs) {
    firstMs = Math.min(firstMs, nowMs);
    if (!wasGiven && nowMs - firstMs >= LASTING_MS) {
      untilMs = nowMs + REMEMBERED_MS;
    }
  }

  boolean isHopeless(long nowMs) {
    return nowMs < untilMs;
  }
}

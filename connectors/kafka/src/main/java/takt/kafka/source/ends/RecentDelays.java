package takt.kafka.source.ends;

import java.util.Arrays;

/** How long the last three answers took. The quickest shows what is usual for their brokers. */
final class RecentDelays {
  private final long[] delaysMs = new long[3];

  /** By how much a delay exceeds the usual one. */
  long excessMs(long delayMs) {
    return delayMs - Math.max(0, Arrays.stream(delaysMs).min().orElseThrow());
  }

  void add(long delayMs) {
    System.arraycopy(delaysMs, 1, delaysMs, 0, delaysMs.length - 1);
    delaysMs[delaysMs.length - 1] = delayMs;
  }
}

package takt.server.ingest;

import static takt.kafka.source.TopicIngest.NO_QUOTA;

/**
 * What a plain producer may send to each broker while a backlog is over its bound.
 *
 * <p>Kafka mutes a producer until what it has just sent fits its quota, even if the quota is lifted
 * meanwhile. A quota far below a producer's rate therefore stops it for minutes. So this one falls
 * as the backlog grows, but no faster than producers can follow, and has risen again by the time
 * the backlog is back at its bound. Thread-safe.
 */
final class ProducerQuota {
  static final double LEAST_BYTES_A_SECOND = 128 << 10;

  /** At the bound, a producer of small records may still send about a tenth of it a second. */
  private static final double BYTES_A_SECOND_FOR_A_RECORD_OF_BOUND = 8;

  /** The quota halves with each such part of the bound that the backlog is over it. */
  private static final int PARTS = 16;

  /** It halves at most once in this time, since Kafka looks at up to two seconds' bytes. */
  private static final long HALVING_MS = 1_000;

  private double bytesASecond = NO_QUOTA;
  private long fellAtMs;

  /** Takes a measurement of the backlog, and gives the quota from now on. */
  synchronized double after(long backlog, long bound, long nowMs) {
    boolean slowed = bytesASecond < NO_QUOTA;
    // Producers are let go only well below the bound, since each change costs a metadata write.
    boolean over = backlog > (slowed ? bound - bound / 4 : bound);
    double due = over ? bytesASecond(backlog, bound) : NO_QUOTA;
    if (due >= bytesASecond) {
      bytesASecond = due;
    } else if (!slowed || nowMs - fellAtMs >= HALVING_MS) {
      bytesASecond = slowed ? bytesASecond / 2 : bytesASecond(bound, bound);
      fellAtMs = nowMs;
    }
    return bytesASecond;
  }

  /** A power of two, so that it seldom changes: each change is a write to the brokers' metadata. */
  static double bytesASecond(long backlog, long bound) {
    double over = Math.max(0, backlog - bound) / (double) bound;
    int halvings = (int) Math.min(Long.SIZE, over * PARTS);
    int atTheBound = Math.getExponent(bound * BYTES_A_SECOND_FOR_A_RECORD_OF_BOUND);
    return Math.max(LEAST_BYTES_A_SECOND, Math.scalb(1.0, atTheBound - halvings));
  }
}

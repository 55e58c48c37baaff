package takt.server.ingest;

/**
 * What a plain producer may send to each broker while a backlog is over its bound.
 *
 * <p>Kafka mutes a producer until what it has just sent fits its quota, even if the quota is lifted
 * meanwhile. A quota far below a producer's rate therefore stops it for minutes. So this one falls
 * as the backlog grows, and has risen again by the time the backlog is back at its bound.
 */
final class ProducerQuota {
  static final double LEAST_BYTES_A_SECOND = 128 << 10;

  /** At the bound, a producer of small records may still send about a tenth of it a second. */
  private static final double BYTES_A_SECOND_FOR_A_RECORD_OF_BOUND = 8;

  /** The quota halves with each such part of the bound that the backlog is over it. */
  private static final int PARTS = 16;

  private ProducerQuota() {}

  /** A power of two, so that it seldom changes: each change is a write to the brokers' metadata. */
  static double bytesASecond(long backlog, long bound) {
    double over = Math.max(0, backlog - bound) / (double) bound;
    int halvings = (int) Math.min(Long.SIZE, over * PARTS);
    int atTheBound = Math.getExponent(bound * BYTES_A_SECOND_FOR_A_RECORD_OF_BOUND);
    return Math.max(LEAST_BYTES_A_SECOND, Math.scalb(1.0, atTheBound - halvings));
  }
}

package takt.broker;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a broker still hears from the metadata's quorum. One that does not may have been replaced
 * as leader, and Kafka would go on answering as one: its clients would wait for records that go
 * elsewhere, and learn epochs that are over.
 *
 * <p>The quorum commits a record at least twice a second, if only an empty one. So metadata that
 * grows is current. Thread-safe.
 */
final class QuorumContact {
  /** Longer than it takes to replace the quorum's leader, which must not cut clients off. */
  static final Duration LONGEST_SILENCE = Duration.ofSeconds(5);

  private static final Logger LOG = LoggerFactory.getLogger(QuorumContact.class);

  private final LongSupplier nanos;
  private LongSupplier committed = () -> 0;
  private LongSupplier applied = () -> 0;
  private boolean watching;
  private long offset;
  private long heardNanos;
  private boolean held = true;

  QuorumContact(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /**
   * Starts to follow a broker's metadata, at each call of {@link #holds}.
   *
   * @param committed the offset that it knows to be committed. That keeps the contact, also while
   *     the broker is slow to act on it, as on a new topic with many partitions
   * @param applied the offset that it has acted on. Only that restores the contact
   */
  synchronized void watch(LongSupplier committed, LongSupplier applied) {
    this.committed = committed;
    this.applied = applied;
    heardNanos = nanos.getAsLong();
    watching = true;
  }

  synchronized boolean holds() {
    long nowNanos = nanos.getAsLong();
    long now = Math.max(applied.getAsLong(), held ? committed.getAsLong() : 0);
    if (now > offset || !watching) {
      offset = now;
      heardNanos = nowNanos;
    }
    boolean holds = nowNanos - heardNanos < LONGEST_SILENCE.toNanos();
    if (held && !holds) {
      LOG.warn(
          "Clients are turned away: no majority of the first three brokers has been heard for {} s,"
              + " so others may lead this one's partitions",
          LONGEST_SILENCE.toSeconds());
    } else if (holds && !held) {
      LOG.info("The other brokers are heard again, and clients are let in");
    }
    held = holds;
    return holds;
  }
}

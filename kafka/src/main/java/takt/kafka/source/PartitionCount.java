package takt.kafka.source;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import takt.kafka.BrokerRequests;

/**
 * How many partitions the input has, as one process has last heard. A job that went on without a
 * new one would make all its records late, and its coordinator may be away or unable to look.
 *
 * <p>Only a broker that is about to be fetched from is asked, on the same connection. So no reader
 * waits for a broker that it does not need. Thread-safe.
 */
final class PartitionCount {
  /** How long an answer stands. A large topic gets a millisecond for each partition. */
  private static final long LEAST_PERIOD_MS = 1_000;

  /** One reader's part. For one thread. */
  final class Watch implements AutoCloseable {
    private final BrokerRequests wire;
    private final int jobPartitions;
    private final BrokerPauses pauses;
    private final LongSupplier clockMs;

    /** The wire's next user may get an answer to this reader, which is old by then. */
    private boolean closed;

    /**
     * @param jobPartitions how many the job reads; 0 if it need not read all
     */
    Watch(BrokerRequests wire, int jobPartitions, BrokerPauses pauses, LongSupplier clockMs) {
      this.wire = wire;
      this.jobPartitions = jobPartitions;
      this.pauses = pauses;
      this.clockMs = clockMs;
    }

    boolean isOutgrown() {
      return jobPartitions > 0 && partitions > jobPartitions;
    }

    /** Whether the job has all partitions, by an answer that is at most a period overdue. */
    boolean isWhole() {
      return System.nanoTime() - trustedUntilNanos < 0 && !isOutgrown();
    }

    /** Asks the brokers that serve these cursors, if that is due. Call it before fetching. */
    void ask(List<Cursor> cursors) {
      if (System.nanoTime() - dueAtNanos < 0) {
        return;
      }
      for (Cursor cursor : cursors) {
        Node broker = Fetches.usualBroker(wire, cursor);
        if (broker != null && wire.isReady(broker)) {
          send(broker);
        }
      }
    }

    private void send(Node broker) {
      long askedAtMs = clockMs.getAsLong();
      long sentNanos = System.nanoTime();
      wire.send(
          broker,
          new MetadataRequest.Builder(List.of(wire.topic()), false),
          0,
          MetadataResponse.class,
          answer -> {
            if (answer != null && !closed) {
              pauses.answered(broker, askedAtMs, 0, clockMs.getAsLong());
              take(answer, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sentNanos));
            }
          });
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  private final String topicId;
  private volatile int partitions;
  private volatile long dueAtNanos = System.nanoTime();
  private volatile long trustedUntilNanos = dueAtNanos;

  PartitionCount(String topicId) {
    this.topicId = topicId;
  }

  /** By the last answer; 0 before the first. */
  int partitions() {
    return partitions;
  }

  private void take(MetadataResponse answer, long tookMs) {
    for (var topic : answer.data().topics()) {
      if (topic.topicId().toString().equals(topicId)) {
        partitions = topic.partitions().size();
      }
    }
    // A quota's pause and a slow broker's time come on top, or each request would be this one.
    long standsMs = Math.max(LEAST_PERIOD_MS, partitions) + answer.throttleTimeMs() + 2 * tookMs;
    dueAtNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(standsMs);
    trustedUntilNanos = dueAtNanos + TimeUnit.MILLISECONDS.toNanos(LEAST_PERIOD_MS);
  }
}
